package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.encoding.Unboundedness;
import org.reachline.semantics.Nets;
import org.reachline.symbolic.Layout;
import org.reachline.symbolic.SetGraph;

/** Asks whether the task is unbounded each time that a place reaches a new order of magnitude. One thread uses it. */
final class GrowthWatch {
    private static final int FIRST_EXCESS = 64;
    private static final int FACTOR = 16;

    private final SetGraph graph;
    private long threshold;

    GrowthWatch(SetGraph graph) {
        this.graph = graph;
        Nets nets = graph.keys().nets();
        threshold = FIRST_EXCESS
                + (long) IntStream.range(0, nets.size())
                        .flatMap(configuration ->
                                Arrays.stream(nets.declared(configuration).marking()))
                        .max()
                        .orElse(0);
    }

    /** Sees reachable states. Throws {@link org.reachline.task.NoVerdictException} if it finds the proof. */
    void see(IntArrayList key, Layout layout, int set) {
        for (int index = graph.keys().countsStart(key.getInt(0)) + 1; index < key.size(); index += 2) {
            if (key.getInt(index) > threshold) {
                threshold = (long) FACTOR * key.getInt(index);
                Unboundedness.check(graph.keys().nets(), List.of(graph.pick(key, layout, set, _ -> true)));
            }
        }
    }
}
