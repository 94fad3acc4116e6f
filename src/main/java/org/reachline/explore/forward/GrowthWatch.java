package org.reachline.explore.forward;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.model.State;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.Unboundedness;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.MarkingField;

/**
 * Asks whether the task is unbounded each time that a place reaches a new order of magnitude. Asking is slow, so all of a
 * task's tables on a node share one. Thread-safe.
 */
final class GrowthWatch {
    private static final int FIRST_EXCESS = 64;
    private static final int FACTOR = 16;

    private volatile long threshold;

    GrowthWatch(Nets nets) {
        threshold = FIRST_EXCESS
                + (long) IntStream.range(0, nets.size())
                        .flatMap(configuration ->
                                Arrays.stream(nets.declared(configuration).marking()))
                        .max()
                        .orElse(0);
    }

    /** Sees a reachable source. Throws {@link org.reachline.platform.failure.NoVerdictException} if it finds the proof. */
    void see(SetGraph graph, StateSets states, int source) {
        see(graph, states, source, () -> graph.pick(states, source, states.sets[source], _ -> true));
    }

    /** Does the same for a source without a set, one of whose states can be had in another way. */
    void see(SetGraph graph, StateSets states, int source, Supplier<State> anyState) {
        int at = source * states.words;
        for (MarkingField counter : graph.codec()
                .fields(graph.codec().configurationOf(states.markings, at))
                .counters()) {
            if (counter.valueIn(states.markings, at) > threshold) {
                Unboundedness.check(graph.codec().nets(), List.of(anyState.get()));
                threshold = (long) FACTOR * counter.valueIn(states.markings, at);
            }
        }
    }
}
