package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.SetMembers;
import org.reachline.states.clocks.Sets;

/**
 * Takes {@link LabelledSets} that are diagrams apart into single states, and makes them of such. A state is the values of its marking's
 * clocks, in their order. One thread uses it at a time.
 */
public final class SingleStates {
    private static final int NO_LEADER = -1;
    private static final int CANDIDATES_PER_POLL = 64;

    private final ClockLayouts layouts;
    private final DiagramSets diagrams;
    private final SetMembers members;
    private long[] member = {};

    public SingleStates(LabelledSets sets) {
        this(sets.diagrams(), sets.layouts());
    }

    SingleStates(DiagramSets diagrams, ClockLayouts layouts) {
        this.diagrams = diagrams;
        this.layouts = layouts;
        members = diagrams.members();
    }

    /** Whether all states of a set that is not empty pass a test. */
    public boolean allMatch(int set, Predicate<long[]> test) {
        ClockLayout layout = layouts.get(diagrams.labelOf(set));
        return members.allMatch(
                diagrams.unlabel(set), layout.levelCount(), values -> test.test(layout.clocksOf(values)));
    }

    /** Returns the states of a set, which is small and not empty, that pass a test. */
    public int filter(int set, Predicate<long[]> test) {
        List<long[]> passed = new ArrayList<>();
        allMatch(set, clocks -> !test.test(clocks) || passed.add(clocks));
        if (passed.isEmpty() || passed.size() == diagrams.size(set)) {
            return passed.isEmpty() ? Sets.EMPTY : set;
        }
        return setOf(
                layouts.get(diagrams.labelOf(set)).stops, (state, clock) -> passed.get(state)[clock], passed.size());
    }

    /** The set is not empty. The array may be longer than the state. */
    public boolean contains(int set, long[] clocks) {
        ClockLayout layout = layouts.get(diagrams.labelOf(set));
        if (member.length < layout.levelCount()) {
            member = new long[layout.levelCount()];
        }
        return layout.findMember(clocks, member) && members.contains(diagrams.unlabel(set), member);
    }

    /** Returns the set of some states, at least one, in a layout with as few levels as they seem to allow. */
    int setOf(long[] stops, SetMembers.Table states, int count) {
        return setOf(
                stops,
                states,
                count,
                columns -> members.setOf((state, level) -> states.value(state, columns[level]), count, columns.length));
    }

    /**
     * Does the same with a layout that suits some states.
     *
     * @param build makes a set without a label, given the clock that each of its levels shows
     */
    public int setOf(long[] stops, SetMembers.Table states, int count, ToIntFunction<int[]> build) {
        int[] leaders = findLeaders(stops, states, count);
        int[] levelOfLeader = new int[stops.length];
        int[] levels = new int[stops.length];
        IntArrayList leaderOfLevel = new IntArrayList();
        for (int clock = 0; clock < stops.length; clock++) {
            int leader = leaders[clock];
            if (leader != NO_LEADER && levelOfLeader[leader] == ClockLayout.ZERO) {
                leaderOfLevel.add(leader);
                levelOfLeader[leader] = leaderOfLevel.size();
            }
            levels[clock] = leader == NO_LEADER ? ClockLayout.ZERO : levelOfLeader[leader];
        }
        int set = build.applyAsInt(leaderOfLevel.toIntArray());
        return diagrams.label(set, layouts.of(stops, levels).id);
    }

    /** Returns for each clock one that it equals until it stops, and that stops no sooner, unless it is always 0. */
    private static int[] findLeaders(long[] stops, SetMembers.Table states, int count) {
        int[] byStop = IntStream.range(0, stops.length).toArray();
        IntArrays.stableSort(byStop, (one, other) -> Long.compare(stops[other], stops[one]));
        int[] leaders = new int[stops.length];
        IntArrayList candidates = new IntArrayList();
        Long2IntOpenHashMap byValues = new Long2IntOpenHashMap(new long[] {0}, new int[] {NO_LEADER});
        for (int clock : byStop) {
            long hash = 0;
            boolean stopped = false;
            for (int state = 0; state < count; state++) {
                long value = states.value(state, clock);
                hash = hash * 0x9E3779B97F4A7C15L + value;
                stopped |= value == stops[clock];
            }
            int leader = byValues.getOrDefault(hash, clock);
            leader = leader != clock && follows(clock, leader, stops[clock], states, count) ? leader : clock;
            for (int index = 0; stopped && leader == clock && index < candidates.size(); index++) {
                if ((index + 1) % CANDIDATES_PER_POLL == 0) {
                    Interruption.poll();
                }
                int candidate = candidates.getInt(index);
                leader = follows(clock, candidate, stops[clock], states, count) ? candidate : clock;
            }
            if (leader == clock) {
                candidates.add(clock);
                byValues.put(hash, clock);
            }
            leaders[clock] = leader;
        }
        return leaders;
    }

    private static boolean follows(int clock, int leader, long stop, SetMembers.Table states, int count) {
        for (int state = 0; state < count; state++) {
            if (states.value(state, clock) != (leader == NO_LEADER ? 0 : Math.min(states.value(state, leader), stop))) {
                return false;
            }
        }
        return true;
    }
}
