package org.reachline.explore.coordinator;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;

/**
 * Names the timers and buffers that take the most values, for the message that a task is too large. Each of them may
 * multiply the number of states by its own. They are found by a short random walk, so some may be missed.
 */
final class WidestRanges {
    private static final int STEPS = 5_000;
    private static final long WORK = 20_000_000;
    private static final int EDGES_PER_STEP = 256;
    private static final int NAMED = 3;

    /** Every place is empty or marked, so that says nothing. */
    private static final int LEAST_VALUES = 3;

    private final Nets nets;

    // By configuration and the place's name.
    private final Map<Integer, Map<String, Long>> timers = new LinkedHashMap<>();
    private final Map<Integer, Map<String, Long>> buffers = new LinkedHashMap<>();

    private WidestRanges(Task task) {
        nets = new Nets(task);
    }

    /** Returns a failure with its cause explained, if that is the task's size. */
    static NoVerdictException explain(NoVerdictException failure, Task task) {
        if (failure.reason() != NoVerdictException.Reason.STATE_LIMIT
                && !String.valueOf(failure.getMessage()).startsWith("out of memory")) {
            return failure;
        }
        WidestRanges ranges = new WidestRanges(task);
        ranges.walk(task);

        return new FailureWithWitnesses(
                failure.reason(),
                failure.getMessage() + widest("timers", ranges.timers) + widest("buffers", ranges.buffers),
                FailureWithWitnesses.witnessesOf(failure));
    }

    private void walk(Task task) {
        SearchBudget budget = new SearchBudget(WORK);
        Interpreter interpreter = new Interpreter(task.model()).within(budget);
        SplittableRandom random = new SplittableRandom(0);
        State start = nets.declared(task.entries().getFirst());
        State state = start;
        try {
            for (int step = 0; step < STEPS; step++) {
                see(state);
                budget.spend(state.marking().length);
                List<Edge> edges = interpreter.firstEdges(state, state.mostAtOnce(EDGES_PER_STEP)).stream()
                        .filter(edge -> edge.target().configuration() != Switch.OUTSIDE)
                        .toList();
                state = edges.isEmpty()
                        ? start
                        : edges.get(random.nextInt(edges.size())).target();
            }
        } catch (NoVerdictException | StackOverflowError _) {
            // What was seen until then still holds.
        }
    }

    private void see(State state) {
        IndexedNet net = nets.get(state.configuration());
        for (int place = 0; place < net.placeCount(); place++) {
            if (state.marking()[place] > 0) {
                String name = net.configuration().places().get(place).name();
                timers.computeIfAbsent(state.configuration(), _ -> new LinkedHashMap<>())
                        .merge(name, net.stop(place) + 1, Math::max);
                buffers.computeIfAbsent(state.configuration(), _ -> new LinkedHashMap<>())
                        .merge(name, state.marking()[place] + 1L, Math::max);
            }
        }
    }

    /** Configurations share most of their places, so only those of the one with the widest are named. */
    private static String widest(String kind, Map<Integer, Map<String, Long>> byConfiguration) {
        Map<String, Long> values = byConfiguration.values().stream()
                .max(Comparator.comparing(places -> Collections.max(places.values())))
                .orElse(Map.of());
        return values.entrySet().stream()
                .filter(entry -> entry.getValue() >= LEAST_VALUES)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(NAMED)
                .map(entry -> entry.getKey() + " (" + entry.getValue() + ")")
                .reduce((some, next) -> some + ", " + next)
                .map(names -> "; " + kind + " with the most values: " + names)
                .orElse("");
    }
}
