package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.graph.Tally;
import org.reachline.symbolic.Moves;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StateSets;

/** Adds up the states and edges of finished markings. One thread uses it at a time. */
final class EdgeCensus {
    private final SetGraph graph;
    private final long[] states;

    /** For each configuration, by the number of the {@link Moves#step step}. */
    private final long[][] edges;

    private final boolean[] switchOnly;

    EdgeCensus(SetGraph graph) {
        this.graph = graph;
        int configurations = graph.codec().nets().size();
        states = new long[configurations];
        edges = new long[configurations][1];
        switchOnly = new boolean[configurations];
    }

    /** Counts all the states of some markings, which have these moves. */
    void add(StateSets finished, Moves moves) {
        graph.sets().diagrams().prefetch(finished.sets, finished.size);
        for (int index = 0; index < finished.size; index++) {
            int configuration = finished.configuration(index);
            long size = graph.sets().diagrams().size(finished.sets[index]);
            states[configuration] = Math.addExact(states[configuration], size);
            add(configuration, Moves.SWITCH, Math.multiplyExact(size, finished.exits(index)));
            switchOnly[configuration] =
                    switchOnly[configuration] || graph.anyOnlySwitching(finished, index, finished.sets[index]);
        }
        graph.countEdges(finished, moves);
        for (int move = 0; move < moves.size; move++) {
            add(finished.configuration(moves.sources[move]), moves.step(move), moves.edges[move]);
        }
    }

    private void add(int configuration, int step, long count) {
        if (step >= edges[configuration].length) {
            edges[configuration] = LongArrays.grow(edges[configuration], step + 1);
        }
        edges[configuration][step] = Math.addExact(edges[configuration][step], count);
    }

    List<Tally> tallies() {
        return IntStream.range(0, states.length)
                .mapToObj(index -> new Tally(
                        states[index],
                        Arrays.stream(edges[index]).reduce(0, Math::addExact),
                        fired(index),
                        switchOnly[index]))
                .toList();
    }

    private long[] fired(int configuration) {
        BitSet fired = new BitSet();
        IntStream.range(0, edges[configuration].length)
                .filter(step -> step != Moves.SWITCH && edges[configuration][step] > 0)
                .flatMap(step -> Arrays.stream(graph.transitionsOf(step)))
                .forEach(fired::set);
        return fired.toLongArray();
    }
}
