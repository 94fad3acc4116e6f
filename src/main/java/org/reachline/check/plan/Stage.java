package org.reachline.check.plan;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.model.task.TimeScale;

/**
 * Configurations of a task that switches lead between in both directions. Their states and counts depend only on them and
 * on what lies upstream.
 *
 * @param key the canonical form of just that, and the task's unit of time
 * @param numbering the task's indexes of that form's parts, but for the switches
 */
record Stage(List<Integer> configurations, byte[] key, CanonicalNumbering numbering) {
    /** Each key holds all that is upstream, so a long chain has keys only for its first stages. */
    private static final int MOST_CONFIGURATIONS_IN_KEYS = 128;

    /** Returns the stages of a task, upstream ones first. */
    static List<Stage> of(Task task) {
        Model model = task.model();
        if (model.configurations().size() > MOST_CONFIGURATIONS_IN_KEYS) {
            return List.of();
        }
        MutableGraph<Integer> backwards =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        model.switches().stream()
                .filter(change -> change.target() != Switch.OUTSIDE)
                .forEach(change -> backwards.putEdge(change.target(), change.source()));
        Map<Set<Integer>, List<Integer>> byUpstream = new HashMap<>();
        for (int index = 0; index < model.configurations().size(); index++) {
            backwards.addNode(index);
            byUpstream
                    .computeIfAbsent(Graphs.reachableNodes(backwards, index), _ -> new ArrayList<>())
                    .add(index);
        }
        List<Stage> stages = new ArrayList<>();
        int left = MOST_CONFIGURATIONS_IN_KEYS;
        for (Map.Entry<Set<Integer>, List<Integer>> stage : byUpstream.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> entry.getKey().size()))
                .toList()) {
            left -= stage.getKey().size();
            if (left >= 0 && task.entries().stream().anyMatch(stage.getKey()::contains)) {
                stages.add(of(task, stage.getValue(), List.copyOf(stage.getKey())));
            }
        }
        return stages;
    }

    private static Stage of(Task task, List<Integer> own, List<Integer> upstream) {
        Model model = task.model();
        List<Switch> switches = model.switches().stream()
                .filter(change -> upstream.contains(change.source()) && TaskDynamics.includes(change))
                .map(change -> within(upstream, change))
                .toList();
        Model cut = new Model(
                upstream.stream()
                        .map(model.configurations()::get)
                        .map(TaskDynamics::withoutInvariants)
                        .toList(),
                switches,
                model.rules(),
                0);
        CanonicalTask canonical = CanonicalTask.of(new Task(
                cut,
                task.entries().stream()
                        .filter(upstream::contains)
                        .map(upstream::indexOf)
                        .toList()));
        CanonicalNumbering numbering = canonical.numbering();
        return new Stage(
                own,
                Bytes.concat(Longs.toByteArray(TimeScale.of(model).unit()), canonical.bytes()),
                new CanonicalNumbering(
                        Arrays.stream(numbering.configurations())
                                .map(upstream::get)
                                .toArray(),
                        numbering.places(),
                        numbering.transitions(),
                        new int[0]));
    }

    /**
     * The edges of a switch that leads downstream depend on what it keeps, and not on its target. It is written as a loop
     * to a dead end, which no other switch is.
     */
    private static Switch within(List<Integer> upstream, Switch change) {
        int source = upstream.indexOf(change.source());
        if (change.target() == Switch.OUTSIDE) {
            return change.leadingOutside(source, false);
        }
        if (upstream.contains(change.target())) {
            return change.between(source, upstream.indexOf(change.target()));
        }
        List<Switch.KeptPlace> kept = change.kept().stream()
                .map(place -> new Switch.KeptPlace(place.source(), place.source(), place.keepsClock()))
                .toList();
        return new Switch(
                change.name(), source, source, change.guard(), kept, false, change.urgent(), true, change.location());
    }
}
