package org.reachline.proof;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.testing.Dice;

/**
 * Writes seeded lines with what {@link RandomStationLines} has seldom or never. Each line first draws how often it uses each feature, and
 * leaves many out. So a few features meet again and again in one small model (swarm testing).
 */
final class RandomTangledLines {
    private final Dice dice;
    private final Map<Feature, Double> rates = new EnumMap<>(Feature.class);
    private final StringBuilder text = new StringBuilder();
    private int names;

    private enum Feature {
        FORCED,
        TIMED_FORCED,
        GUARD,
        ANYTIME,
        NO_DELAY,
        /** A second transition with the same arcs in, between which a path may choose. */
        RIVAL,
        /** A second arc in, from a place that is filled elsewhere in the machine. */
        JOIN,
        SECOND_TOKEN,
        /** An output that passes on an input. */
        RELAY,
        NESTING,
        /** A mode has another module with the same names inside. */
        REPLACEMENT,
        ABSENCE,
        REWIRING,
        RESTART,
        URGENT,
        FAIRNESS,
        CONCURRENT,
        EARLIEST
    }

    /** The names inside a module. A basic one has no parts. */
    private record Shape(List<Shape> parts, List<String> places, List<String> transitions) {
        static Shape of(List<Shape> parts, String prefix) {
            List<String> places = new ArrayList<>();
            List<String> transitions = new ArrayList<>();
            for (int index = 0; index < parts.size(); index++) {
                String path = prefix + index + ".";
                parts.get(index).places.forEach(place -> places.add(path + place));
                parts.get(index).transitions.forEach(step -> transitions.add(path + step));
            }
            return new Shape(parts, places, transitions);
        }
    }

    private RandomTangledLines(long seed) {
        dice = new Dice(seed);
        for (Feature feature : Feature.values()) {
            rates.put(feature, dice.of(List.of(0.0, 0.0, 0.15, 0.4)));
        }
        rates.put(Feature.FORCED, dice.of(List.of(0.0, 0.2, 0.4, 0.6)));
    }

    static String text(long seed) {
        RandomTangledLines lines = new RandomTangledLines(seed);
        return Stream.generate(lines::line)
                .filter(RandomStationLines::isUsable)
                .findFirst()
                .orElseThrow();
    }

    private boolean has(Feature feature) {
        return dice.chance(rates.getOrDefault(feature, 0.0));
    }

    private String line() {
        text.setLength(0);
        List<Shape> stations = Stream.generate(() -> shape(dice.chance(0.6) ? 1 : 0))
                .limit(dice.between(2, 3))
                .toList();
        List<String> modules = stations.stream().map(this::module).toList();
        int modes = dice.between(1, 3);
        List<String> wires = wires(stations.size(), "s", false);
        Shape common = Shape.of(stations.subList(0, 2), "s");
        String claims = claims(common, 8);
        List<List<String>> used = new ArrayList<>();
        for (int mode = 0; mode < modes; mode++) {
            int count = mode > 0 && has(Feature.ABSENCE) ? 2 : stations.size();
            used.add(IntStream.range(0, count)
                    .mapToObj(index -> has(Feature.REPLACEMENT) ? module(stations.get(index)) : modules.get(index))
                    .toList());
            text.append("configuration C%d {\n".formatted(mode));
            for (int index = 0; index < count; index++) {
                text.append(" instance s%d : %s(%d)\n"
                        .formatted(index, used.get(mode).get(index), mode > 0 && dice.chance(0.3) ? 1 : 0));
            }
            (has(Feature.REWIRING) ? wires(stations.size(), "s", false) : wires)
                    .stream().filter(wire -> !wire.contains("s" + count + ".")).forEach(text::append);
            text.append(claims).append("}\n");
        }
        for (int index = dice.between(modes == 1 ? 0 : modes, 2 * modes); index > 0; index--) {
            int from = index % modes;
            int to = dice.chance(0.7) ? (from + 1) % modes : dice.between(0, modes - 1);
            addSwitch(from, to, Shape.of(stations.subList(0, used.get(from).size()), "s"), used);
        }
        String mode = "in C" + dice.between(0, modes - 1);
        text.append("initial C0\nproperty home : AG EF %s\nproperty comes : %s leads to %s\n"
                        .formatted(mode, dice.of(common.transitions), mode))
                .append(claims(common, 4).replaceAll(" invariant.*\n", ""));
        text.append(has(Feature.CONCURRENT) ? "firing concurrent\n" : "");
        text.append(has(Feature.EARLIEST) ? "timing earliest\n" : "");
        text.append(dice.chance(0.1) ? "allow deadlock %s\n".formatted(mode) : "");
        common.transitions.stream()
                .filter(_ -> has(Feature.FAIRNESS))
                .forEach(step -> text.append(dice.chance(0.7) ? "fair " : "rare ")
                        .append(step)
                        .append('\n'));
        return text.toString();
    }

    private void addSwitch(int from, int to, Shape source, List<List<String>> used) {
        String kept = IntStream.range(
                        0, Math.min(used.get(from).size(), used.get(to).size()))
                .filter(index -> used.get(from).get(index).equals(used.get(to).get(index)) && !has(Feature.RESTART))
                .mapToObj(index -> "s" + index)
                .collect(joining(", "));
        boolean urgent = has(Feature.URGENT);
        text.append("%sswitch w%d : C%d -> C%d%s%s\n"
                .formatted(
                        urgent ? "urgent " : "",
                        ++names,
                        from,
                        to,
                        urgent || dice.chance(0.8) ? " when " + state(source) : "",
                        kept.isEmpty() || has(Feature.RESTART)
                                ? ""
                                : " keep " + (dice.chance(0.2) ? "all" : kept)
                                        + (dice.chance(0.5) ? " restarting changed clocks" : "")));
    }

    private Shape shape(int depth) {
        if (depth > 0) {
            return Shape.of(List.of(shape(depth < 2 && has(Feature.NESTING) ? 2 : 0), shape(0)), "m");
        }
        int size = dice.between(2, 3);
        return new Shape(List.of(), numbered("p", size), numbered("t", size + dice.between(0, 2)));
    }

    private static List<String> numbered(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    /** Writes a further module with the names of a shape, and returns its own name. */
    private String module(Shape shape) {
        List<String> parts = shape.parts.stream().map(this::module).toList();
        String name = "M" + ++names;
        text.append("module %s(d) {\n".formatted(name))
                .append(" input condition c0, c1\n input %sevent e0\n input event e1\n"
                        .formatted(dice.chance(0.3) ? "required " : ""));
        if (parts.isEmpty()) {
            addNet(shape);
        } else {
            IntStream.range(0, parts.size())
                    .forEach(index -> text.append(" instance m%d : %s(d)\n".formatted(index, parts.get(index))));
            wires(parts.size(), "m", true).forEach(text::append);
        }
        for (int index = 0; index < 2; index++) {
            text.append(" output condition q%d = %s\n output event o%d = %s%s\n"
                    .formatted(
                            index,
                            parts.isEmpty() ? dice.of(shape.places) : port("m", "q"),
                            index,
                            sender(shape),
                            dice.chance(0.25) ? " or " + sender(shape) : ""));
        }
        text.append(claims(shape, parts.isEmpty() ? 1 : 2)).append("}\n");
        return name;
    }

    private String sender(Shape shape) {
        if (has(Feature.RELAY) && dice.chance(0.3)) {
            return "e" + dice.between(0, 1);
        }
        return shape.parts.isEmpty() ? dice.of(shape.transitions) : port("m", "o");
    }

    private String port(String instance, String kind) {
        return instance + dice.between(0, 1) + "." + kind + dice.between(0, 1);
    }

    private void addNet(Shape shape) {
        int size = shape.places.size();
        boolean joins = has(Feature.JOIN);
        text.append(" place p0 = %d, %s%s\n"
                .formatted(
                        has(Feature.SECOND_TOKEN) && dice.chance(0.5) ? 2 : 1,
                        String.join(", ", shape.places.subList(1, size)),
                        joins ? ", full, empty = 1" : ""));
        List<String> starts = new ArrayList<>();
        for (int index = 0; index < shape.transitions.size(); index++) {
            boolean rival = index >= size && has(Feature.RIVAL);
            boolean forced = has(Feature.FORCED);
            boolean timed = forced ? has(Feature.TIMED_FORCED) : !has(Feature.NO_DELAY) || index == size - 1;
            boolean joined = joins && (index == 0 || index == size - 1);
            String start = "%s %s%s"
                    .formatted(
                            "p" + (index < size ? index : dice.between(0, size - 1)),
                            timed ? window() : "",
                            joined ? (index == 0 ? " + empty" : " + full") + (dice.chance(0.7) ? window() : "") : "");
            starts.add(rival ? dice.of(starts).replaceAll(" \\+.*", "") : start);
            text.append(" %stransition t%d : %s -> p%d%s%s%s\n"
                    .formatted(
                            !forced && has(Feature.ANYTIME) ? "anytime " : "",
                            index,
                            starts.getLast(),
                            index < size ? (index + 1) % size : dice.between(0, size - 1),
                            joined ? index == 0 ? " + full" : " + empty" : "",
                            has(Feature.GUARD)
                                    ? " when " + dice.of(List.of("c0", "c1", "not c0", "c0 or not c1", "c0 and c1"))
                                    : "",
                            forced ? " on " + dice.of(List.of("e0", "e0", "e1", "e1", "e0 or e1", "e0 and e1")) : ""));
        }
    }

    private String window() {
        int earliest = has(Feature.NO_DELAY) ? 0 : dice.between(1, 4);
        String longer = dice.chance(0.3) ? " + d" : "";
        return "[%d%s, %s]"
                .formatted(earliest, longer, dice.chance(0.35) ? "inf" : earliest + dice.between(0, 2) + longer);
    }

    private List<String> wires(int count, String prefix, boolean hasOwnInputs) {
        List<String> wires = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            for (String input : List.of("c0", "c1", "e0", "e0", "e1", "e1")) {
                boolean isEvent = input.startsWith("e");
                String other = prefix + (index + dice.between(1, count - 1)) % count;
                String source =
                        hasOwnInputs && dice.chance(0.5) ? input : other + (isEvent ? ".o" : ".q") + dice.between(0, 1);
                if (!isEvent || dice.chance(0.55)) {
                    wires.add(" connect %s -> %s%d.%s\n".formatted(source, prefix, index, input));
                }
            }
        }
        return wires;
    }

    private String claims(Shape shape, int count) {
        return Stream.generate(() -> " invariant i%d : not (%s and %s)\n property r%d : %s\n"
                        .formatted(++names, dice.of(shape.places), state(shape), names, property(shape)))
                .limit(count)
                .collect(joining());
    }

    private String state(Shape shape) {
        String one = dice.of(shape.places);
        String other = dice.of(shape.places);
        return dice.of(List.of("%s", "%s", "%s", "(%s and %s)", "(%s or %s)", "(%s and not %s)", "(%s + %s >= 2)"))
                .formatted(one, other);
    }

    private String property(Shape shape) {
        String step = dice.of(shape.transitions);
        String response = dice.chance(0.5) ? dice.of(shape.transitions) : state(shape);
        String within = dice.chance(0.4) ? " within " + dice.between(3, 30) : "";
        return switch (dice.between(0, 9)) {
            case 0, 1 -> "live " + step;
            case 2 -> step + " leads to " + (dice.chance(0.3) ? step : response) + within;
            case 3 -> step + " leads to " + response + " after " + dice.between(0, 2) + within;
            case 4, 5 -> state(shape) + " leads to " + response + within;
            case 6 -> step + " leads to " + response + within + " unless " + state(shape);
            default ->
                dice.of(List.of(
                                "AG EF %s",
                                "AG AF %s",
                                "AG (%s implies EF %s)",
                                "AG (%s implies AF %s)",
                                "AG (%1$s implies E[%1$s U %2$s])",
                                "AG (%1$s implies A[%1$s U %2$s])",
                                "AG (%s implies not EF %s)",
                                "AF (%s and EF %s)",
                                "EF AG %s",
                                "EF (%s and AF %s)",
                                "not EG %s",
                                "AG (deadlock implies %s)"))
                        .formatted(state(shape), state(shape));
        };
    }
}
