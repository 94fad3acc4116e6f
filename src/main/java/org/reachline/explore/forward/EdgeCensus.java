package org.reachline.explore.forward;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/**
 * Adds up the states and edges of each group of shards. One thread uses it at a time.
 *
 * <p>It is shown each visited state at most once, or takes it over in another owner's sums. A group's sums begin anew when a
 * marking leaves it. So a group is <i>complete</i> just if it has counted as many states as the store holds. States that it
 * was not shown during the search only make their group incomplete, and such a group is counted from the beginning at the end.
 */
final class EdgeCensus {
    private final SetGraph graph;

    /** For each configuration, by group. They are empty until it has a state. */
    private final long[][] states;

    private final long[][] edges;
    private final long[] statesOfGroup = new long[ShardFunction.GROUPS];

    /** For each configuration, by the number of the {@link Moves#step step}. These stay true wherever the states go. */
    private final BitSet[] firedSteps;

    /** For each configuration, the transitions of those steps, and those that came with another owner's sums. */
    private final BitSet[] fired;

    private final boolean[] switchOnly;
    private final long[] edgesOfSource = new long[StateSets.CAPACITY];

    EdgeCensus(SetGraph graph) {
        this.graph = graph;
        int configurations = graph.codec().nets().size();
        states = new long[configurations][0];
        edges = new long[configurations][0];
        firedSteps = new BitSet[configurations];
        Arrays.setAll(firedSteps, _ -> new BitSet());
        fired = new BitSet[configurations];
        Arrays.setAll(fired, _ -> new BitSet());
        switchOnly = new boolean[configurations];
    }

    /** Returns how many states of a group it has counted. */
    long statesOf(int group) {
        return statesOfGroup[group];
    }

    /** Begins a group anew. */
    void forget(int group) {
        for (int configuration = 0; statesOfGroup[group] > 0 && configuration < states.length; configuration++) {
            if (states[configuration].length > 0) {
                states[configuration][group] = 0;
                edges[configuration][group] = 0;
            }
        }
        statesOfGroup[group] = 0;
    }

    /** Adds the {@link StateSets#counted counted} sources, which lie in these groups. The moves' edges have been found. */
    void add(StateSets sources, int[] groups, Moves moves) {
        Arrays.fill(edgesOfSource, 0, sources.size, 0);
        for (int move = 0; move < moves.size; move++) {
            int source = moves.sources[move];
            int step = moves.step(move);
            edgesOfSource[source] = Math.addExact(edgesOfSource[source], moves.edges[move]);
            if (!firedSteps[sources.configuration(source)].get(step) && moves.edges[move] > 0) {
                noteFired(sources.configuration(source), step);
            }
        }
        for (int source = 0; source < sources.size; source++) {
            if (sources.counted[source]) {
                addSource(sources, source, groups[source]);
            }
        }
    }

    private void noteFired(int configuration, int step) {
        firedSteps[configuration].set(step);
        if (step != Moves.SWITCH) {
            Arrays.stream(graph.transitionsOf(step)).forEach(fired[configuration]::set);
        }
    }

    /** Returns a group's sums for the configurations in which it has states. What fired may have done so in any group. */
    Map<Integer, Tally> sumsOf(int group) {
        Map<Integer, Tally> sums = new TreeMap<>();
        for (int index = 0; index < states.length; index++) {
            if (states[index].length > 0 && states[index][group] > 0) {
                sums.put(index, tallyOf(index, states[index][group], edges[index][group]));
            }
        }
        return sums;
    }

    /** Adds what {@link #sumsOf} gave another owner. */
    void add(int group, Map<Integer, Tally> sums) {
        sums.forEach((configuration, tally) -> {
            add(configuration, group, tally.states(), tally.edges());
            fired[configuration].or(BitSet.valueOf(tally.fired()));
            switchOnly[configuration] |= tally.switchOnly();
        });
    }

    /** Adds all that another thread has counted, whose sums then begin anew. */
    void takeAll(EdgeCensus other) {
        for (int configuration = 0; configuration < states.length; configuration++) {
            for (int group = 0; group < other.states[configuration].length; group++) {
                add(configuration, group, other.states[configuration][group], other.edges[configuration][group]);
            }
            Arrays.fill(other.states[configuration], 0);
            Arrays.fill(other.edges[configuration], 0);
            fired[configuration].or(other.fired[configuration]);
            switchOnly[configuration] |= other.switchOnly[configuration];
        }
        Arrays.fill(other.statesOfGroup, 0);
    }

    private void addSource(StateSets sources, int source, int group) {
        int configuration = sources.configuration(source);
        long size = graph.sets().store().size(sources.sets[source]);
        add(
                configuration,
                group,
                size,
                Math.addExact(edgesOfSource[source], Math.multiplyExact(size, sources.exits(source))));
        switchOnly[configuration] =
                switchOnly[configuration] || graph.anyOnlySwitching(sources, source, sources.sets[source]);
    }

    private void add(int configuration, int group, long moreStates, long moreEdges) {
        if (states[configuration].length == 0) {
            states[configuration] = new long[ShardFunction.GROUPS];
            edges[configuration] = new long[ShardFunction.GROUPS];
        }
        statesOfGroup[group] = Math.addExact(statesOfGroup[group], moreStates);
        states[configuration][group] += moreStates;
        edges[configuration][group] = Math.addExact(edges[configuration][group], moreEdges);
    }

    List<Tally> tallies() {
        return IntStream.range(0, states.length)
                .mapToObj(index -> tallyOf(index, sum(states[index]), sum(edges[index])))
                .toList();
    }

    private Tally tallyOf(int configuration, long stateCount, long edgeCount) {
        return new Tally(stateCount, edgeCount, fired[configuration].toLongArray(), switchOnly[configuration]);
    }

    private static long sum(long[] numbers) {
        return Arrays.stream(numbers).reduce(0, Math::addExact);
    }
}
