package org.reachline.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.testing.Dice;

/**
 * Writes seeded lines of three stations, each of which goes round three places. Their steps wait for operators, for the next station or for a
 * broadcast that they mostly ignore. Some timers are cancelled, or restarted by a step or a switch that others cannot see.
 */
final class RandomOperatedLines {
    private static final int STATIONS = 3;
    private static final int PLACES = 3;

    private final Dice dice;

    private RandomOperatedLines(long seed) {
        dice = new Dice(seed);
    }

    static String text(long seed) {
        RandomOperatedLines lines = new RandomOperatedLines(seed);
        while (true) {
            String text = lines.line();
            if (RandomStationLines.isUsable(text)) {
                return text;
            }
        }
    }

    private String line() {
        StringBuilder text = new StringBuilder();
        IntStream.range(0, STATIONS).mapToObj(this::station).forEach(text::append);
        text.append(configuration("A", -1));
        if (dice.chance(0.6)) {
            text.append(configuration("B", dice.between(0, STATIONS - 1))).append("initial A\n");
            text.append(change("there : A -> B")).append(change("back : B -> A"));
        }
        IntStream.range(0, 4).forEach(index -> text.append("property g%d : %s\n".formatted(index, claim())));
        return text + dice.of(List.of("", "", "", "", "", "", "timing earliest\n", "firing concurrent\n"));
    }

    private String change(String sides) {
        boolean guarded = dice.chance(0.7);
        return "%sswitch %s %s keep all restarting changed clocks\n"
                .formatted(guarded && dice.chance(0.15) ? "urgent " : "", sides, guarded ? "when " + place() : "");
    }

    private String station(int index) {
        return """
                module Ring%1$d(d) {
                  input condition c, e  input event i
                  output condition o = p%2$d  output event v = t%3$d
                  place p0 = 1, p1, p2
                %4$s}
                module Rest%1$d(d) { place idle = 1  %5$s }
                module Station%1$d(d) {
                  input condition c, e  input event i
                  output condition o = m.o  output event v = m.v
                  instance m : Ring%1$d(d)  %6$s
                  connect c -> m.c  connect e -> m.e  connect i -> m.i
                }
                """.formatted(
                        index,
                        dice.between(0, PLACES - 1),
                        dice.between(0, PLACES - 1),
                        IntStream.range(0, PLACES).mapToObj(this::stepsFrom).collect(Collectors.joining()),
                        dice.chance(0.2) ? "transition tick : idle[2 + d, inf] -> idle" : "",
                        dice.chance(0.75) ? "instance rest : Rest%d(d)".formatted(index) : "");
    }

    /** The first place's step takes time, so that most rounds do. */
    private String stepsFrom(int place) {
        String late = dice.of(List.of("[1, inf]", "[2, inf]", "[3, inf]", "[1 + d, inf]"));
        String window = dice.of(List.of("[1, 2]", "[2, 2]", "[1, 2 + d]"));
        String guard = dice.of(List.of("c", "not c", "c and e", "c or e"));
        List<String> steps = new ArrayList<>();
        switch (dice.between(0, place == 0 ? 4 : 6)) {
            case 0 -> steps.add("transition t%1$d : p%1$d" + dice.of(List.of(late, window)) + " -> p%2$d");
            case 1 -> steps.add("transition t%1$d : p%1$d" + late + " -> p%2$d when " + guard);
            case 2 -> {
                steps.add("anytime transition t%1$d : p%1$d" + (dice.chance(0.85) ? late : window) + " -> p%2$d"
                        + (dice.chance(0.25) ? " when " + guard : ""));
                steps.add(dice.chance(0.7) ? "fair t%1$d" : "");
            }
            case 3, 4 -> {
                steps.add("transition t%1$d : p%1$d" + dice.of(List.of(late, window)) + " -> p%2$d when " + guard);
                steps.add(cancellation(guard));
            }
            case 5 -> steps.add("transition t%1$d : p%1$d -> p%2$d on i");
            default -> steps.add("transition t%1$d : p%1$d -> p%2$d when " + guard);
        }
        if (dice.chance(0.25)) {
            steps.add(dice.of(List.of(
                    "transition again%1$d : p%1$d -> p%1$d on i",
                    "transition again%1$d : p%1$d[2, inf] -> p%1$d",
                    "anytime transition again%1$d : p%1$d -> p%1$d  rare again%1$d",
                    "anytime transition again%1$d : p%1$d -> p%3$d  rare again%1$d")));
        }
        return (String.join("  ", steps) + "\n").formatted(place, (place + 1) % PLACES, (place + 2) % PLACES);
    }

    /** It mostly leaves at once whenever the timer's guard is false. */
    private String cancellation(String guard) {
        return "%stransition cancel%%1$d : p%%1$d%s -> p%%%d$d when not (%s)%s"
                .formatted(
                        dice.chance(0.1) ? "anytime " : "",
                        dice.chance(0.1) ? "[3, inf]" : "",
                        dice.between(2, 3),
                        guard,
                        dice.chance(0.15) ? " and e" : "");
    }

    /** Station 0 sends the broadcast. One station may have other times. */
    private String configuration(String name, int slow) {
        StringBuilder text = new StringBuilder("configuration %s {\n".formatted(name));
        for (int index = 0; index < STATIONS; index++) {
            text.append("  instance s%1$d : Station%1$d(%2$d)  connect s%3$d.o -> s%1$d.c  connect s%4$d.o -> s%1$d.e\n"
                    .formatted(index, index == slow ? 1 : 0, (index + 1) % STATIONS, (index + 2) % STATIONS));
        }
        return text
                + "  connect s0.v -> s1.i, s2.i  invariant few : %s + %s + %s <= 2  property own : %s\n}\n"
                        .formatted(place(), place(), place(), claim());
    }

    private String claim() {
        int station = dice.between(0, STATIONS - 1);
        int from = dice.between(0, PLACES - 1);
        return switch (dice.between(0, 6)) {
            case 0, 1 -> "s%1$d.m.p%2$d leads to not s%1$d.m.p%2$d".formatted(station, from);
            case 2 -> "%s leads to %s".formatted(place(), place());
            case 3 -> "s%1$d.m.t%2$d leads to s%1$d.m.t%2$d after 0".formatted(station, from);
            case 4 -> "live s%d.m.t%d".formatted(station, from);
            case 5 -> "AG AF " + place();
            default -> "AG EF (%s and %s)".formatted(place(), place());
        };
    }

    private String place() {
        return "s%d.m.p%d".formatted(dice.between(0, STATIONS - 1), dice.between(0, PLACES - 1));
    }
}
