package org.reachline.shard.timed;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.graph.Tally;
import org.reachline.symbolic.Moves;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StateSets;

/** Adds up the states and edges of finished markings. One thread uses it at a time. */
final class EdgeCensus implements SetGraph.EdgeCounts {
    private final SetGraph graph;
    private final long[] states;
    private final long[] edges;
    private final BitSet[] firedSteps;
    private final boolean[] switchOnly;

    EdgeCensus(SetGraph graph) {
        this.graph = graph;
        int configurations = graph.codec().nets().size();
        states = new long[configurations];
        edges = new long[configurations];
        firedSteps = new BitSet[configurations];
        Arrays.setAll(firedSteps, _ -> new BitSet());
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
        graph.countEdges(finished, moves, this);
    }

    @Override
    public void add(int configuration, int step, long count) {
        edges[configuration] = Math.addExact(edges[configuration], count);
        if (count > 0 && step != Moves.SWITCH) {
            firedSteps[configuration].set(step);
        }
    }

    List<Tally> tallies() {
        return IntStream.range(0, states.length)
                .mapToObj(index -> new Tally(states[index], edges[index], fired(index), switchOnly[index]))
                .toList();
    }

    private long[] fired(int configuration) {
        BitSet fired = new BitSet();
        firedSteps[configuration].stream()
                .flatMap(step -> Arrays.stream(graph.transitionsOf(step)))
                .forEach(fired::set);
        return fired.toLongArray();
    }
}
