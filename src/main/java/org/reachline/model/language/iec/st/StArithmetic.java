package org.reachline.model.language.iec.st;

import java.util.List;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

/**
 * Computes with terms as FORTE does. A result has the wider of its operands' types, and wraps around in it. Throws
 * {@link ModelException} for operands that 4diac does not combine.
 */
final class StArithmetic {
    static final Set<String> COMPARISONS = Set.of("=", "<>", "<", ">", "<=", ">=");
    static final Set<String> LOGICAL = Set.of("AND", "OR", "XOR");

    private static final StValue UNKNOWN_UNIT =
            new StValue.Untracked("a conversion between a time and a number, whose unit differs between runtimes");
    private static final StValue UNDEFINED_SHIFT =
            new StValue.Untracked("a shift or rotation by more bits than the value has, which FORTE leaves undefined");

    private StArithmetic() {}

    static StTerm not(StTerm operand) {
        DataType type = operand.require(DataType.ANY_BIT).type();
        return mapped(operand, type, number -> type.fit(type.isBool() ? 1 - number : ~number));
    }

    static StTerm signed(StTerm operand, boolean negates) {
        DataType type = operand.type();
        if (type.isTracked() && !type.signed()) {
            throw new ModelException(
                    operand.location(), "a value of type " + type.name() + " takes no sign; convert it first");
        }
        return negates ? mapped(operand, type, number -> type.fit(-number)) : operand;
    }

    static StTerm absolute(StTerm operand) {
        DataType type = operand.require(DataType.ANY_NUM).type();
        return mapped(operand, type, number -> type.fit(Math.abs(number))).passingOn(List.of(operand));
    }

    private static StTerm mapped(StTerm operand, DataType type, LongFunction<StValue> function) {
        return new StTerm(
                type,
                store -> {
                    StValue value = operand.look(store);
                    return value instanceof StValue.Known(long number) ? function.apply(number) : value;
                },
                operand.location());
    }

    /** AND and OR skip their right operand if the left one decides. */
    static StTerm binary(String operator, StTerm left, StTerm right, Location location) {
        DataType operands = typeOfOperation(operator, left.type(), right.type(), location);
        DataType type = COMPARISONS.contains(operator) ? DataType.BOOL : operands;
        boolean divides = (operator.equals("/") || operator.equals("MOD"))
                && !left.type().isReal()
                && !right.type().isReal();
        if (!divides && !(operands.isTracked() && right.type().isTracked())) {
            return untrackedOf(
                    type, (operands.isTracked() ? right.type() : operands).untracked(), List.of(left, right));
        }
        LongBinaryOperator operation = operation(operator);
        boolean chooses = operator.equals("MIN") || operator.equals("MAX");
        if (COMPARISONS.contains(operator) || operator.equals("MOD")) {
            var _ = left.takenAs(operands);
            var _ = right.takenAs(operands);
        }
        StValue absorbing = !type.isBool()
                ? null
                : operator.equals("AND") ? StValue.ZERO : operator.equals("OR") ? StValue.ONE : null;
        return new StTerm(
                        type,
                        store -> {
                            StValue first = left.look(store);
                            if (first.equals(absorbing)) {
                                return first;
                            }
                            StValue second = right.look(store);
                            if (divides && store.number(second, "a division", location) == 0) {
                                throw new RuntimeFault(
                                        RuntimeFault.Kind.DIVISION_BY_ZERO, "division by zero", location);
                            }
                            if (!(first instanceof StValue.Known(long one)
                                    && second instanceof StValue.Known(long other))) {
                                return second.equals(absorbing) || first instanceof StValue.Known ? second : first;
                            }
                            if (type.equals(DataType.TIME)) {
                                return time(operator, one, other, right.type());
                            }
                            if (divides && other == -1 && type.bits() >= Integer.SIZE && one == type.least()) {
                                // The processor traps, as it does for a zero.
                                throw new RuntimeFault(
                                        RuntimeFault.Kind.DIVISION_BY_ZERO,
                                        "the least " + type.name() + " is divided by -1",
                                        location);
                            }
                            return type.fit(operation.applyAsLong(one, other));
                        },
                        location)
                .passingOn(chooses ? List.of(left, right) : List.of());
    }

    private static StValue time(String operator, long millis, long other, DataType otherType) {
        if (operator.equals("/") && millis % other != 0) {
            return StLiterals.FINER_TIME;
        }
        if (operator.equals("/") && millis < 0 && !otherType.signed() && otherType.bits() == Long.SIZE) {
            return new StValue.Untracked("a negative time that is divided by a ULINT");
        }
        boolean overflows = operator.equals("*") && Math.abs((double) millis * other) > Long.MAX_VALUE / 2.0;
        return DataType.TIME.fit(
                overflows ? Long.MAX_VALUE : operation(operator).applyAsLong(millis, other));
    }

    private static DataType typeOfOperation(String operator, DataType left, DataType right, Location location) {
        boolean scales = operator.equals("*") || operator.equals("/");
        if (scales && left.equals(DataType.TIME) && (!right.isTracked() || right.mayBeIn(DataType.ANY_INT))) {
            return left;
        }
        if (operator.equals("-") && DataType.ANY_DATE.accepts(left) && DataType.ANY_DATE.accepts(right)) {
            return DataType.TIME;
        }
        if (operator.equals("**")) {
            return DataType.named("REAL");
        }
        DataType family = switch (operator) {
            case "+", "-" -> DataType.named("ANY_MAGNITUDE");
            case "*", "/", "MOD" -> DataType.ANY_NUM;
            default -> LOGICAL.contains(operator) ? DataType.ANY_BIT : DataType.ANY;
        };
        return left.commonWith(right)
                .filter(type -> !type.isTracked() || type.mayBeIn(family))
                .orElseThrow(() -> mismatch(operator, left, right, location));
    }

    private static ModelException mismatch(String operator, DataType left, DataType right, Location location) {
        return new ModelException(
                location,
                "%s does not take values of the types %s and %s; convert them first"
                        .formatted(operator, left.name(), right.name()));
    }

    private static LongBinaryOperator operation(String operator) {
        return switch (operator) {
            case "+" -> (a, b) -> a + b;
            case "-" -> (a, b) -> a - b;
            case "*" -> (a, b) -> a * b;
            case "/" -> (a, b) -> a / b;
            case "MOD" -> (a, b) -> a % b;
            case "AND" -> (a, b) -> a & b;
            case "OR" -> (a, b) -> a | b;
            case "XOR" -> (a, b) -> a ^ b;
            case "MIN" -> Math::min;
            case "MAX" -> Math::max;
            case "=" -> (a, b) -> a == b ? 1 : 0;
            case "<>" -> (a, b) -> a != b ? 1 : 0;
            case "<" -> (a, b) -> a < b ? 1 : 0;
            case ">" -> (a, b) -> a > b ? 1 : 0;
            case "<=" -> (a, b) -> a <= b ? 1 : 0;
            case ">=" -> (a, b) -> a >= b ? 1 : 0;
            default -> throw new IllegalArgumentException(operator);
        };
    }

    /** The arguments are still evaluated, since that may fail. */
    static StTerm untrackedOf(DataType type, StValue result, List<StTerm> arguments) {
        return new StTerm(
                type,
                store -> {
                    store.count(arguments.size());
                    for (StTerm argument : arguments) {
                        var _ = argument.code().apply(store);
                    }
                    return result;
                },
                arguments.getFirst().location());
    }

    /** A conversion from or to a bit string copies bits: it extends no sign, and a BOOL takes the lowest one. */
    static StTerm converted(StTerm term, DataType from, DataType to) {
        if (from.equals(DataType.TIME) != to.equals(DataType.TIME) && !from.isOpaque()) {
            return untrackedOf(to, UNKNOWN_UNIT, List.of(term));
        }
        if (to.isBool() && from.isInteger()) {
            throw new ModelException(
                    term.location(), "4diac does not convert " + from.name() + " to BOOL; compare with 0 instead");
        }
        if (!to.isTracked() || !from.isTracked()) {
            return untrackedOf(to, (to.isTracked() ? from : to).untracked(), List.of(term));
        }
        if (from.isInteger() && to.isInteger()) {
            ValueFlow flow = new ValueFlow();
            term.flow().into(flow, from, to);
            StTerm result = mapped(term, to, number -> {
                StValue cut = to.fit(number);
                return flow.showsAllBits() && !cut.equals(new StValue.Known(number)) ? uncut(from, to) : cut;
            });
            return new StTerm(to, result.code(), result.location(), flow);
        }
        long copied = to.isBitString() ? -1L >>> (Long.SIZE - Math.min(from.bits(), to.bits())) : -1L;
        return mapped(term, to, number -> to.fit(number & copied));
    }

    private static StValue uncut(DataType from, DataType to) {
        return new StValue.Untracked(
                "a number that is out of range for %s_TO_%s, which FORTE does not always cut off; convert it to %s first"
                        .formatted(
                                from.name(),
                                to.name(),
                                DataType.bitString(to.bits()).name()));
    }

    /** Takes S, MS, US or NS for the unit. */
    static StTerm inUnit(StTerm time, String unit, DataType type) {
        long factor = unit.equals("NS") ? 1_000_000 : unit.equals("US") ? 1_000 : 1;
        return type.isTracked()
                ? mapped(time, type, millis -> type.fit(unit.equals("S") ? millis / 1_000 : millis * factor))
                : untrackedOf(type, type.untracked(), List.of(time));
    }

    /** Takes SHL, SHR, ROL or ROR. A negative distance gives 0. */
    static StTerm shifted(String function, StTerm word, StTerm distance) {
        DataType type = word.require(DataType.ANY_BIT).type();
        if (type.isBool()) {
            return untrackedOf(type, new StValue.Untracked("a shift or rotation of a BOOL"), List.of(word, distance));
        }
        boolean rotates = function.startsWith("RO");
        int farthest = rotates ? type.bits() : Math.max(type.bits(), Integer.SIZE) - 1;
        return new StTerm(
                type,
                store -> {
                    StValue value = word.look(store);
                    StValue steps = distance.look(store);
                    if (!(value instanceof StValue.Known(long bits) && steps instanceof StValue.Known(long count))) {
                        return value instanceof StValue.Known ? steps : value;
                    }
                    if (count < 0 || count > farthest) {
                        return count < 0 ? StValue.ZERO : UNDEFINED_SHIFT;
                    }
                    long rest = type.bits() - count;
                    return type.fit(
                            function.endsWith("L")
                                    ? bits << count | (rotates ? bits >>> rest : 0)
                                    : bits >>> count | (rotates ? bits << rest : 0));
                },
                word.location());
    }

    /** For SEL and MUX, whose inputs count from 0. A choice that is not tracked can be passed on only if it cannot fail. */
    static StTerm selected(String function, StTerm choice, List<StTerm> inputs) {
        Location location = choice.location();
        return new StTerm(
                        inputs.stream()
                                .map(StTerm::type)
                                .reduce((one, other) -> one.commonWith(other)
                                        .orElseThrow(() -> mismatch(function, one, other, location)))
                                .orElseThrow(),
                        store -> {
                            StValue chosen = choice.look(store);
                            if (function.equals("SEL") && !(chosen instanceof StValue.Known)) {
                                return chosen;
                            }
                            long index = store.number(chosen, function, location);
                            if (index < 0 || index >= inputs.size()) {
                                throw new RuntimeFault(
                                        RuntimeFault.Kind.BAD_INDEX, "MUX has no input " + index, location);
                            }
                            return inputs.get((int) index).code().apply(store);
                        },
                        location)
                .passingOn(inputs);
    }
}
