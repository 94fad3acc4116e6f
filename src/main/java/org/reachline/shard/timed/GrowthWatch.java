package org.reachline.shard.timed;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.encoding.Unboundedness;
import org.reachline.semantics.Nets;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StateSets;
import org.reachline.symbolic.marking.Field;

/** Asks whether the task is unbounded each time that a place reaches a new order of magnitude. One thread uses it. */
final class GrowthWatch {
    private static final int FIRST_EXCESS = 64;
    private static final int FACTOR = 16;

    private final SetGraph graph;
    private long threshold;

    GrowthWatch(SetGraph graph) {
        this.graph = graph;
        Nets nets = graph.codec().nets();
        threshold = FIRST_EXCESS
                + (long) IntStream.range(0, nets.size())
                        .flatMap(configuration ->
                                Arrays.stream(nets.declared(configuration).marking()))
                        .max()
                        .orElse(0);
    }

    /** Sees a reachable source. Throws {@link org.reachline.task.NoVerdictException} if it finds the proof. */
    void see(StateSets states, int source) {
        int at = source * states.words;
        for (Field counter : graph.codec()
                .fields(graph.codec().configurationOf(states.markings, at))
                .counters()) {
            if (counter.valueIn(states.markings, at) > threshold) {
                threshold = (long) FACTOR * counter.valueIn(states.markings, at);
                Unboundedness.check(
                        graph.codec().nets(), List.of(graph.pick(states, source, states.sets[source], _ -> true)));
            }
        }
    }
}
