package org.reachline.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes random modules. Each has the parameters {@code (d, w)} with w at least 1, the ports {@code e0}, {@code e1},
 * {@code c}, {@code o} and {@code q}, and the places {@code p0} and {@code p1}. Only {@code e0} is ever passed on to
 * {@code o}, so wiring {@code e0} forwards and {@code e1} backwards makes no cycle.
 */
record RandomModules(Dice dice, boolean timed) {
    /** Bounded in any surroundings: no transition puts more tokens than it takes. */
    Section basic(String name) {
        List<String> places = IntStream.range(0, dice.between(2, 5))
                .mapToObj(index -> "p" + index)
                .toList();
        List<String> members = new ArrayList<>(List.of("input event e0, e1", "input condition c"));
        String marked = dice.of(places);
        for (String place : places) {
            members.add("place " + place
                    + (place.equals(marked) ? " = " + dice.of("1", "1", "1", "w") : dice.chance(0.1) ? " = 1" : ""));
        }
        List<String> early = new ArrayList<>(List.of("e0"));
        List<String> triggers = new ArrayList<>(List.of("e0", "e0", "e1"));
        int count = dice.between(places.size(), places.size() + 3);
        for (int index = 0; index < count; index++) {
            List<String> on = dice.chance(0.3)
                    ? dice.shuffled(triggers).stream()
                            .limit(dice.between(1, 2))
                            .distinct()
                            .toList()
                    : List.of();
            members.add("transition t" + index + " : " + arcs(places, index) + tests(places)
                    + (on.isEmpty() ? "" : " on " + String.join(dice.of(" or ", " or ", " and "), on)));
            triggers.add("t" + index);
            if (early.containsAll(on)) {
                early.add("t" + index);
            }
        }
        members.add("output event o = "
                + String.join(
                        " or ",
                        dice.shuffled(early).stream().limit(dice.between(1, 3)).toList()));
        members.add("output condition q = " + placeTest(places));
        if (dice.chance(0.3)) {
            members.add("invariant spread : p0 + p1 " + dice.of("<= 1", "<= w", "!= 2", "< d + 1"));
        }
        return new Section("module " + name + "(d, w)", members);
    }

    /** Has the ports of a basic module, and the instances {@code x} and {@code y}. */
    Section pair(String name, String first, String second) {
        List<String> members = new ArrayList<>(List.of(
                "input event e0, e1",
                "input condition c",
                "output event o = " + dice.of("y.o", "x.o or y.o", "y.o or e0"),
                "output condition q = " + dice.of("not x.q", "y.q"),
                "instance x : " + first + "(d, w)",
                "instance y : " + second + "(" + dice.of("1", "d", "w") + ", 1)"));
        Stream.of("e0 -> x.e0", "e1 -> y.e1", "c -> y.c", "x.o -> y.e0", "y.q -> x.c", "y.o -> x.e1")
                .filter(_ -> dice.chance(0.8))
                .forEach(connection -> members.add("connect " + connection));
        if (dice.chance(0.3)) {
            members.add("invariant apart : not (x.p0 and y.p1)");
        }
        return new Section("module " + name + "(d, w)", members);
    }

    /** Unbounded alone; bounded once {@code full} is connected to {@code stop}. */
    Section stock() {
        return new Section(
                "module Stock(size)",
                List.of(
                        "input event add, use",
                        "input condition stop",
                        "output condition full = items >= size",
                        "place items",
                        "transition more : -> items when not stop on add",
                        "transition less : items -> on use"));
    }

    /** Fills a place with hundreds or billions of tokens, but only after a slow start. */
    Section surge() {
        int load = dice.of(List.of(130, 300, 520, 70_000, 1_000_000_000));
        return new Section(
                "module Surge",
                List.of(
                        "input event tick",
                        "place fuse = " + dice.between(1, 3),
                        "place armed = 1, heap",
                        "transition burn : fuse -> on tick",
                        "transition burst : armed -> " + load + " * heap when not fuse",
                        "transition drain : " + (load / 2) + " * heap -> on tick"));
    }

    private String arcs(List<String> places, int index) {
        String source = places.get(index % places.size());
        if (index < places.size()) {
            return take(source) + " -> " + places.get((index + 1) % places.size());
        }
        String target = dice.of(places);
        String other =
                dice.of(places.stream().filter(place -> !place.equals(source)).toList());
        return switch (dice.between(0, 19)) {
            case 0 -> "2 * " + take(source) + " -> 2 * " + target;
            case 1 -> "w * " + take(source) + " -> w * " + target;
            case 2, 3 -> take(source) + " + " + take(other) + " -> 2 * " + target;
            case 4 -> "2 * " + take(source) + " -> " + source + " + " + other;
            case 5 -> dice.chance(0.5) ? take(source) + " ->" : "->";
            default -> take(source) + " -> " + target;
        };
    }

    private String take(String place) {
        if (!timed || dice.chance(0.5)) {
            return place;
        }
        int earliest = dice.between(0, 3);
        return place + "["
                + dice.of(
                        earliest + ", inf",
                        "d, inf",
                        earliest + ", " + earliest,
                        earliest + ", " + (earliest + 2),
                        "0, d")
                + "]";
    }

    private String tests(List<String> places) {
        if (!dice.chance(0.2)) {
            return "";
        }
        return " when "
                + dice.of(
                        "c",
                        "not c",
                        "c",
                        "not c",
                        placeTest(places),
                        placeTest(places),
                        "not c and " + placeTest(places));
    }

    private String placeTest(List<String> places) {
        String place = dice.of(places);
        return dice.of(place, place, "not " + place, "not " + place, place + " < 2", place + " >= w", place + " < d");
    }
}
