package org.reachline.testing;

import static org.reachline.testing.ExtremeModels.repeat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A model of few markings that is large in two ways at once, wherever the two can multiply. It may be past a limit of the language. */
public record ExtremePair(Way first, int firstSize, Way second, int secondSize) {
    private static final List<String> OPERATORS = List.of("AF", "EX", "AG EF", "AX", "EF");

    /** What a model can have much of. */
    public enum Way {
        KEPT_MODES,
        SEPARATE_MODES,
        SWITCHES,
        INSTANCES,
        RECEIVERS,
        PROPERTIES,
        FAILURES,
        LOCAL_PROPERTIES,
        INVARIANTS,
        FAIR_LINES,
        RARE_LINES,
        DEPTH,
        WIDTH,
        NAMES,
        TIMER,
        COUNTER
    }

    /** Revisions differ in one delay. */
    public String text(int revision) {
        return String.join("\n", clock(revision), valve(), line(), switches(), properties());
    }

    private String clock(int revision) {
        return """
                module Clock { output event tick = go  output condition late = b %s
                  place a = 1, b, never, left = %d, made  %s
                  transition go : a[%d, inf] + left -> b + made  transition back : b[%d, inf] -> a
                  transition refill : %2$d * made -> %2$d * left  fair go }
                """.formatted(
                        repeat(size(Way.WIDTH), "or (w# and not a)"),
                        1 + size(Way.COUNTER),
                        repeat(size(Way.WIDTH), "place w#"),
                        1 + revision,
                        1 + 1_000 * size(Way.TIMER));
    }

    private String valve() {
        String open = "(open %s)".formatted(repeat(size(Way.WIDTH), "or stuck > #"));
        return """
                module Valve { input required event go  place shut = 1, open, stuck
                  transition lift : shut -> open on go  transition drop : open -> shut on go
                  property moves : open leads to shut  %s  %s  %s  %s }
                """.formatted(
                        repeat(size(Way.FAIR_LINES), "transition f# : stuck -> shut  fair f#"),
                        repeat(size(Way.RARE_LINES), "transition r# : stuck -> open  rare r#"),
                        repeat(size(Way.INVARIANTS), "invariant i# : shut + # > 0 or " + open),
                        lines(size(Way.LOCAL_PROPERTIES), index -> property(index, "shut", open, "lift")));
    }

    private String line() {
        return "initial C0  configuration C0 { instance clock : Clock  %s  %s }  %s"
                .formatted(
                        repeat(
                                1 + size(Way.RECEIVERS),
                                "instance %1$s# : Valve  connect clock.tick -> %1$s#.go".formatted(valveName())),
                        repeat(size(Way.INSTANCES), "instance idle_%s# : Valve".formatted(valveName())),
                        lines(modes() - 1, index -> "configuration C%d extends C0 {}".formatted(index + 1)));
    }

    private String switches() {
        int modes = modes();
        return lines((modes == 1 ? 0 : modes) + size(Way.SWITCHES), index -> {
            int source = index % modes;
            int target = (source + 1 + index / modes) % modes;
            return "switch s%d : C%d -> C%d when clock.late %s"
                    .formatted(
                            index, source, target, Math.max(source, target) <= size(Way.KEPT_MODES) ? "keep all" : "");
        });
    }

    private String properties() {
        return lines(4 + size(Way.PROPERTIES), index -> property(index, "clock.a", "clock.late", valveName() + 0))
                + lines(
                        size(Way.FAILURES),
                        index -> " property bad%d : AF %s"
                                .formatted(index, deep("(clock.late and clock.never > " + index + ")")));
    }

    private String property(int index, String place, String goal, String step) {
        String premise = "(%1$s and %1$s < %2$d)".formatted(place, index + 2);
        return "property p%d : ".formatted(index)
                + switch (index % 4) {
                    case 0 -> "AG (%s implies AF %s)".formatted(premise, deep(goal));
                    case 1 -> premise + " leads to " + deep(goal);
                    case 2 -> "AG (%s implies EF %s)".formatted(premise, deep(goal));
                    default -> "live " + step;
                };
    }

    private String deep(String formula) {
        return lines(Math.min(70, size(Way.DEPTH)), level -> OPERATORS.get(level % OPERATORS.size())) + " " + formula;
    }

    private String valveName() {
        return "v".repeat(1 + Math.min(900, size(Way.NAMES)));
    }

    private int modes() {
        return 1 + size(Way.KEPT_MODES) + size(Way.SEPARATE_MODES);
    }

    private int size(Way way) {
        return way == first ? firstSize : way == second ? secondSize : 0;
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n"));
    }
}
