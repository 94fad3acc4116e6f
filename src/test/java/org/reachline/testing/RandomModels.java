package org.reachline.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.task.Task;

/** Seeded, small, bounded models that between them use every feature of the language. */
public final class RandomModels {
    /** No model from here has more states. */
    public static final int STATE_LIMIT = 3_000;

    private final Dice dice;
    private final List<Section> sections = new ArrayList<>();
    /** For each instance of the first configuration, the path to a basic module inside it. */
    private final List<String> leaves = new ArrayList<>();

    private final List<String> connections = new ArrayList<>();

    private RandomModels(Dice dice) {
        this.dice = dice;
    }

    public static Model model(long seed) {
        return draft(seed).model();
    }

    /** Returns a model's text, to read, write to disk or edit. */
    public static Draft draft(long seed) {
        return draft(seed, true);
    }

    private static Draft draft(long seed, boolean mayBeTimed) {
        Dice dice = new Dice(seed);
        int leastStates = dice.chance(0.8) ? 20 : 1;
        return Stream.generate(() -> new RandomModels(dice).write(mayBeTimed))
                .filter(draft -> draft.hasStatesBetween(leastStates, STATE_LIMIT))
                .findFirst()
                .orElseThrow();
    }

    /** Returns a task that may have several entries, and switches that lead outside. */
    public static Task task(long seed) {
        return task(model(seed), seed);
    }

    /** Likewise, with no clocks. */
    public static Task untimedTask(long seed) {
        return task(draft(seed, false).model(), seed);
    }

    private static Task task(Model model, long seed) {
        Task wide = cut(model, new Dice(~seed));
        return PlainExplorer.tryExplore(wide, STATE_LIMIT).isPresent() ? wide : Task.of(wide.model());
    }

    /** Makes some switches that keep nothing lead outside, and some more configurations entries. */
    static Task cut(Model model, Dice dice) {
        List<Switch> switches = model.switches().stream()
                .map(change -> change.kept().isEmpty() && dice.chance(0.5)
                        ? change.leadingOutside(change.source(), change.name().hashCode() % 2 == 0)
                        : change)
                .toList();
        Model part = new Model(model.configurations(), switches, model.rules(), model.initial());
        return new Task(
                part,
                IntStream.range(0, model.configurations().size())
                        .filter(index -> index == model.initial() || dice.chance(0.4))
                        .boxed()
                        .toList());
    }

    private Draft write(boolean mayBeTimed) {
        RandomModules modules = new RandomModules(dice, dice.chance(0.7) && mayBeTimed);
        for (int index = 0; index < 4; index++) {
            sections.add(modules.basic("M" + index));
        }
        sections.addAll(List.of(modules.pair("Pair", "M0", "M3"), modules.stock(), modules.surge()));
        sections.add(new Section("configuration A", firstConfiguration()));
        if (dice.chance(0.75)) {
            addModes();
        }
        if (dice.chance(0.3)) {
            sections.add(new Section("firing " + dice.of("concurrent", "concurrent", "concurrent", "single")));
        }
        if (dice.chance(0.3)) {
            sections.add(new Section("timing " + dice.of("earliest", "earliest", "earliest", "windows")));
        }
        return new Draft(sections, dice.between(1, 3));
    }

    private List<String> firstConfiguration() {
        List<String> members = new ArrayList<>();
        int count = dice.between(2, 4);
        for (int index = 0; index < count; index++) {
            boolean pair = index == 0 && dice.chance(0.4);
            members.add("instance i" + index + " : " + (pair ? "Pair" + arguments() : basicModule()));
            leaves.add("i" + index + (pair ? dice.of(".x", ".y") : ""));
            for (int other = 0; other < count; other++) {
                if (other != index && dice.chance(0.5)) {
                    connections.add("i" + other + ".o -> i" + index + (other < index ? ".e0" : ".e1"));
                }
            }
            if (dice.chance(0.7)) {
                connections.add("i" + dice.between(0, count - 1) + ".q -> i" + index + ".c");
            }
        }
        connections.forEach(connection -> members.add("connect " + connection));
        if (dice.chance(0.25)) {
            members.addAll(List.of(
                    "instance stock : Stock(" + dice.of("2", "3", "5", "40", "260") + ")",
                    "connect i0.o -> stock.add",
                    "connect i1.o -> stock.use",
                    "connect stock.full -> stock.stop"));
        }
        if (dice.chance(0.2)) {
            members.addAll(List.of(
                    "instance surge : Surge", "connect i1.o -> surge.tick", "invariant calm : surge.heap < 256"));
        }
        members.add("invariant safe : " + formula(leaves, 2));
        return members;
    }

    /** Adds configurations and switches. All keep the instance i0, and all but C keep every instance's name. */
    private void addModes() {
        sections.add(new Section("initial " + dice.of("A", "A", "A", "B")));
        sections.add(new Section("configuration B extends A", List.of("instance i1 : " + basicModule())));
        sections.add(
                new Section("configuration C extends " + dice.of("A", "B"), List.of("remove i" + (leaves.size() - 1))));
        List<String> members = new ArrayList<>(List.of("invariant safe : " + formula(leaves, 1)));
        dice.shuffled(connections).stream().limit(2).forEach(connection -> members.add("disconnect " + connection));
        sections.add(new Section("configuration D extends A", members));
        List<String> names = List.of("A", "B", "C", "D");
        List<String> ring = dice.shuffled(names.subList(1, 4)).subList(0, dice.between(1, 3));
        String source = "A";
        for (String target : ring) {
            addSwitch(source, target);
            source = target;
        }
        addSwitch(source, "A");
        for (int extra = dice.between(0, 2); extra > 0; extra--) {
            addSwitch(dice.of(names), dice.of(names));
        }
    }

    private void addSwitch(String source, String target) {
        List<String> visible = source.equals("C") ? leaves.subList(0, leaves.size() - 1) : leaves;
        sections.add(new Section("switch s" + sections.size() + " : " + source + " -> " + target
                + (dice.chance(0.9) ? " when " + formula(visible, 1) : "") + dice.of("", "", " keep all", " keep i0")));
    }

    private String formula(List<String> instances, int depth) {
        Supplier<String> place = () -> dice.of(instances) + dice.of(".p0", ".p1");
        return switch (dice.between(0, depth == 0 ? 2 : 5)) {
            case 0, 1 -> place.get();
            case 2 ->
                place.get() + " + " + place.get() + dice.of(" < ", " <= ", " == ", " != ", " >= ", " > ")
                        + dice.of("1", "2", place.get());
            case 3 -> "not (" + formula(instances, depth - 1) + ")";
            default -> formula(instances, depth - 1) + dice.of(" and ", " or ") + formula(instances, depth - 1);
        };
    }

    private String basicModule() {
        return "M" + dice.between(0, 3) + arguments();
    }

    private String arguments() {
        return "(" + dice.between(0, 4) + ", " + dice.of("1", "1", "2") + ")";
    }
}
