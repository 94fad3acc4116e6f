package org.reachline.model.language.expansion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.reachline.testing.Dice;

/**
 * Random constants, types and assignments, each with the meaning that the manual gives it. It shares no code with the reader.
 * A constant is defined, and set, only through those before it in {@link #NAMES}, so none is defined through itself.
 */
final class RandomConstants {
    /** The first four are always 1, 2 or 3, so they can serve as indices. */
    static final List<String> NAMES = List.of("R", "N", "I", "S", "T", "U", "W", "B");

    private static final List<String> ARRAYS = List.of("I", "T", "U", "W");
    private static final int INDICES = 4;

    /** A piece of the short form, and what it comes to in a scope. */
    record Phrase<T>(String text, Function<Scope, T> meaning) {
        static <T> Phrase<T> fixed(String text, T meaning) {
            return new Phrase<>(text, _ -> meaning);
        }

        T in(Scope scope) {
            return meaning.apply(scope);
        }
    }

    /** A number, or a value of an enumeration with its position. */
    record Value(String name, int number) {
        static Value of(int number) {
            return new Value(Integer.toString(number), number);
        }
    }

    /** @param elements the indices that it gives a value, which may read each as {@code k}. A scalar has the index 0. */
    record Assignment(String text, String constant, Phrase<List<Value>> elements, Phrase<Integer> value) {}

    /** A later assignment replaces an earlier one. */
    record Scope(List<Assignment> assignments, Map<String, Value> variables) {
        Scope with(String variable, Value value) {
            Map<String, Value> more = new HashMap<>(variables);
            more.put(variable, value);
            return new Scope(assignments, more);
        }

        Scope setting(List<Assignment> others) {
            List<Assignment> more = new ArrayList<>(assignments);
            more.addAll(others);
            return new Scope(more, variables);
        }

        int constant(String name, String index) {
            for (Assignment assignment : assignments.reversed()) {
                if (assignment.constant().equals(name)) {
                    for (Value element : assignment.elements().in(this)) {
                        if (element.name().equals(index)) {
                            return assignment.value().in(with("k", element));
                        }
                    }
                }
            }
            throw new AssertionError("the generator has no " + name + "[" + index + "]");
        }
    }

    private final Dice dice;
    private final List<Assignment> definitions = new ArrayList<>();
    private final List<String> lines = new ArrayList<>();
    private final Phrase<List<Value>> lanes;
    private final List<Phrase<List<Value>>> ranges = new ArrayList<>();

    RandomConstants(Dice dice) {
        this.dice = dice;
        Phrase<Integer> count = index(INDICES);
        boolean bypass = dice.chance(0.5);
        lanes = type("Lanes", (bypass ? "Bypass, " : "") + "Lane[k in 1.." + count.text() + "], Last", scope -> {
            List<String> names = new ArrayList<>(bypass ? List.of("Bypass") : List.of());
            IntStream.rangeClosed(1, count.in(scope)).forEach(lane -> names.add("Lane[" + lane + "]"));
            names.add("Last");
            return enumeration(names);
        });
        Phrase<List<Value>> span = upTo(index(INDICES));
        type("Span", span.text(), span.meaning());
        type("Lamp", "Full, Green", _ -> enumeration(List.of("Full", "Green")));
        type("Speed", "Creep, Slow, Full", _ -> enumeration(List.of("Creep", "Slow", "Full")));
        for (int rank = 0; rank < NAMES.size(); rank++) {
            define(rank);
        }
        definitions.forEach(definition -> lines.add("constant " + definition.text()));
    }

    static List<Value> enumeration(List<String> names) {
        return names.stream().map(name -> new Value(name, names.indexOf(name))).toList();
    }

    static Phrase<Integer> variable(String name) {
        return new Phrase<>(name, scope -> scope.variables().get(name).number());
    }

    static Phrase<Integer> literal(int number) {
        return Phrase.fixed(Integer.toString(number), number);
    }

    static Phrase<List<Value>> upTo(Phrase<Integer> end) {
        return new Phrase<>(
                "1.." + end.text(),
                scope -> IntStream.rangeClosed(1, end.in(scope))
                        .mapToObj(Value::of)
                        .toList());
    }

    List<String> declarations() {
        return List.copyOf(lines);
    }

    Scope topLevel() {
        return new Scope(definitions, Map.of());
    }

    /** Returns a range that is never empty. */
    Phrase<List<Value>> range() {
        return dice.chance(0.25) ? upTo(index(INDICES)) : dice.of(ranges);
    }

    /** Returns a number from 1 to 3, which may read the variables. */
    Phrase<Integer> index(String... variables) {
        return variables.length > 0 && dice.chance(0.5) ? asIndex(variable(dice.of(variables))) : index(INDICES);
    }

    /** Returns a number of at least 0, which may read the variables. */
    Phrase<Integer> number(String... variables) {
        return number(NAMES.size(), variables);
    }

    /** Returns a number as a formula may have it, with arithmetic only in brackets. */
    Phrase<Integer> atom(String... variables) {
        if (variables.length == 0 || dice.chance(0.5)) {
            return read(dice.between(0, NAMES.size() - 1), NAMES.size());
        }
        return read("T", named(index(variables)));
    }

    /** Returns a new constant that is defined as some number. A module or a base may read an index that is set only in this way. */
    Phrase<Integer> derived() {
        Phrase<Integer> number = number();
        String name = "D" + lines.size();
        lines.add("constant " + name + " = " + number.text());
        return new Phrase<>(name, number.meaning());
    }

    /** The same for an array, whose index is the variable's number. */
    Phrase<Integer> derived(String variable) {
        Phrase<Integer> number = number(variable);
        String name = "D" + lines.size();
        lines.add("constant %s[%s in 0..4] = %s".formatted(name, variable, number.text()));
        return new Phrase<>(name + "[" + variable + " + 0]", number.meaning());
    }

    /** Returns an assignment to a constant, or to some elements of an array. */
    Assignment assignment(String name, String... variables) {
        int rank = NAMES.indexOf(name);
        if (!ARRAYS.contains(name)) {
            return scalar(rank, variables);
        }
        // Other assignments read I in their brackets, and are refused if a constant also picks the element of I that is
        // set.
        int limit = name.equals("I") ? 0 : rank;
        if (dice.chance(0.3)) {
            return elements(rank, name.equals("W") ? lanes : upTo(name.equals("U") ? scalar("N") : index(limit)));
        }
        return element(rank, anyElement(name, limit), variables);
    }

    private Phrase<List<Value>> type(String name, String definition, Function<Scope, List<Value>> values) {
        lines.add("type " + name + " = " + definition);
        ranges.add(new Phrase<>(name, values));
        return ranges.getLast();
    }

    private void define(int rank) {
        switch (NAMES.get(rank)) {
            case "I", "T" ->
                IntStream.rangeClosed(1, 3).forEach(at -> definitions.add(element(rank, named(literal(at)))));
            case "U" -> definitions.add(elements(rank, upTo(scalar("N"))));
            case "W" -> definitions.add(elements(rank, lanes));
            default -> definitions.add(scalar(rank));
        }
    }

    private Assignment scalar(int rank, String... variables) {
        return assign(rank, Phrase.fixed("", List.of(Value.of(0))), variables);
    }

    private Assignment element(int rank, Phrase<String> index, String... variables) {
        return assign(
                rank,
                new Phrase<>("[" + index.text() + "]", scope -> List.of(new Value(index.in(scope), 0))),
                variables);
    }

    private Assignment elements(int rank, Phrase<List<Value>> range) {
        return assign(rank, new Phrase<>("[k in " + range.text() + "]", range.meaning()), "k");
    }

    private Assignment assign(int rank, Phrase<List<Value>> brackets, String... variables) {
        Phrase<Integer> value = rank >= INDICES
                ? number(rank, variables)
                : variables.length > 0 ? asIndex(variable(dice.of(variables))) : index(rank);
        return new Assignment(
                NAMES.get(rank) + brackets.text() + " = " + value.text(), NAMES.get(rank), brackets, value);
    }

    private Phrase<Integer> index(int rank) {
        if (rank == 0 || dice.chance(0.25)) {
            return literal(dice.between(1, 3));
        }
        Phrase<Integer> constant = read(dice.between(0, Math.min(rank, INDICES) - 1), rank);
        return dice.chance(0.2) ? asIndex(constant) : constant;
    }

    private Phrase<Integer> number(int rank, String... variables) {
        Phrase<Integer> left = switch (dice.between(0, 5)) {
            case 0 -> literal(dice.between(1, 9));
            case 1 -> new Phrase<>("Last", scope -> lanes.in(scope).size() - 1);
            default -> read(dice.between(Math.max(0, rank - 4), rank - 1), rank);
        };
        if (variables.length == 0 && dice.chance(0.6)) {
            return left;
        }
        Phrase<Integer> right = variables.length > 0 ? variable(dice.of(variables)) : index(rank);
        return new Phrase<>(
                left.text() + " + 2 * (" + right.text() + ")", scope -> left.in(scope) + 2 * right.in(scope));
    }

    /** Reads the constant of a rank, with an index from those below a limit. */
    private Phrase<Integer> read(int rank, int limit) {
        String name = NAMES.get(rank);
        return ARRAYS.contains(name) ? read(name, anyElement(name, limit)) : scalar(name);
    }

    private static Phrase<Integer> read(String name, Phrase<String> index) {
        return new Phrase<>(name + "[" + index.text() + "]", scope -> scope.constant(name, index.in(scope)));
    }

    private Phrase<String> anyElement(String array, int rank) {
        return switch (array) {
            case "U" -> named(dice.chance(0.7) ? scalar("N") : literal(1));
            case "W" -> {
                String lane = dice.of("Last", "Lane[1]");
                yield Phrase.fixed(lane, lane);
            }
            default -> named(index(rank));
        };
    }

    private static Phrase<Integer> scalar(String name) {
        return new Phrase<>(name, scope -> scope.constant(name, "0"));
    }

    private static Phrase<String> named(Phrase<Integer> number) {
        return new Phrase<>(number.text(), scope -> number.in(scope).toString());
    }

    private static Phrase<Integer> asIndex(Phrase<Integer> number) {
        return new Phrase<>(number.text() + " mod 3 + 1", scope -> number.in(scope) % 3 + 1);
    }
}
