package org.reachline.model.language.text;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;

/** The constants of all files, and the arithmetic on numbers. Not thread-safe. */
final class Constants {
    /** Stands for an argument while its module is checked on its own, and for all that is worked out from it. */
    static final int UNKNOWN = -1;

    private final Namespace<Declaration.Constant> declared = new Namespace<>("constant");
    private final Map<String, Integer> values = new HashMap<>();

    void declare(Declaration.Constant constant) {
        declared.declare(constant.name(), constant);
    }

    /** Works out every constant, once all are declared. */
    void resolve() {
        Set<Integer> partsFirst = DependencyOrder.of(
                IntStream.range(0, declared.size()).boxed().toList(),
                index -> at(index)
                        .value()
                        .terms()
                        .filter(Reference.class::isInstance)
                        .map(name -> declared.indexOf(((Reference) name).first()))
                        .toList(),
                cycle -> at(cycle.getFirst())
                        .name()
                        .error("a constant is defined through itself: "
                                + DependencyOrder.describe(
                                        cycle, index -> at(index).name().text())));
        partsFirst.forEach(
                index -> values.put(at(index).name().text(), evaluate(at(index).value(), this::value)));
    }

    private Declaration.Constant at(int index) {
        return declared.values().get(index);
    }

    boolean has(Name name) {
        return declared.has(name);
    }

    Set<String> names() {
        return declared.names();
    }

    int value(Name constant) {
        return requireNonNull(values.get(constant.text()));
    }

    /** Returns a number's value, or {@link #UNKNOWN}. Throws {@link ModelException} if it is out of range. */
    static int evaluate(Operand number, ToIntFunction<Name> names) {
        return switch (number) {
            case Numeral literal -> literal.value();
            case Reference name -> names.applyAsInt(name.first());
            case Arithmetic arithmetic -> checked(arithmetic, names);
        };
    }

    private static int checked(Arithmetic number, ToIntFunction<Name> names) {
        if (number.terms().anyMatch(term -> evaluate(term, names) == UNKNOWN)) {
            return UNKNOWN;
        }
        String outcome;
        try {
            long value = calculate(number, names);
            if (value >= 0 && value <= Integer.MAX_VALUE) {
                return (int) value;
            }
            outcome = "comes to " + value;
        } catch (ArithmeticException overflow) {
            outcome = "is too large to work out";
        }
        throw new ModelException(
                number.location(), "this number " + outcome + ", but must be from 0 to " + Integer.MAX_VALUE);
    }

    private static long calculate(Operand number, ToIntFunction<Name> names) {
        if (!(number instanceof Arithmetic arithmetic)) {
            return evaluate(number, names);
        }
        long value = calculate(arithmetic.first(), names);
        for (Arithmetic.Operation operation : arithmetic.rest()) {
            long right = calculate(operation.operand(), names);
            value = switch (operation.operator()) {
                case PLUS -> Math.addExact(value, right);
                case MINUS -> Math.subtractExact(value, right);
                case TIMES -> Math.multiplyExact(value, right);
            };
        }
        return value;
    }
}
