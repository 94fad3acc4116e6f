package org.reachline.model.language.iec.st;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

/** The operators and standard functions of Structured Text. A result has the wider of its operands' types, and wraps around in it. */
public final class StOperators {
    /** The functions that stand for an operator. */
    private static final Map<String, String> OPERATORS = Map.ofEntries(
            Map.entry("ADD", "+"),
            Map.entry("SUB", "-"),
            Map.entry("MUL", "*"),
            Map.entry("DIV", "/"),
            Map.entry("MOD", "MOD"),
            Map.entry("AND", "AND"),
            Map.entry("OR", "OR"),
            Map.entry("XOR", "XOR"),
            Map.entry("EQ", "="),
            Map.entry("NE", "<>"),
            Map.entry("LT", "<"),
            Map.entry("GT", ">"),
            Map.entry("LE", "<="),
            Map.entry("GE", ">="),
            Map.entry("MIN", "MIN"),
            Map.entry("MAX", "MAX"));

    private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", ">", "<=", ">=");
    private static final Set<String> OF_REALS =
            Set.of("SQRT", "SIN", "COS", "TAN", "ASIN", "ACOS", "ATAN", "ATAN2", "EXP", "EXPT", "LN", "LOG", "TRUNC");
    private static final Set<String> OF_STRINGS =
            Set.of("CONCAT", "LEFT", "RIGHT", "MID", "LEN", "FIND", "INSERT", "DELETE", "REPLACE");
    private static final Map<String, Integer> ARGUMENTS = Map.of(
            "NOT", 1, "MOVE", 1, "ABS", 1, "SEL", 3, "LIMIT", 3, "SHL", 2, "SHR", 2, "ROL", 2, "ROR", 2, "MUX", 3);

    private static final String ELEMENTARY = "BOOL|L?TIME|U?[SDL]?INT|BYTE|[DL]?WORD|L?REAL|W?STRING";

    /** Other names of this form, such as BCD_TO_INT or a user's RAW_TO_INT, do more than change the type. */
    private static final Pattern CONVERSION =
            Pattern.compile("(?:(?:%s|W?CHAR|L?DATE|L?TOD|L?DT)_)?TO_(?:%s)".formatted(ELEMENTARY, ELEMENTARY));

    /** 4diac's functions that write a value as text, or read one from it. */
    private static final Pattern AS_TEXT =
            Pattern.compile("(?:(?:%1$s)_)?AS_W?STRING|W?STRING_AS_(?:%1$s)".formatted(ELEMENTARY));

    /** 4diac's functions that give a time as a number. */
    private static final Pattern IN_UNIT = Pattern.compile("TIME_IN_(S|MS|US|NS)_TO_(U?[DL]INT|LREAL)");

    private static final StValue UNKNOWN_UNIT =
            new StValue.Untracked("a conversion between a time and a number, whose unit differs between runtimes");

    private StOperators() {}

    /** Takes a name in upper case. */
    public static boolean isFunction(String name) {
        return OPERATORS.containsKey(name)
                || ARGUMENTS.containsKey(name)
                || OF_REALS.contains(name)
                || OF_STRINGS.contains(name)
                || AS_TEXT.matcher(name).matches()
                || IN_UNIT.matcher(name).matches()
                || CONVERSION.matcher(name).matches();
    }

    public static boolean isComparison(String function) {
        return COMPARISONS.contains(OPERATORS.getOrDefault(function, ""));
    }

    static StTerm not(StTerm operand, Location location) {
        DataType type = operand.type();
        if (type.isGeneric() && operand.literal().isPresent()) {
            return StTerm.inverted(operand.literal().get(), location);
        }
        return new StTerm(
                type,
                store -> {
                    StValue value = operand.look(store);
                    return value instanceof StValue.Known(long number)
                            ? type.fit(type.isBool() ? 1 - number : ~number)
                            : value;
                },
                location);
    }

    /** A negated literal is a literal. */
    static StTerm negated(StTerm operand, Location location) {
        DataType type = operand.type();
        return operand.literal()
                .map(number -> StTerm.constant(type, type.fit(-number), location))
                .orElseGet(() ->
                        binary("-", StTerm.constant(DataType.ANY_INT, StValue.ZERO, location), operand, location));
    }

    static StTerm binary(String operator, StTerm leftAsWritten, StTerm rightAsWritten, Location location) {
        DataType common = wider(leftAsWritten.type(), rightAsWritten.type());
        StTerm left = leftAsWritten.usedAs(common);
        StTerm right = rightAsWritten.usedAs(common);
        DataType operands = left.exceeds(common) || right.exceeds(common) ? DataType.ANY_INT : common;
        boolean divides = (operator.equals("/") || operator.equals("MOD")) && !isReal(operands);
        if (operator.equals("**") || (!operands.isTracked() && !divides)) {
            DataType untracked = operands.isTracked() ? DataType.named("REAL") : operands;
            return untrackedOf(
                    COMPARISONS.contains(operator) ? DataType.BOOL : untracked,
                    untracked.untracked(),
                    List.of(left, right),
                    location);
        }
        DataType type = COMPARISONS.contains(operator) ? DataType.BOOL : operands;
        LongBinaryOperator operation = operation(operator);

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
                        throw new RuntimeFault(RuntimeFault.Kind.DIVISION_BY_ZERO, "division by zero", location);
                    }
                    if (first instanceof StValue.Known(long one) && second instanceof StValue.Known(long other)) {
                        if (operator.equals("/") && type.equals(DataType.TIME) && one % other != 0) {
                            return StLiterals.FINER_TIME;
                        }
                        return type.fit(operation.applyAsLong(one, other));
                    }
                    return second.equals(absorbing) || first instanceof StValue.Known ? second : first;
                },
                location);
    }

    /** Any other type that is not tracked may stand for an integer, such as a member of a structure. */
    private static boolean isReal(DataType type) {
        return type.name().equals("REAL") || type.name().equals("LREAL");
    }

    private static DataType wider(DataType one, DataType other) {
        if (!one.isTracked() || !other.isTracked()) {
            return one.isTracked() || isReal(other) ? other : one;
        }
        if (one.isGeneric() || other.isGeneric()) {
            return one.isGeneric() ? other : one;
        }
        if (one.equals(DataType.TIME) || other.equals(DataType.TIME)) {
            return DataType.TIME;
        }
        if (one.signed() == other.signed()) {
            return other.bits() > one.bits() ? other : one;
        }
        // The least signed type that holds the values of both.
        int bits = one.signed() ? Math.max(one.bits(), 2 * other.bits()) : Math.max(other.bits(), 2 * one.bits());
        return DataType.named(bits <= 8 ? "SINT" : bits <= 16 ? "INT" : bits <= 32 ? "DINT" : "LINT");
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
            case "SHL" -> (a, b) -> b >= Long.SIZE ? 0 : a << b;
            case "SHR" -> (a, b) -> b >= Long.SIZE ? 0 : a >>> b;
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
    private static StTerm untrackedOf(DataType type, StValue result, List<StTerm> arguments, Location location) {
        return new StTerm(
                type,
                store -> {
                    for (StTerm argument : arguments) {
                        var _ = argument.code().apply(store);
                    }
                    return result;
                },
                location);
    }

    /** The name must be a {@link #isFunction function}. */
    static StTerm call(String name, List<StTerm> arguments, Location location) {
        if (OF_REALS.contains(name)
                || OF_STRINGS.contains(name)
                || AS_TEXT.matcher(name).matches()) {
            DataType type = DataType.named(
                    name.equals("TRUNC") ? "truncated REAL" : OF_REALS.contains(name) ? "REAL" : "STRING");
            return untrackedOf(type, type.untracked(), arguments, location);
        }
        String operator = OPERATORS.get(name);
        int wanted = operator == null ? ARGUMENTS.getOrDefault(name, 1) : 2;
        boolean takesMore = name.equals("MUX") || (operator != null && !COMPARISONS.contains(operator));
        if (arguments.size() < wanted || (arguments.size() > wanted && !takesMore)) {
            throw new ModelException(location, "not supported: %s with %s arguments".formatted(name, arguments.size()));
        }
        if (operator != null) {
            return arguments.stream()
                    .reduce((left, right) -> binary(operator, left, right, location))
                    .orElseThrow();
        }
        Matcher inUnit = IN_UNIT.matcher(name);
        StTerm first = inUnit.matches() ? inUnit(arguments.getFirst(), inUnit.group(1)) : arguments.getFirst();
        return switch (name) {
            case "NOT" -> not(first, location);
            case "MOVE" -> first;
            case "ABS" -> {
                StTerm zero = StTerm.constant(DataType.ANY_INT, StValue.ZERO, location);
                yield select(binary("<", first, zero, location), first, binary("-", zero, first, location));
            }
            case "SEL" -> select(first, arguments.get(1), arguments.get(2));
            case "LIMIT" -> binary("MIN", binary("MAX", first, arguments.get(1), location), arguments.get(2), location);
            case "SHL", "SHR" ->
                converted(
                        binary(
                                name,
                                converted(first, DataType.ANY_INT),
                                converted(arguments.get(1), DataType.ANY_INT),
                                location),
                        first.type());
            case "ROL", "ROR" -> rotated(first, arguments.get(1), name.equals("ROL"));
            case "MUX" -> multiplexed(first, arguments.subList(1, arguments.size()));
            default -> conversion(first, DataType.named(name.substring(name.lastIndexOf('_') + 1)));
        };
    }

    /** Runtimes differ in the unit in which a time becomes a number, or a number a time. */
    private static StTerm conversion(StTerm term, DataType type) {
        return term.type().equals(DataType.TIME) == type.equals(DataType.TIME)
                ? converted(term, type)
                : untrackedOf(type, UNKNOWN_UNIT, List.of(term), term.location());
    }

    private static StTerm inUnit(StTerm time, String unit) {
        long factor = unit.equals("NS") ? 1_000_000 : unit.equals("MS") ? 1 : 1_000;
        StTerm scale = StTerm.constant(DataType.ANY_INT, new StValue.Known(factor), time.location());
        return binary(unit.equals("S") ? "/" : "*", converted(time, DataType.ANY_INT), scale, time.location());
    }

    private static StTerm rotated(StTerm word, StTerm distance, boolean toLeft) {
        DataType type = word.type();
        return new StTerm(
                type,
                store -> {
                    StValue value = word.look(store);
                    if (!(value instanceof StValue.Known(long bits))) {
                        return value;
                    }
                    long count = store.number(distance.code().apply(store), "a rotation", distance.location());
                    int left = Math.floorMod(toLeft ? count : -count, type.bits());
                    return type.fit(bits << left | bits >>> (type.bits() - left));
                },
                word.location());
    }

    private static StTerm multiplexed(StTerm selector, List<StTerm> inputs) {
        return new StTerm(
                inputs.stream().map(StTerm::type).reduce(StOperators::wider).orElseThrow(),
                store -> {
                    long index = store.number(selector.code().apply(store), "MUX", selector.location());
                    if (index < 0 || index >= inputs.size()) {
                        throw new RuntimeFault(
                                RuntimeFault.Kind.BAD_INDEX, "MUX has no input " + index, selector.location());
                    }
                    return inputs.get((int) index).code().apply(store);
                },
                selector.location());
    }

    private static StTerm select(StTerm choice, StTerm ifFalse, StTerm ifTrue) {
        return new StTerm(
                wider(ifFalse.type(), ifTrue.type()),
                store -> {
                    StValue chosen = choice.look(store);
                    return chosen instanceof StValue.Known(long number)
                            ? (number == 0 ? ifFalse : ifTrue).code().apply(store)
                            : chosen;
                },
                choice.location());
    }

    private static StTerm converted(StTerm term, DataType type) {
        return type.isTracked()
                ? new StTerm(type, store -> type.fit(term.look(store)), term.location())
                : untrackedOf(type, type.untracked(), List.of(term), term.location());
    }
}
