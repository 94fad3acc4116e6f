package org.reachline.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One random basic module of {@link DenseModels}, with the wires into it. It shows each transition {@code tN} as the
 * event {@code oN}, and a test of each place {@code pN} as the condition {@code qN}. Its parameter is a duration.
 */
final class DenseModule {
    /** A transition of any module. One may only follow those before it in the model's list, so there is no cycle. */
    record Driver(int module, int transition) {}

    /** A connection from a module's output to an input. */
    record Wire(int source, String output, int target, String input, boolean event) {}

    /** How likely each feature is. Every model has its own mix, so that some are extreme in each. */
    record Mix(double forced, double timed, double tested, double conjunction, double anytime, double joined) {}

    private final Dice dice;
    private final Mix mix;
    private final int index;
    private final List<Integer> placeCounts;
    private final List<String> members = new ArrayList<>();
    private final List<Wire> wires = new ArrayList<>();
    private int inputs;

    DenseModule(Dice dice, Mix mix, int index, List<Integer> placeCounts, List<Driver> drivers) {
        this.dice = dice;
        this.mix = mix;
        this.index = index;
        this.placeCounts = placeCounts;
        for (int place = 0; place < placeCounts.get(index); place++) {
            members.add("place p" + place + " = " + (place == 0 ? dice.of("1", "1", "2") : dice.of("0", "0", "1")));
            members.add("output condition q" + place + " = "
                    + (joins() ? joined(() -> test(places(1).getFirst())) : test("p" + place)));
        }
        for (int rank = 0; rank < drivers.size(); rank++) {
            if (drivers.get(rank).module() == index) {
                addTransition(drivers.get(rank).transition(), drivers.subList(0, rank));
            }
        }
    }

    Section section() {
        return new Section("module M" + index + "(d)", dice.shuffled(members));
    }

    List<Wire> wires() {
        return wires;
    }

    private void addTransition(int number, List<Driver> earlier) {
        int takes = dice.of(List.of(0, 1, 1, 1, 1, 2, 2));
        List<String> taken = places(takes);
        List<String> put = places(dice.chance(0.9) ? taken.size() : dice.between(0, 2));
        String weight = dice.chance(0.1) ? "2 * " : "";
        String text = "transition t" + number + " : "
                + taken.stream().map(place -> weight + place + interval()).collect(Collectors.joining(" + "))
                + " -> "
                + put.stream().map(place -> weight + place).collect(Collectors.joining(" + "));
        if (dice.chance(mix.tested())) {
            text += " when " + condition() + (dice.chance(0.3) ? " and " + condition() : "");
        }
        if (!earlier.isEmpty() && dice.chance(mix.forced())) {
            text += " on "
                    + IntStream.range(0, dice.of(List.of(1, 1, 2, 2, 3)))
                            .mapToObj(_ -> trigger(earlier))
                            .distinct()
                            .collect(Collectors.joining(dice.chance(mix.conjunction()) ? " and " : " or "));
        } else if (mix.anytime() > 0 && dice.chance(mix.anytime())) {
            text = "anytime " + text;
        }
        // After an arrow with no places, the next member's "anytime" would be read as one.
        members.add(mix.anytime() > 0 && text.endsWith("-> ") ? text + "when p0 >= 0" : text);
        members.add("output event o" + number + " = t" + number);
    }

    private List<String> places(int count) {
        List<String> all = IntStream.range(0, placeCounts.get(index))
                .mapToObj(place -> "p" + place)
                .toList();
        return dice.shuffled(all).subList(0, Math.min(count, all.size()));
    }

    private String interval() {
        return dice.chance(mix.timed())
                ? dice.of(
                        "[d, inf]", "[d, 3]", "[1, inf]", "[2, inf]", "[0, 0]", "[0, 2]", "[1, 1]", "[1, 2]", "[2, 4]")
                : "";
    }

    private String test(String place) {
        return dice.of(place, place, "not " + place, place + " >= 2", place + " < 2");
    }

    private boolean joins() {
        return mix.joined() > 0 && dice.chance(mix.joined());
    }

    /** Returns a junction of some tests, which may be nested and negated. */
    private String joined(Supplier<String> test) {
        return IntStream.range(0, dice.between(2, 3))
                .mapToObj(_ -> dice.chance(0.25) ? joined(test) : test.get())
                .collect(Collectors.joining(dice.of(" or ", " or ", " and "), dice.of("(", "(", "not ("), ")"));
    }

    private String condition() {
        return joins() ? joined(this::plainCondition) : plainCondition();
    }

    private String plainCondition() {
        if (dice.chance(0.3)) {
            return test(places(1).getFirst());
        }
        String input = "c" + inputs++;
        members.add("input condition " + input);
        if (dice.chance(0.95)) {
            int source = dice.between(0, placeCounts.size() - 1);
            wires.add(new Wire(source, "q" + dice.between(0, placeCounts.get(source) - 1), index, input, false));
        }
        return dice.of(input, "not " + input);
    }

    private String trigger(List<Driver> earlier) {
        Driver first = dice.of(earlier);
        if (first.module() == index && dice.chance(0.8)) {
            return "t" + first.transition();
        }
        String input = "e" + inputs++;
        members.add("input event " + input);
        for (Driver driver : dice.chance(0.3) ? List.of(first, dice.of(earlier)) : List.of(first)) {
            wires.add(new Wire(driver.module(), "o" + driver.transition(), index, input, true));
        }
        return input;
    }
}
