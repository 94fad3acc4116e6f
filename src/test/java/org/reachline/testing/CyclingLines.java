package org.reachline.testing;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;

/**
 * Seeded lines of two stations that go round and round, with retries, faults and modes, and with their requirements in the
 * text. Most other random models soon stop, so that fairness and least times seldom decide anything there.
 */
public final class CyclingLines {
    private static final List<String> TRANSITIONS = List.of("t0", "t1", "t2", "t3", "t4");
    private static final List<String> PLACES = List.of("p0", "p1", "p2");

    private final Dice dice;
    private final boolean onlyLocal;

    private CyclingLines(long seed) {
        dice = new Dice(17 * seed + 3);
        onlyLocal = seed % 2 == 0;
    }

    /** Every second seed has no property at the top level. */
    public static ParsedModel model(long seed) {
        return ModelReader.parse(Models.sources(new CyclingLines(seed).text()));
    }

    /** Returns the task of the whole model. */
    public static Task task(long seed) {
        ParsedModel parsed = model(seed);
        List<Claim> claims = parsed.properties().stream().map(Property::claim).toList();
        return new Task(parsed.model(), List.of(parsed.model().initial()), false, claims);
    }

    private String text() {
        StringBuilder text = new StringBuilder(station("X") + station("Y"));
        text.append(dice.chance(0.2) ? "firing concurrent\n" : "").append("initial C0\n");
        int modes = dice.between(1, 3);
        for (int mode = 0; mode < modes; mode++) {
            text.append("configuration C%s { instance x : X  instance y : Y  connect x.ok -> y.may %s %s %s }\n"
                    .formatted(
                            mode,
                            dice.chance(0.5) ? "connect y.ok -> x.may" : "",
                            dice.chance(0.7) ? "connect x.sent -> y.go" : "",
                            property("both", "x.", "y.")));
        }
        for (int index = dice.between(modes - 1, 2 * modes - 1); index > 0; index--) {
            text.append("%s switch s%s : C%s -> C%s when %s and %s %s\n"
                    .formatted(
                            dice.chance(0.3) ? "urgent" : "",
                            index,
                            (index - 1) % modes,
                            dice.chance(0.7) ? index % modes : dice.between(0, modes - 1),
                            "x." + dice.of(PLACES),
                            dice.of(List.of("y.p1", "not y.p0", "not y.p2")),
                            dice.of(List.of("", "keep x", "keep y", "keep all", "keep all"))));
        }
        for (int index = 0; index < 3 && !onlyLocal; index++) {
            text.append(property("top" + index, dice.of(List.of("x.", "y.")), dice.of(List.of("x.", "y."))));
        }
        return text.toString();
    }

    /** The first three transitions are a ring. One more is a retry or a fault, and the last may follow an event. */
    private String station(String name) {
        boolean fault = dice.chance(0.4);
        return """
                module %s { input condition may  input event go  output condition ok = not p2  output event sent = t1 or %s
                  place p0 = 1, p1, p2
                  transition t0 : p0%s -> p1 %s  transition t1 : p1%s -> p2  %s transition t2 : p2%s -> p0
                  %s transition t3 : %s%s -> %s  transition t4 : %s%s -> %s %s
                  %s %s %s %s }
                """.formatted(
                        name,
                        dice.of(TRANSITIONS),
                        interval(),
                        dice.chance(0.3) ? "when may" : "",
                        interval(),
                        dice.chance(0.15) ? "anytime" : "",
                        dice.of(List.of("[1, inf]", "[2, inf]")),
                        fault ? "anytime" : "",
                        dice.of(PLACES),
                        fault ? "" : interval(),
                        dice.of(PLACES),
                        dice.of(PLACES),
                        interval(),
                        dice.of(PLACES),
                        dice.chance(0.6) ? "on go" : "",
                        IntStream.range(0, TRANSITIONS.size())
                                .filter(index -> dice.chance(index < 3 ? 0.6 : 0.15))
                                .mapToObj(index -> "fair t" + index)
                                .collect(Collectors.joining(" ")),
                        dice.chance(fault ? 0.6 : 0.1) ? "rare t3" : "",
                        property("one", "", ""),
                        property("two", "", ""));
    }

    private String interval() {
        return dice.of(List.of("", "[1, inf]", "[1, inf]", "[2, inf]", "[0, 2]", "[1, 2]", "[1, 3]"));
    }

    private String property(String name, String first, String second) {
        String state = first + dice.of(PLACES);
        String awaited = second + dice.of(dice.chance(0.5) ? PLACES : List.of("t0", "t1", "t2", "t4", "sent"));
        String within = dice.chance(0.3) ? " within " + dice.between(1, 8) : "";
        return "property %s : %s\n"
                .formatted(
                        name,
                        switch (dice.between(0, 9)) {
                            case 0 -> "live " + first + dice.of(TRANSITIONS);
                            case 1 -> "AG (%s implies AF %s)".formatted(state, second + dice.of(PLACES));
                            case 2 -> "A[not %s U %s] or EG %1$s".formatted(state, second + dice.of(PLACES));
                            case 3, 4 -> state + " leads to " + awaited + within;
                            default ->
                                "%s leads to %s after %s%s"
                                        .formatted(
                                                first + dice.of(List.of("t0", "t1", "t2", "t3", "sent")),
                                                awaited,
                                                dice.between(0, 3),
                                                within);
                        });
    }
}
