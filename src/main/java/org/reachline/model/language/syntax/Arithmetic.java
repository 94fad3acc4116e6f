package org.reachline.model.language.syntax;

import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

/** A sum or a product as written, to be worked out from left to right. */
public record Arithmetic(Operand first, List<Operation> rest) implements Operand {
    /** Stands for an argument while its module is checked on its own, and for all that is worked out from it. */
    public static final int UNKNOWN = -1;

    /** What can be done with two numbers. */
    public enum Operator {
        PLUS,
        MINUS,
        TIMES,
        MODULO
    }

    /** An operator with the operand to its right. */
    public record Operation(Operator operator, Operand operand) {}

    @Override
    public Location location() {
        return first.location();
    }

    @Override
    public Stream<Operand> terms() {
        return Stream.concat(Stream.of(first), rest.stream().map(Operation::operand))
                .flatMap(Operand::terms);
    }

    /** Returns a number's value, or {@link #UNKNOWN}. Throws {@link ModelException} if it is out of range. */
    public static int evaluate(Operand number, ToIntFunction<Name> names) {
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
                case MODULO -> {
                    if (right <= 0) {
                        throw new ModelException(
                                operation.operand().location(), "the number after 'mod' must be at least 1");
                    }
                    yield Math.floorMod(value, right);
                }
            };
        }
        return value;
    }
}
