package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.task.Task;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.LoneStates;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartMarkings;
import org.reachline.states.part.PartStore;

/**
 * A task as a <i>core</i> and a <i>fringe</i>, whose states need no search. So the core's kept graph serves the whole task. Immutable.
 *
 * <p>A configuration of the fringe has one token, which steps can only take away, and its switches keep nothing. It is never left, or
 * else it is the only entry, has no step and is never entered again. The root and the sinks of a question are such.
 */
final class FringedTask {
    /** One thread reads them, so a larger graph is searched again sooner than it could show that a switch never opens. */
    private static final int MOST_PARTS_READ = 16;

    private final Task task;
    private final Model model;

    /** The task's index of each configuration of the core, and the reverse. */
    private final List<Integer> core = new ArrayList<>();

    private final Map<Integer, Integer> positions = new HashMap<>();

    FringedTask(Task task) {
        this.task = task;
        model = task.model();
        Set<Integer> left = model.switches().stream().map(Switch::source).collect(Collectors.toSet());
        Set<Integer> entered = model.switches().stream().map(Switch::target).collect(Collectors.toSet());
        Set<Integer> keeping = model.switches().stream()
                .filter(change -> !change.kept().isEmpty())
                .flatMap(change -> Stream.of(change.source(), change.target()))
                .collect(Collectors.toSet());
        for (int index = 0; index < model.configurations().size(); index++) {
            Configuration net = model.configurations().get(index);
            boolean root =
                    task.entries().equals(List.of(index)) && net.transitions().isEmpty() && !entered.contains(index);
            if (!onlyLosesOneToken(net) || keeping.contains(index) || (left.contains(index) && !root)) {
                positions.put(index, core.size());
                core.add(index);
            }
        }
    }

    private static boolean onlyLosesOneToken(Configuration net) {
        return net.places().size() == 1
                && net.places().getFirst().tokens() == 1
                && net.transitions().stream()
                        .allMatch(step -> step.puts().isEmpty() && !step.takes().isEmpty());
    }

    /** Returns the core as a task of its own, if it is entered and there is a fringe. */
    Optional<Task> core() {
        List<Integer> entries = starts().filter(positions::containsKey)
                .map(this::position)
                .distinct()
                .toList();
        if (entries.isEmpty() || core.size() == model.configurations().size()) {
            return Optional.empty();
        }
        List<Switch> switches = model.switches().stream()
                .filter(change -> positions.containsKey(change.source()))
                .map(change -> change.between(position(change.source()), position(change.target())))
                .toList();
        List<Configuration> nets =
                core.stream().map(model.configurations()::get).toList();
        return Optional.of(new Task(new Model(nets, switches, model.rules(), entries.getFirst()), entries));
    }

    private int position(int configuration) {
        return positions.getOrDefault(configuration, Switch.OUTSIDE);
    }

    /** Returns the configurations whose declared markings are reached before any other state of the core. */
    private Stream<Integer> starts() {
        return Stream.concat(
                task.entries().stream(),
                model.switches().stream()
                        .filter(change -> isFringe(change.source())
                                && change.guard()
                                        .holds(State.declared(model, change.source())
                                                .marking()))
                        .map(Switch::target));
    }

    private boolean isFringe(int configuration) {
        return configuration != Switch.OUTSIDE && !positions.containsKey(configuration);
    }

    /** Adds the reachable states of the fringe to the core's graph, unless the store refuses them or it cannot tell which they are. */
    Optional<GraphManifest> graph(GraphManifest ofCore, PartStore store) {
        GraphManifest known = ofCore.renumbered(core::get, own -> placesOf(core.get(own)));
        Set<Integer> reached = starts().filter(this::isFringe).collect(Collectors.toCollection(TreeSet::new));
        for (GraphManifest.Section section : known.sections()) {
            if (!addTargets(section, store, reached)) {
                return Optional.empty();
            }
        }
        Interpreter interpreter = new Interpreter(model);
        List<GraphManifest.Section> sections = new ArrayList<>(known.sections());
        Map<String, PackedPart> byDigest = new HashMap<>();
        for (int configuration : reached) {
            List<PackedPart> parts = partsOf(configuration, interpreter);
            parts.forEach(part -> byDigest.put(part.name().digest(), part));
            sections.add(new GraphManifest.Section(
                    configuration,
                    placesOf(configuration),
                    parts.stream().map(PackedPart::name).toList()));
        }
        sections.sort(Comparator.comparingInt(GraphManifest.Section::configuration));
        return byDigest.values().stream().allMatch(store::put)
                ? Optional.of(new GraphManifest(sections, known.owners()))
                : Optional.empty();
    }

    /** Adds where in the fringe a section's open switches lead. Returns false if too many parts would have to be read. */
    private boolean addTargets(GraphManifest.Section section, PartStore store, Set<Integer> reached) {
        List<Switch> closed = model.switches().stream()
                .filter(change -> change.source() == section.configuration() && isFringe(change.target()))
                .collect(Collectors.toCollection(ArrayList::new));
        int[] read = new int[section.places().length];
        int[] marking = new int[read.length];
        for (int part = 0; part < section.parts().size() && !closed.isEmpty(); part++) {
            if (part == MOST_PARTS_READ) {
                return false;
            }
            PartMarkings markings = store.load(section.parts().get(part)).markings();
            for (int row = 0; row < markings.size() && !closed.isEmpty(); row++) {
                markings.unpackNext(row, read);
                for (int place = 0; place < read.length; place++) {
                    marking[section.places()[place]] = read[place];
                }
                closed.stream()
                        .filter(change -> change.guard().holds(marking))
                        .forEach(change -> reached.add(change.target()));
                closed.removeIf(change -> reached.contains(change.target()));
            }
        }
        return true;
    }

    /** Any step leads to the empty marking, so one edge tells all. */
    private List<PackedPart> partsOf(int configuration, Interpreter interpreter) {
        State declared = State.declared(model, configuration);
        long[] stops = model.configurations().get(configuration).clockStops();
        return Stream.concat(
                        Stream.of(declared),
                        interpreter.firstEdges(declared, 1).stream().map(Edge::target))
                .filter(state -> state.configuration() == configuration)
                .map(state -> LoneStates.partOf(state.marking(), stops))
                .toList();
    }

    private int[] placesOf(int configuration) {
        return IntStream.range(
                        0, model.configurations().get(configuration).places().size())
                .toArray();
    }
}
