package org.reachline.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.testing.DenseModule.Driver;
import org.reachline.testing.DenseModule.Mix;
import org.reachline.testing.DenseModule.Wire;

/**
 * Seeded, tiny, bounded models that are wired far more densely than a plant: events pass back and forth between
 * instances in any order, many triggers are conjunctions, and any transition may have no arcs or two timed ones. They
 * use both firing rules, both timing rules, a composite, and switches that keep all, some or nothing.
 */
public final class DenseModels {
    /** No model from here has more states. */
    public static final int STATE_LIMIT = 300;

    /** A task, with the interpreter's answer and the text of the model that it was cut from. */
    public record Sample(String text, Task task, Outcome expected) {}

    private final Dice dice;

    /** Whether the model may have anytime transitions, urgent switches and a keep across arguments. */
    private final boolean wholeLanguage;

    /** How likely a guard or an output is to have "or", "not" and parentheses. Formulas then have outputs and "implies". */
    private final double joined;

    private final List<Integer> placeCounts;

    /** Whether the first two modules lie inside the composite instance {@code pair}. */
    private final boolean paired;

    private final List<Section> sections = new ArrayList<>();
    private final List<String> pairMembers = new ArrayList<>();
    private final List<String> connections = new ArrayList<>();

    private DenseModels(Dice dice, boolean wholeLanguage, double joined) {
        this.joined = joined;
        this.wholeLanguage = wholeLanguage;
        this.dice = dice;
        placeCounts = Stream.generate(() -> dice.between(1, 4))
                .limit(dice.between(2, 5))
                .toList();
        paired = placeCounts.size() > 2 && dice.chance(0.25);
    }

    /** Returns a task that seeks standstills, and may have several entries and switches that lead outside. */
    public static Sample sample(long seed) {
        return sample(seed, false, 0);
    }

    /** Likewise, with anytime transitions, urgent switches and a keep across arguments. */
    public static Sample sampleOfWholeLanguage(long seed) {
        return sample(seed, true, 0);
    }

    /** Likewise, with "or", "not" and parentheses in guards and outputs. Every other one has the whole language. */
    public static Sample sampleWithChoices(long seed) {
        return sample(seed, seed % 2 == 1, 0.5);
    }

    private static Sample sample(long seed, boolean wholeLanguage, double joined) {
        Dice dice = new Dice(seed);
        int leastStates = dice.of(List.of(1, 3, 8, 8));
        while (true) {
            String text = new DenseModels(dice, wholeLanguage, joined).write();
            Task cut = RandomModels.cut(Models.parse(text), dice);
            Task task = new Task(cut.model(), cut.entries(), true);
            Optional<Outcome> expected = PlainExplorer.tryExplore(task, STATE_LIMIT)
                    .filter(outcome -> outcome.work().exploredStates() >= leastStates);
            if (expected.isPresent()) {
                return new Sample(text, task, expected.orElseThrow());
            }
        }
    }

    private String write() {
        addModules();
        List<String> members = new ArrayList<>();
        for (int module = 0; module < placeCounts.size(); module++) {
            (inPair(module) ? pairMembers : members).add(instance(module));
        }
        if (paired) {
            sections.add(
                    new Section("module Pair", pairMembers.stream().distinct().toList()));
            members.add("instance pair : Pair");
        }
        connections.forEach(connection -> members.add("connect " + connection));
        members.add("invariant safe : " + formula());
        sections.add(new Section("configuration A", dice.shuffled(members)));
        if (dice.chance(wholeLanguage ? 0.7 : 0.4)) {
            addSecondConfiguration();
        }
        sections.add(new Section("firing " + dice.of("single", "single", "concurrent")));
        sections.add(new Section("timing " + dice.of("windows", "windows", "earliest")));
        return sections.stream().map(Section::text).collect(Collectors.joining());
    }

    private void addModules() {
        List<Driver> all = new ArrayList<>();
        for (int module = 0; module < placeCounts.size(); module++) {
            for (int transition = dice.between(0, 4); transition >= 0; transition--) {
                all.add(new Driver(module, transition));
            }
        }
        List<Driver> drivers = dice.shuffled(all);
        Mix mix = new Mix(
                dice.of(List.of(0.3, 0.5, 0.7)),
                dice.of(List.of(0.0, 0.3, 0.6, 0.9)),
                dice.of(joined > 0 ? List.of(0.4, 0.8) : List.of(0.0, 0.2, 0.5)),
                dice.of(List.of(0.3, 0.6, 0.9)),
                wholeLanguage ? dice.of(List.of(0.0, 0.0, 0.3, 0.7)) : 0,
                joined);
        for (int index = 0; index < placeCounts.size(); index++) {
            DenseModule module = new DenseModule(dice, mix, index, placeCounts, drivers);
            sections.add(module.section());
            module.wires().stream().distinct().forEach(this::connect);
        }
    }

    private void connect(Wire wire) {
        String kind = wire.event() ? "event " : "condition ";
        String source = "i" + wire.source() + "." + wire.output();
        String target = "i" + wire.target() + "." + wire.input();
        if (inPair(wire.source()) && inPair(wire.target())) {
            pairMembers.add("connect " + source + " -> " + target);
            return;
        }
        if (inPair(wire.source())) {
            String port = source.replace('.', '_');
            pairMembers.add("output " + kind + port + " = " + source);
            source = "pair." + port;
        } else if (inPair(wire.target())) {
            String port = target.replace('.', '_');
            pairMembers.addAll(List.of("input " + kind + port, "connect " + port + " -> " + target));
            target = "pair." + port;
        }
        connections.add(source + " -> " + target);
    }

    /** The last instance may get another duration, so that naming it keeps it across arguments. */
    private void addSecondConfiguration() {
        List<String> members = new ArrayList<>(List.of(instance(placeCounts.size() - 1)));
        dice.shuffled(connections).stream()
                .limit(dice.between(0, 2))
                .forEach(connection -> members.add("disconnect " + connection));
        sections.add(new Section("configuration B extends A", members));
        sections.add(new Section("initial A"));
        List<String> keepable = IntStream.range(0, placeCounts.size() - (wholeLanguage ? 0 : 1))
                .mapToObj(module -> inPair(module) ? "pair" : "i" + module)
                .distinct()
                .toList();
        for (int number = dice.between(0, 2); number >= 0; number--) {
            String some = String.join(", ", dice.shuffled(keepable).subList(0, dice.between(1, keepable.size())));
            sections.add(new Section((wholeLanguage && dice.chance(0.3) ? "urgent " : "") + "switch s" + number + " : "
                    + (number == 0 ? "A -> B" : dice.of("B -> A", "B -> A", "A -> A", "B -> B"))
                    + (dice.chance(0.8) ? " when " + formula() : "")
                    + dice.of("", " keep all", " keep " + some, " keep " + some)));
        }
    }

    private boolean inPair(int module) {
        return paired && module < 2;
    }

    private String instance(int module) {
        return "instance i" + module + " : M" + module + "(" + dice.between(0, 3) + ")";
    }

    private String formula() {
        if (joined > 0 && dice.chance(joined)) {
            return place().replaceFirst("\\.p(\\d)$", ".q$1") + " implies " + formula();
        }
        return dice.of(
                place(),
                "not " + place(),
                place() + " or not " + place(),
                place() + " and " + place(),
                place() + " + " + place() + dice.of(" <= 1", " != 2", " > " + place()));
    }

    private String place() {
        int module = dice.between(0, placeCounts.size() - 1);
        return (inPair(module) ? "pair.i" : "i") + module + ".p" + dice.between(0, placeCounts.get(module) - 1);
    }
}
