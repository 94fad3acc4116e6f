package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.graph.Tally;
import org.reachline.symbolic.SetGraph;

/** Adds up the states and edges of finished markings. One thread uses it at a time. */
final class EdgeCensus {
    private final SetGraph graph;
    private final long[] states;
    private final long[] edges;
    private final BitSet[] fired;
    private final boolean[] switchOnly;

    EdgeCensus(SetGraph graph) {
        this.graph = graph;
        int configurations = graph.keys().nets().size();
        states = new long[configurations];
        edges = new long[configurations];
        fired = new BitSet[configurations];
        Arrays.setAll(fired, _ -> new BitSet());
        switchOnly = new boolean[configurations];
    }

    /** Counts all the states of one marking, which has these moves. */
    void add(int configuration, IntArrayList moves, int set) {
        states[configuration] =
                Math.addExact(states[configuration], graph.sets().size(set));
        edges[configuration] =
                Math.addExact(edges[configuration], graph.countEdges(moves, set, fired[configuration]::set));
        switchOnly[configuration] = switchOnly[configuration] || graph.anyOnlySwitching(moves, set);
    }

    List<Tally> tallies() {
        return IntStream.range(0, states.length)
                .mapToObj(
                        index -> new Tally(states[index], edges[index], fired[index].toLongArray(), switchOnly[index]))
                .toList();
    }
}
