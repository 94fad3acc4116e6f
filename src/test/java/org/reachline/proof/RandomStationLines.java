package org.reachline.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.Task;
import org.reachline.testing.Dice;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/**
 * Writes seeded lines of a few stations, most of them composite, whose machines cycle and wait for each other. Between them they have events
 * that cross stations and come back, counters, faults, operators, switches of each kind, and every kind of property.
 */
public final class RandomStationLines {
    private static final int LEAST_STATES = 12;
    private static final int MOST_STATES = 2_500;
    private static final String PORTS = "input condition c0, c1\n input %sevent e0\n input event e1\n";

    private final Dice dice;
    private final StringBuilder text = new StringBuilder();
    private int names;

    /** A module, with the paths of its places and transitions. */
    private record Module(String name, List<String> places, List<String> transitions) {
        Module as(String instance) {
            return new Module(
                    name,
                    places.stream().map(place -> instance + "." + place).toList(),
                    transitions.stream().map(step -> instance + "." + step).toList());
        }
    }

    private RandomStationLines(long seed) {
        dice = new Dice(seed);
    }

    public static String text(long seed) {
        RandomStationLines lines = new RandomStationLines(seed);
        while (true) {
            Optional<String> usable = Optional.of(lines.line()).filter(RandomStationLines::isUsable);
            if (usable.isPresent()) {
                return usable.get();
            }
        }
    }

    static String firstUsable(long seed, int mostStates, Function<Dice, String> lines) {
        Dice dice = new Dice(seed);
        return Stream.generate(() -> lines.apply(dice))
                .filter(text -> isUsable(text, mostStates))
                .findFirst()
                .orElseThrow();
    }

    static boolean isUsable(String text) {
        return isUsable(text, MOST_STATES);
    }

    static boolean isUsable(String text, int mostStates) {
        try {
            return PlainExplorer.tryExplore(Task.of(ModelReader.read(Models.sources(text))), mostStates)
                    .filter(outcome -> outcome.shares().stream()
                                    .mapToLong(share -> share.states().longValue())
                                    .sum()
                            >= LEAST_STATES)
                    .isPresent();
        } catch (ModelException eventsDriveThemselves) {
            return false;
        }
    }

    private String line() {
        text.setLength(0);
        List<Module> stations = IntStream.range(0, dice.between(2, 4))
                .mapToObj(_ -> dice.chance(0.6) ? composite() : machine())
                .toList();
        int modes = dice.between(1, 3);
        List<List<Integer>> present = new ArrayList<>();
        List<String> wires = wires(stations.size(), "s", false);
        String shared = claims(partsOf(stations, List.of(0, 1), "s"));
        for (int mode = 0; mode < modes; mode++) {
            int absent = mode > 0 && stations.size() > 2 && dice.chance(0.4) ? stations.size() - 1 : -1;
            present.add(IntStream.range(0, stations.size())
                    .filter(index -> index != absent)
                    .boxed()
                    .toList());
            text.append("configuration C%d {\n".formatted(mode));
            for (int index : present.get(mode)) {
                text.append(" instance s%d : %s(%d)\n"
                        .formatted(index, stations.get(index).name, mode > 0 && dice.chance(0.3) ? 1 : 0));
            }
            wires.stream()
                    .filter(wire -> !wire.contains("s" + absent + ".") && !dice.chance(0.04))
                    .forEach(text::append);
            text.append(shared).append("}\n");
        }
        for (int index = modes == 1 ? dice.between(0, 1) : dice.between(modes, 2 * modes); index > 0; index--) {
            addSwitch(
                    index % modes,
                    dice.chance(0.7) ? (index + 1) % modes : dice.between(0, modes - 1),
                    stations,
                    present);
        }
        Module common = partsOf(stations, List.of(0, 1), "s");
        text.append("initial C0\nproperty home : AG EF in C0\n");
        text.append(property(common)).append(property(common));
        text.append(dice.chance(0.3) ? "allow deadlock in C%d\n".formatted(modes - 1) : "");
        text.append(dice.chance(0.12) ? "firing concurrent\n" : "");
        text.append(dice.chance(0.12) ? "timing earliest\n" : "");
        for (int count = dice.chance(0.3) ? dice.between(1, 3) : 0; count > 0; count--) {
            text.append("%s %s\n".formatted(dice.of(List.of("fair", "rare")), dice.of(common.transitions)));
        }
        return text.toString();
    }

    private void addSwitch(int from, int to, List<Module> stations, List<List<Integer>> present) {
        Module source = partsOf(stations, present.get(from), "s");
        List<String> kept = present.get(from).stream()
                .filter(index -> present.get(to).contains(index) && dice.chance(0.85))
                .map(index -> "s" + index)
                .toList();
        text.append("%sswitch w%d : C%d -> C%d when %s%s\n"
                .formatted(
                        dice.chance(0.12) ? "urgent " : "",
                        names++,
                        from,
                        to,
                        dice.chance(0.5) ? dice.of(source.places) : state(source),
                        kept.isEmpty() || dice.chance(0.3) ? "" : " keep " + String.join(", ", kept)));
    }

    private static Module partsOf(List<Module> modules, List<Integer> indexes, String prefix) {
        List<Module> parts = indexes.stream()
                .map(index -> modules.get(index).as(prefix + index))
                .toList();
        return new Module(
                "",
                parts.stream().flatMap(part -> part.places.stream()).toList(),
                parts.stream().flatMap(part -> part.transitions.stream()).toList());
    }

    private List<String> wires(int count, String prefix, boolean hasOwnInputs) {
        List<String> wires = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            for (String input : List.of("c0", "c1", "e0", "e0", "e1")) {
                String other = prefix + (index + dice.between(1, count - 1)) % count;
                String source = hasOwnInputs && dice.chance(0.4)
                        ? input
                        : other + (input.startsWith("c") ? ".q" : ".o") + dice.between(0, 1);
                if (input.startsWith("c") || dice.chance(0.75)) {
                    wires.add(" connect %s -> %s%d.%s\n".formatted(source, prefix, index, input));
                }
            }
        }
        return wires;
    }

    private Module composite() {
        List<Module> children = IntStream.range(0, dice.chance(0.8) ? 2 : 3)
                .mapToObj(_ -> machine())
                .toList();
        Module whole =
                partsOf(children, IntStream.range(0, children.size()).boxed().toList(), "m");
        String name = "S" + names++;
        text.append("module %s(d) {\n ".formatted(name)).append(PORTS.formatted(dice.chance(0.1) ? "required " : ""));
        text.append(lines(
                children.size(), index -> " instance m%d : %s(d)".formatted(index, children.get(index).name)));
        wires(children.size(), "m", true).forEach(text::append);
        for (String output : List.of("condition q", "event o")) {
            text.append(lines(
                    2,
                    index -> " output %s%d = m%d.%s%d"
                            .formatted(
                                    output,
                                    index,
                                    dice.between(0, children.size() - 1),
                                    output.substring(output.length() - 1),
                                    dice.between(0, 1))));
        }
        text.append(claims(whole)).append("}\n");
        return new Module(name, whole.places, whole.transitions);
    }

    private Module machine() {
        int size = dice.between(2, 4);
        boolean counts = dice.chance(0.12);
        List<String> places = new ArrayList<>(
                IntStream.range(0, size).mapToObj(index -> "p" + index).toList());
        List<String> steps = IntStream.range(0, size + dice.between(0, 2))
                .mapToObj(index -> "t" + index)
                .toList();
        Module module = new Module("M" + names++, places, steps);
        text.append("module %s(d) {\n ".formatted(module.name))
                .append(PORTS.formatted(dice.chance(0.3) ? "required " : ""));
        text.append(" place p0 = 1, %s%s\n".formatted(String.join(", ", places.subList(1, size)), counts ? ", n" : ""));
        String lastWindow = "";
        for (int index = 0; index < steps.size(); index++) {
            int from = index < size ? index : dice.chance(0.5) ? size - 1 : dice.between(0, size - 1);
            int to = index < size ? (index + 1) % size : dice.between(0, size - 1);
            int kind = dice.between(index == 0 ? 4 : 0, 11);
            String window = kind >= 6 || dice.chance(0.15) ? window() : "";
            window = index == size && dice.chance(0.5) ? lastWindow : window;
            lastWindow = window;
            boolean guarded = kind == 2 || kind == 3 || dice.chance(0.15);
            boolean fills = counts && index == 0;
            text.append(" %stransition t%d : p%d%s%s -> p%d%s%s%s\n"
                    .formatted(
                            kind == 4 && (index >= size || dice.chance(0.5)) ? "anytime " : "",
                            index,
                            from,
                            window,
                            counts && index == size ? " + 2 * n" + (dice.chance(0.5) ? window() : "") : "",
                            to,
                            fills ? " + n" : "",
                            fills ? " when n < 3" : guarded ? " when " + guard(places) : "",
                            kind < 2 ? " on " + dice.of(List.of("e0", "e0", "e1", "e0 or e1", "e0 and e1")) : ""));
        }
        text.append(lines(2, index -> " output condition q%d = %s".formatted(index, state(module, "or"))));
        text.append(lines(2, index -> " output event o%d = %s".formatted(index, dice.of(steps))));
        if (counts) {
            places.add("n");
        }
        text.append(dice.chance(0.4) ? property(module) : "").append("}\n");
        return module;
    }

    private String window() {
        int earliest = dice.chance(0.15) ? 0 : dice.between(1, 4);
        return "[%d%s, %s]"
                .formatted(
                        earliest,
                        earliest > 0 && dice.chance(0.2) ? " - d" : "",
                        dice.chance(0.4) ? "inf" : earliest + dice.between(0, 2) + " + d");
    }

    private String guard(List<String> places) {
        return dice.of(
                List.of("c0", "c0", "c1", "not c0", "not c1", "c0 or c1", "c0 and not c1", "c1 or " + dice.of(places)));
    }

    private String claims(Module module) {
        return lines(3, _ -> " invariant i%d : not (%s)".formatted(names++, state(module, "and")))
                + property(module)
                + property(module)
                + property(module);
    }

    private String state(Module module) {
        return state(module, dice.of(List.of("and", "or")));
    }

    private String state(Module module, String word) {
        return dice.chance(0.3) && word.equals("or")
                ? dice.of(module.places)
                : "%s %s %s%s"
                        .formatted(
                                dice.of(module.places), word, dice.chance(0.2) ? "not " : "", dice.of(module.places));
    }

    private String property(Module module) {
        String step = dice.of(module.transitions);
        String response = dice.chance(0.5) ? dice.of(module.transitions) : state(module, "or");
        String within = dice.chance(0.6) ? " within " + dice.between(3, 30) : "";
        String claim = switch (dice.between(0, 9)) {
            case 0, 1, 2 -> "live " + step;
            case 3 -> step + " leads to " + (dice.chance(0.3) ? step : response) + within;
            case 4 -> step + " leads to " + response + " after " + dice.between(0, 3) + within;
            case 5, 6 ->
                (dice.chance(0.8) ? state(module) : step) + " leads to " + response + within
                        + (dice.chance(0.3) ? " unless " + state(module) : "");
            case 7 -> "AG (%s implies EF (%s))".formatted(dice.of(module.places), state(module));
            case 8 -> "AG (%s implies AF (%s))".formatted(dice.of(module.places), state(module, "or"));
            default ->
                dice.of(List.of(
                                "EF (%s)",
                                "AF (%s)",
                                "AG EF AG (%s)",
                                "E[not (%s) U %s]",
                                "A[not (%s) U %s]",
                                "AG (%s implies AG not (%s))",
                                "AG (%s implies not deadlock)"))
                        .formatted(state(module), state(module));
        };
        return " property r%d : %s\n".formatted(names++, claim);
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
    }
}
