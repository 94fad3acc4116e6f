package org.reachline.explore.witness;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.RecordTable;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.SingleStates;

/**
 * The markings that a {@link WitnessSearch} has met, with their visited and pending clock values. Each has a number that
 * never changes, by which orders and logs refer to it. One thread uses it at a time.
 */
final class ReachedMarkings implements ClockSets.Roots {
    static final int NONE = RecordTable.NONE;

    private static final int VISITED = 0;
    private static final int PENDING = 1;

    /** The last of its arrivals that are not yet visited, less {@link VisitLog#NONE}. */
    private static final int ARRIVAL = 2;

    private static final int EXPANSIONS = 3;
    private static final int FIELDS = 4;
    private static final int EXPANSIONS_BEFORE_LAYERS = 32;

    private final LabelledSets sets;

    private final RecordTable records;
    /** Takes the place of {@link #VISITED} for the markings that were expanded often. */
    private final Int2ObjectMap<VisitedLayers> layered = new Int2ObjectOpenHashMap<>();

    ReachedMarkings(SetGraph graph, MemoryAccount memory) {
        sets = graph.sets();

        records = new RecordTable(FIELDS, memory);
    }

    int size() {
        return records.size();
    }

    /** Returns the number of a packed marking, which is added if it is new. */
    int intern(int[] key) {
        return records.intern(key, 0, key.length);
    }

    int[] key(int marking) {
        return records.key(marking);
    }

    /** See {@link RecordTable#next}. */
    int next(int marking) {
        return records.next(marking);
    }

    boolean isPending(int marking) {
        return records.get(marking, PENDING) != EMPTY;
    }

    int lastArrival(int marking) {
        return records.get(marking, ARRIVAL) + VisitLog.NONE;
    }

    int expansions(int marking) {
        return records.get(marking, EXPANSIONS);
    }

    void offer(int marking, int set, int arrival) {
        records.set(
                marking,
                PENDING,
                isPending(marking)
                        ? sets.union(records.get(marking, PENDING), set)
                        : sets.store().intern(set));
        records.set(marking, ARRIVAL, arrival - VisitLog.NONE);
    }

    /** Moves a marking's pending set into its visited set, and returns a part of it that has all that was new. */
    int visit(int marking) {
        int fresh = addVisited(marking, records.get(marking, PENDING));
        records.set(marking, PENDING, EMPTY);
        records.set(marking, ARRIVAL, 0);
        records.set(marking, EXPANSIONS, expansions(marking) + (fresh == EMPTY ? 0 : 1));
        return sets.store().intern(fresh);
    }

    private int addVisited(int marking, int offered) {
        int visited = records.get(marking, VISITED);
        if (expansions(marking) < EXPANSIONS_BEFORE_LAYERS || !sets.areDiagrams()) {
            long added = sets.addNew(visited, offered);
            records.set(marking, VISITED, ClockSets.unionOf(added));
            // Fresh zones may have states that came by earlier arrivals, so that a path would not find their
            // predecessors.
            return sets.areDiagrams() || ClockSets.newOf(added) == EMPTY ? ClockSets.newOf(added) : offered;
        }
        if (visited != EMPTY) {
            layered.put(marking, new VisitedLayers(sets, new SingleStates(sets), visited));
            records.set(marking, VISITED, EMPTY);
        }
        return layered.get(marking).add(offered);
    }

    @Override
    public void update(IntUnaryOperator keep) {
        layered.values().forEach(layers -> layers.update(keep));
        for (int marking = next(NONE); marking != NONE; marking = next(marking)) {
            records.set(marking, VISITED, keep.applyAsInt(records.get(marking, VISITED)));
            records.set(marking, PENDING, keep.applyAsInt(records.get(marking, PENDING)));
        }
    }
}
