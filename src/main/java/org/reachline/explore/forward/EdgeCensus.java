package org.reachline.explore.forward;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/**
 * Adds up the states and edges of each group of shards. One thread uses it at a time.
 *
 * <p>It is shown each visited state at most once, or takes it over in another owner's sums. A group's sums begin anew when a
 * marking leaves it. So a group is <i>complete</i> just if what it has counted {@link ClockSets#weight weighs} as much as what the store holds. States that it
 * was not shown during the search only make their group incomplete, and such a group is counted from the beginning at the end.
 */
final class EdgeCensus {
    private final SetGraph graph;
    private final ClockSets clockSets;
    private final Sums[] ofConfiguration;
    private final long[] weightOfGroup = new long[ShardFunction.GROUPS];

    /** What has been counted of one configuration. */
    private static final class Sums {
        final GroupSums weights = new GroupSums();
        final GroupSums states = new GroupSums();
        final GroupSums edges = new GroupSums();

        /** By the number of the {@link Moves#step step}. These stay true wherever the states go. */
        final BitSet firedSteps = new BitSet();

        /** The transitions of those steps, and those that came with another owner's sums. */
        final BitSet fired = new BitSet();

        boolean switchOnly;

        Tally tally(Function<GroupSums, BigInteger> part) {
            return new Tally(
                    part.apply(weights).longValueExact(),
                    part.apply(states),
                    part.apply(edges),
                    fired.toLongArray(),
                    switchOnly);
        }
    }

    EdgeCensus(SetGraph graph) {
        this.graph = graph;
        clockSets = graph.sets().store();
        ofConfiguration =
                Stream.generate(Sums::new).limit(graph.codec().nets().size()).toArray(Sums[]::new);
    }

    /** Returns the weight of a group's states that it has counted. */
    long weightOf(int group) {
        return weightOfGroup[group];
    }

    /** Begins a group anew. */
    void forget(int group) {
        for (int index = 0; weightOfGroup[group] > 0 && index < ofConfiguration.length; index++) {
            Sums sums = ofConfiguration[index];
            sums.weights.forget(group);
            sums.states.forget(group);
            sums.edges.forget(group);
        }
        weightOfGroup[group] = 0;
    }

    /** Adds the {@link StateSets#counted counted} sources, which lie in these groups. The moves' edges have been found. */
    void add(StateSets sources, int[] groups, Moves moves) {
        for (int move = 0; move < moves.size; move++) {
            int source = moves.sources[move];
            Sums sums = ofConfiguration[sources.configuration(source)];
            long edges = moves.edges[move];
            if (edges == ClockSets.TOO_MANY) {
                sums.edges.add(groups[source], graph.exactEdges(sources, moves, move));
            } else {
                sums.edges.add(groups[source], sources.counted[source] ? edges : 0);
            }
            if (!sums.firedSteps.get(moves.step(move)) && edges > 0) {
                noteFired(sums, moves.step(move));
            }
        }
        for (int source = 0; source < sources.size; source++) {
            if (sources.counted[source]) {
                addSource(sources, source, groups[source]);
            }
        }
    }

    private void noteFired(Sums sums, int step) {
        sums.firedSteps.set(step);
        if (step != Moves.SWITCH) {
            Arrays.stream(graph.transitionsOf(step)).forEach(sums.fired::set);
        }
    }

    private void addSource(StateSets sources, int source, int group) {
        Sums sums = ofConfiguration[sources.configuration(source)];
        int set = sources.sets[source];
        addWeight(sums, group, clockSets.weight(set));
        long size = clockSets.size(set);
        int exits = sources.exits(source);
        if (size != ClockSets.TOO_MANY && size * exits >= 0 && Math.multiplyHigh(size, exits) == 0) {
            sums.states.add(group, size);
            sums.edges.add(group, size * exits);
        } else {
            sums.states.add(group, clockSets.exactSize(set));
            sums.edges.add(group, clockSets.exactSize(set).multiply(BigInteger.valueOf(exits)));
        }
        sums.switchOnly = sums.switchOnly || graph.anyOnlySwitching(sources, source, set);
    }

    private void addWeight(Sums sums, int group, long weight) {
        weightOfGroup[group] = Math.addExact(weightOfGroup[group], weight);
        sums.weights.add(group, weight);
    }

    /** Returns a group's sums for the configurations in which it has states. What fired may have done so in any group. */
    Map<Integer, Tally> sumsOf(int group) {
        Map<Integer, Tally> tallies = new TreeMap<>();
        for (int index = 0; index < ofConfiguration.length; index++) {
            if (ofConfiguration[index].weights.of(group).signum() > 0) {
                tallies.put(index, ofConfiguration[index].tally(sums -> sums.of(group)));
            }
        }
        return tallies;
    }

    /** Adds what {@link #sumsOf} gave another owner. */
    void add(int group, Map<Integer, Tally> tallies) {
        tallies.forEach((configuration, tally) -> {
            Sums sums = ofConfiguration[configuration];
            addWeight(sums, group, tally.weight());
            sums.states.add(group, tally.states());
            sums.edges.add(group, tally.edges());
            sums.fired.or(BitSet.valueOf(tally.fired()));
            sums.switchOnly |= tally.switchOnly();
        });
    }

    /** Adds all that another thread has counted, whose sums then begin anew. */
    void takeAll(EdgeCensus other) {
        for (int index = 0; index < ofConfiguration.length; index++) {
            Sums sums = ofConfiguration[index];
            Sums theirs = other.ofConfiguration[index];
            sums.weights.takeAll(theirs.weights);
            sums.states.takeAll(theirs.states);
            sums.edges.takeAll(theirs.edges);
            sums.fired.or(theirs.fired);
            sums.switchOnly |= theirs.switchOnly;
        }
        Arrays.setAll(weightOfGroup, group -> Math.addExact(weightOfGroup[group], other.weightOfGroup[group]));
        Arrays.fill(other.weightOfGroup, 0);
    }

    List<Tally> tallies() {
        return Arrays.stream(ofConfiguration)
                .map(sums -> sums.tally(GroupSums::total))
                .toList();
    }
}
