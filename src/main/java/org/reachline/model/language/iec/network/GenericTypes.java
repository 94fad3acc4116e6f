package org.reachline.model.language.iec.network;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.StOperators;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/**
 * Gives each variable of a type such as ANY_NUM the type that its values have in FORTE. Types flow with the data: an input has that
 * of its wire, and a result that of its operands. Only a value from outside has the type of its consumer, and a pin that nothing feeds has FORTE's first. Use once.
 */
final class GenericTypes {
    /** Functions whose result has the type of their first input. */
    private static final Set<String> LIKE_FIRST =
            Set.of("SHL", "SHR", "ROL", "ROR", "EXPT", "LEFT", "RIGHT", "MID", "INSERT", "DELETE", "REPLACE");

    /** Functions that pass on one of the inputs after their first, in its own type. */
    private static final Set<String> CHOOSING = Set.of("SEL", "MUX");

    /** Functions that pass on the input that wins, in its own type. */
    private static final Set<String> COMPETING = Set.of("MIN", "MAX", "LIMIT");

    /** A pin starts with the first of these that it takes. */
    private static final List<DataType> FIRST_TYPES =
            types("SINT", "USINT", "BOOL", "TIME", "REAL", "CHAR", "STRING", "DATE");

    private static final List<DataType> WIDER_TYPES = types("INT", "DINT", "LINT");

    private final List<Block> blocks;

    /** The source of each connection between blocks, by its destination. */
    private final Map<Pin, Pin> wires;

    /** The pin of a subapplication from which an input has its first value. */
    private final Map<Pin, Pin> valued;

    /** What carries a value from outside whose type nothing tells. It stays open, since any one type might be too narrow. */
    private final Set<Variable> leftOpen = new HashSet<>();

    private final ListMultimap<Block, Pin> genericDestinations = ArrayListMultimap.create();
    private final Set<Pin> feedingTypedInputs = new HashSet<>();
    private final LimitedTotal steps = new LimitedTotal(Limit.ELEMENTS);

    GenericTypes(List<Block> all, Map<Pin, Pin> wires, Map<Pin, Pin> valued) {
        blocks = all.stream()
                .filter(block -> !generic(block.variables).isEmpty())
                .toList();
        this.wires = wires;
        this.valued = valued;
        wires.forEach((to, from) -> {
            if (to.variable().declared().isGeneric()) {
                genericDestinations.put(from.block(), to);
            } else {
                feedingTypedInputs.add(from);
            }
        });
    }

    private static List<DataType> types(String... names) {
        return Stream.of(names).map(DataType::named).toList();
    }

    /** The pins that nothing feeds get their types last, since those say nothing of a value from outside. */
    void resolve() {
        List<Variable> unfed = Stream.concat(blocks.stream().flatMap(this::unfedPins), receivedWithoutType())
                .toList();
        spreadTypes();
        leaveOutsideValuesOpen();
        for (Variable pin : unfed) {
            FIRST_TYPES.stream().filter(pin.declared()::accepts).findFirst().ifPresent(type -> give(pin, type));
        }
        spreadTypes();
        blocks.forEach(this::finish);
    }

    /** Only a destination with a type of its own tells FORTE what to receive. */
    private Stream<Variable> receivedWithoutType() {
        return wires.values().stream()
                .filter(pin -> pin.block().kind == Block.Kind.IO
                        && pin.key().startsWith("RD_")
                        && !feedingTypedInputs.contains(pin))
                .map(Pin::variable);
    }

    private void leaveOutsideValuesOpen() {
        blocks.stream()
                .filter(block -> block.parent == null)
                .forEach(top -> top.inputs.values().forEach(this::leaveOpen));
        int known = 0;
        while (known < leftOpen.size()) {
            known = leftOpen.size();
            steps.spend(blocks.size(), blocks.getFirst().instance.location());
            Stream.of(wires, valued)
                    .forEach(sources -> sources.forEach((to, from) -> {
                        if (leftOpen.contains(from.variable())) {
                            leaveOpen(to.variable());
                        }
                    }));
            blocks.stream()
                    .filter(block ->
                            block.hasAlgorithms() && operands(block).stream().anyMatch(leftOpen::contains))
                    .forEach(block -> block.variables.forEach((key, variable) -> {
                        if (!block.inputs.containsKey(key)) {
                            leaveOpen(variable);
                        }
                    }));
        }
    }

    private void leaveOpen(Variable variable) {
        if (variable.type().isGeneric()) {
            leftOpen.add(variable);
        }
    }

    private void spreadTypes() {
        while (flowForward() || takeFromConsumers() || takeFromNeighbours()) {
            steps.spend(blocks.size(), blocks.getFirst().instance.location());
        }
    }

    /**
     * A composite's pin takes the type of a destination that has one. And a zero that is only passed on to such destinations may as
     * well have its neighbours' type.
     */
    private Stream<Variable> unfedPins(Block block) {
        if (block.kind == Block.Kind.SUBAPPLICATION || block.kind == Block.Kind.ADAPTER) {
            return Stream.empty();
        }
        List<Variable> passedOn = onlyPassesOn(block) ? operands(block) : List.of();
        return block.variables.keySet().stream()
                .filter(key ->
                        block.inputs.containsKey(key) ? block.parent != null : block.kind == Block.Kind.COMPOSITE)
                .map(key -> new Pin(block, key))
                .filter(pin -> !wires.containsKey(pin) && !valued.containsKey(pin) && !feedingTypedInputs.contains(pin))
                .map(Pin::variable)
                .filter(variable -> variable.type().isGeneric()
                        && !passedOn.contains(variable)
                        && variable.cells().stream().allMatch(cell -> cell.initial.equals(StValue.ZERO)));
    }

    private boolean onlyPassesOn(Block block) {
        return block.function().filter(CHOOSING::contains).isPresent() && !genericDestinations.containsKey(block);
    }

    private boolean flowForward() {
        boolean changed = false;
        for (Block block : blocks) {
            for (String key : block.variables.keySet()) {
                Pin pin = new Pin(block, key);
                Pin source = wires.getOrDefault(pin, valued.get(pin));
                changed |=
                        source != null && give(pin.variable(), source.variable().type());
            }
            Optional<DataType> result = block.hasAlgorithms() ? widest(operands(block)) : Optional.empty();
            for (Variable output : result.isPresent() ? generic(block.outputs) : List.<Variable>of()) {
                changed |= give(output, result.orElseThrow());
            }
        }
        return changed;
    }

    private boolean takeFromConsumers() {
        boolean changed = false;
        for (Map.Entry<Pin, Pin> wire : wires.entrySet()) {
            Variable source = wire.getValue().variable();
            changed |= source.type().isGeneric()
                    && give(source, wire.getKey().variable().type());
        }
        return changed;
    }

    /** What is still open in a block that computes takes the widest type of its others. */
    private boolean takeFromNeighbours() {
        for (Block block : blocks) {
            List<Variable> variables = generic(block.variables);
            Optional<DataType> widest =
                    block.hasAlgorithms() ? widest(operands(block)).or(() -> widest(variables)) : Optional.empty();
            List<Variable> open = variables.stream()
                    .filter(variable -> variable.type().isGeneric() && !leftOpen.contains(variable))
                    .toList();
            if (widest.isPresent() && !open.isEmpty()) {
                open.forEach(variable -> give(variable, widest.orElseThrow()));
                return true;
            }
        }
        return false;
    }

    /** Returns the inputs that decide the type of a block's result. */
    static List<Variable> operands(Block block) {
        String function = block.function().orElse("");
        List<Variable> inputs = List.copyOf(block.inputs.values());
        if (inputs.isEmpty() || function.equals("TRUNC")) {
            return List.of();
        }
        return LIKE_FIRST.contains(function)
                ? inputs.subList(0, 1)
                : CHOOSING.contains(function) ? inputs.subList(1, inputs.size()) : generic(block.inputs);
    }

    private static Optional<DataType> widest(List<Variable> variables) {
        return variables.stream()
                .map(Variable::type)
                .filter(type -> !type.isGeneric())
                .max(Comparator.comparing((DataType type) -> type.equals(DataType.TIME))
                        .thenComparingInt(type -> type.isTracked() ? type.bits() : Integer.MAX_VALUE));
    }

    private void finish(Block block) {
        if (onlyPassesOn(block)) {
            widenChoices(block);
        }
        for (Variable variable : generic(block.variables)) {
            for (Cell cell : variable.cells()) {
                StValue fitted = cell.type.fit(cell.initial);
                if (fitted instanceof StValue.Known && !fitted.equals(cell.initial)) {
                    throw block.instance.error(
                            "the value of %s does not fit its type, %s".formatted(variable.name(), cell.type.name()));
                }
                cell.initial = fitted;
            }
        }
        block.function().ifPresent(function -> requireOneType(block, function));
    }

    /** The inputs of a selection are never combined, so an INT and a UINT may both pass as a DINT. */
    private void widenChoices(Block block) {
        List<Variable> choices = operands(block);
        Predicate<DataType> holdsAll = type -> choices.stream().allMatch(choice -> type.accepts(choice.type()));
        if (choices.stream().map(Variable::type).noneMatch(holdsAll)) {
            WIDER_TYPES.stream()
                    .filter(holdsAll)
                    .findFirst()
                    .ifPresent(type -> Stream.concat(choices.stream(), block.outputs.values().stream())
                            .forEach(variable -> give(variable, type)));
        }
    }

    /** FORTE logs an error and has no result, unless one operand's type holds the other's. */
    private void requireOneType(Block block, String function) {
        DataType common = null;
        for (Variable operand : operands(block)) {
            DataType type = operand.type();
            boolean scalesTime = DataType.TIME.equals(common) && (function.equals("MUL") || function.equals("DIV"));
            if (!type.isTracked() || type.isGeneric() || scalesTime || type.equals(common)) {
                continue;
            }
            boolean hasSint = FIRST_TYPES.getFirst().equals(common)
                    || FIRST_TYPES.getFirst().equals(type);
            String hint = hasSint ? ", or give a value to an empty input, which is SINT#0" : "";
            if (common != null
                    && (CHOOSING.contains(function) || COMPETING.contains(function))
                    && !genericDestinations.get(block).stream().allMatch(pin -> hasSint && comparesSintAlike(pin))) {
                throw block.instance.unsupported("%s, whose result is now %s and now %s; give its inputs one type%s"
                        .formatted(block.path, common.name(), type.name(), hint));
            } else if (common == null || type.accepts(common)) {
                common = type;
            } else if (!common.accepts(type)) {
                throw block.instance.error(
                        "%s gets the types %s and %s, of which neither holds the other; convert one%s"
                                .formatted(block.path, common.name(), type.name(), hint));
            }
        }
    }

    private static boolean comparesSintAlike(Pin input) {
        return input.block().function().filter(StOperators::isComparison).isPresent()
                && FirstValues.computesAlike(input, FIRST_TYPES.getFirst());
    }

    private static List<Variable> generic(Map<String, Variable> variables) {
        return variables.values().stream()
                .filter(variable ->
                        variable.declared().isGeneric() && !variable.cells().isEmpty())
                .toList();
    }

    /** Returns whether that has changed the variable's type. */
    private boolean give(Variable variable, DataType type) {
        if (!variable.declared().isGeneric()
                || variable.cells().isEmpty()
                || type.isGeneric()
                || leftOpen.contains(variable)
                || variable.type().equals(type)) {
            return false;
        }
        variable.cells().forEach(cell -> cell.type = type);
        return true;
    }
}
