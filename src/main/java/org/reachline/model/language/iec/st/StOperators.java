package org.reachline.model.language.iec.st;

import static org.reachline.model.language.iec.st.DataType.ANY;
import static org.reachline.model.language.iec.st.StArithmetic.COMPARISONS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

/** The operators and standard functions of Structured Text, with the types that 4diac expects of their operands. */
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

    private static final Set<String> TAKING_MORE = Set.of("ADD", "MUL", "AND", "OR", "XOR", "MIN", "MAX", "MUX");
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

    /** Takes NOT, + or -. */
    static StOperand unary(String operator, StOperand operand) {
        boolean inverts = operator.equals("NOT");
        return StOperand.combining(
                List.of(operand),
                operand.declared(),
                expected -> List.of(inverts ? ExpectedTypes.asBits(expected) : ExpectedTypes.asNumber(expected)),
                terms -> inverts
                        ? StArithmetic.not(terms.getFirst())
                        : StArithmetic.signed(terms.getFirst(), operator.equals("-")));
    }

    static StOperand binary(String operator, StOperand left, StOperand right, Location location) {
        List<StOperand> both = List.of(left, right);
        Function<List<StTerm>, StTerm> operation = terms -> folded(operator, terms, location);
        boolean divides = operator.equals("/") || operator.equals("MOD");
        if (COMPARISONS.contains(operator)
                || operator.equals("**")
                || !left.declared().isTracked()
                || !right.declared().isTracked()) {
            return settled(both, List.of(right.declared(), left.declared()), operation)
                    .failingIf(divides);
        }
        UnaryOperator<DataType> like =
                StArithmetic.LOGICAL.contains(operator) ? ExpectedTypes::asBits : ExpectedTypes::asNumber;
        DataType first = like.apply(left.declared());
        DataType second = like.apply(right.declared());
        return StOperand.combining(
                        both,
                        left.declared().equals(DataType.TIME) ? DataType.TIME : ExpectedTypes.ofResult(first, second),
                        expected -> List.of(
                                ExpectedTypes.beside(like.apply(expected), second),
                                ExpectedTypes.beside(like.apply(expected), first)),
                        operation)
                .failingIf(divides);
    }

    private static StTerm folded(String operator, List<StTerm> terms, Location location) {
        return terms.stream()
                .reduce((left, right) -> StArithmetic.binary(operator, left, right, location))
                .orElseThrow();
    }

    /** For an operation that expects the same types in each place. */
    private static StOperand settled(
            List<StOperand> operands, List<DataType> expected, Function<List<StTerm>, StTerm> operation) {
        return StOperand.combining(operands, ANY, _ -> expected, operation).settled();
    }

    /** The name must be a {@link #isFunction function}. */
    static StOperand call(String name, List<StOperand> arguments, Location location) {
        if (OF_REALS.contains(name)
                || OF_STRINGS.contains(name)
                || AS_TEXT.matcher(name).matches()) {
            DataType type = DataType.named(untrackedResultOf(name));
            return settled(
                    arguments,
                    Collections.nCopies(arguments.size(), type),
                    terms -> StArithmetic.untrackedOf(type, type.untracked(), terms));
        }
        int wanted = OPERATORS.containsKey(name) ? 2 : ARGUMENTS.getOrDefault(name, 1);
        if (arguments.size() < wanted || (arguments.size() > wanted && !TAKING_MORE.contains(name))) {
            throw new ModelException(location, "not supported: %s with %s arguments".formatted(name, arguments.size()));
        }
        String operator = OPERATORS.get(name);
        if (operator != null) {
            return operation(operator, arguments, location).failingIf(name.equals("DIV") || name.equals("MOD"));
        }
        StOperand first = arguments.getFirst();
        List<StOperand> others = arguments.subList(1, arguments.size());
        return switch (name) {
            case "NOT" -> unary(name, first);
            case "MOVE" -> sharing(ANY, arguments, List::getFirst);
            case "ABS" -> sharing(DataType.ANY_NUM, arguments, terms -> StArithmetic.absolute(terms.getFirst()));
            case "LIMIT" ->
                sharing(
                        ANY,
                        arguments,
                        terms -> StArithmetic.binary(
                                "MIN", folded("MAX", terms.subList(0, 2), location), terms.getLast(), location));
            case "SEL", "MUX" -> {
                StTerm choice = name.equals("SEL") ? first.assignedTo(DataType.BOOL) : integer(first);
                yield sharing(
                                ANY,
                                others,
                                StOperand.of(choice, first.mayFail()),
                                terms -> StArithmetic.selected(name, terms.getFirst(), terms.subList(1, terms.size())))
                        .failingIf(name.equals("MUX"));
            }
            case "SHL", "SHR", "ROL", "ROR" -> {
                StOperand distance = StOperand.of(
                        integer(others.getFirst()).asPosition(),
                        others.getFirst().mayFail());
                yield sharing(
                        DataType.ANY_BIT,
                        List.of(first),
                        distance,
                        terms -> StArithmetic.shifted(name, terms.getLast(), terms.getFirst()));
            }
            default -> StOperand.of(conversion(name, first), first.mayFail());
        };
    }

    private static String untrackedResultOf(String function) {
        if (function.matches("LEN|FIND|W?STRING_AS_(?!W?STRING).*")) {
            return "text as a number";
        }
        return function.equals("TRUNC") ? "truncated REAL" : OF_REALS.contains(function) ? "REAL" : "STRING";
    }

    /** For a function that stands for an operator. Its literals follow other rules than the operator's. */
    private static StOperand operation(String operator, List<StOperand> arguments, Location location) {
        Function<List<StTerm>, StTerm> operation = terms -> folded(operator, terms, location);
        if (COMPARISONS.contains(operator)) {
            DataType shared = ExpectedTypes.shared(ANY, ANY, arguments);
            return settled(arguments, List.of(shared, shared), operation);
        }
        if (arguments.getFirst().declared().equals(DataType.TIME)) {
            return settled(
                    arguments, arguments.stream().map(StOperand::declared).toList(), operation);
        }
        DataType family = StArithmetic.LOGICAL.contains(operator)
                ? DataType.ANY_BIT
                : operator.equals("MIN") || operator.equals("MAX") ? ANY : DataType.ANY_NUM;
        return sharing(family, arguments, operation);
    }

    /** For a function whose arguments and result share a type within some family. */
    private static StOperand sharing(
            DataType family, List<StOperand> arguments, Function<List<StTerm>, StTerm> operation) {
        return StOperand.combining(
                arguments,
                ExpectedTypes.shared(family, ANY, arguments),
                expected -> Collections.nCopies(arguments.size(), ExpectedTypes.shared(family, expected, arguments)),
                operation);
    }

    /** The same with one more argument, which has a type of its own. The operation gets that first. */
    private static StOperand sharing(
            DataType family, List<StOperand> arguments, StOperand other, Function<List<StTerm>, StTerm> operation) {
        List<StOperand> all = new ArrayList<>(arguments);
        all.addFirst(other);
        return StOperand.combining(
                all,
                ExpectedTypes.shared(family, ANY, arguments),
                expected -> Collections.nCopies(all.size(), ExpectedTypes.shared(family, expected, arguments)),
                operation);
    }

    private static StTerm integer(StOperand argument) {
        return argument.as(ExpectedTypes.shared(DataType.ANY_INT, ANY, List.of(argument)))
                .require(DataType.ANY_INT);
    }

    private static StTerm conversion(String name, StOperand argument) {
        DataType to = DataType.named(name.substring(name.lastIndexOf('_') + 1));
        Matcher inUnit = IN_UNIT.matcher(name);
        if (inUnit.matches()) {
            return StArithmetic.inUnit(argument.assignedTo(DataType.TIME), inUnit.group(1), to);
        }
        if (name.startsWith("TO_")) {
            StTerm term = argument.as(argument.declared());
            return StArithmetic.converted(term, term.type(), to);
        }
        DataType from = DataType.named(name.substring(0, name.indexOf('_')));
        return StArithmetic.converted(argument.assignedTo(from).takenAs(from), from, to);
    }
}
