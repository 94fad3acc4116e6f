package org.reachline.model.language.iec.network;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Map;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.StOperators;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/**
 * Sets what is on the connections of an ANY output before its block first sends. FORTE copies that from the last destination that
 * has a type of its own, and else has SINT#0 there. A function that adds such a zero to a UINT only logs an error.
 */
final class FirstValues {
    private FirstValues() {}

    /** Takes the source of each connection between blocks, by its destination. */
    static void set(Map<Pin, Pin> wires) {
        Multimaps.index(wires.keySet(), pin -> requireNonNull(wires.get(pin)))
                .asMap()
                .forEach((source, destinations) -> {
                    Variable carrier = source.block().sent.get(source.key());
                    if (carrier != null
                            && carrier.declared().isGeneric()
                            && carrier.cells().size() == 1) {
                        carrier.cells().getFirst().initial = of(carrier, List.copyOf(destinations));
                    }
                });
    }

    private static StValue of(Variable carrier, List<Pin> destinations) {
        List<Variable> typed = destinations.stream()
                .map(Pin::variable)
                .filter(variable ->
                        !variable.declared().isGeneric() && variable.cells().size() == 1)
                .toList();
        List<StValue> values = typed.stream()
                .map(variable -> variable.cells().getFirst().initial)
                .distinct()
                .toList();
        List<DataType> types = typed.isEmpty()
                ? List.of(DataType.named("SINT"))
                : typed.stream().map(Variable::type).distinct().toList();
        StValue value = values.isEmpty() ? StValue.ZERO : values.getFirst();
        boolean isCertain = values.size() <= 1
                && carrier.type().fit(value).equals(value)
                && destinations.stream().allMatch(pin -> types.stream().allMatch(type -> computesAlike(pin, type)));
        return isCertain || !carrier.type().isTracked()
                ? value
                : new StValue.Untracked("%s before its block has sent it, when FORTE has another type or value there"
                        .formatted(carrier.name()));
    }

    /** Whether a block comes to the same result if one of its inputs has another type than later. */
    static boolean computesAlike(Pin input, DataType first) {
        Variable own = input.variable();
        DataType later = own.type();
        String function = input.block().function().orElse("");
        List<Variable> operands = function.isEmpty() ? List.of() : GenericTypes.operands(input.block());
        if (first.equals(later)
                || !operands.contains(own)
                || DataType.named("ANY_BIT").accepts(later)) {
            return true;
        }
        List<DataType> others = operands.stream()
                .filter(operand -> !operand.equals(own))
                .map(Variable::type)
                .toList();
        return (later.accepts(first) || !others.isEmpty())
                && others.stream()
                        .allMatch(other ->
                                other.accepts(first) && (StOperators.isComparison(function) || other.accepts(later)));
    }
}
