package org.reachline.explore.witness;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;

/**
 * Every set that a search has expanded, with the earlier ones that it came from. A <i>visit</i> is one such expansion.
 * One thread uses it at a time.
 */
final class VisitLog implements ClockSets.Roots {
    /** Ends a list of arrivals, and is the parent of an entry state. */
    static final int NONE = -1;

    private static final int VISIT_INTS = 4;
    private static final int SET = 1;
    private static final int ARRIVAL_INTS = 3;

    /** The lists grow by half, and are copied when they do. */
    private static final int BYTES_PER_INT = 10;

    private final MemoryAccount memory;
    private final IntArrayList visits = new IntArrayList();
    private final IntArrayList arrivals = new IntArrayList();

    /** @param arrival the last of the list of arrivals whose states it expanded */
    record Visit(int marking, int set, int arrival, int depth) {}

    /**
     * Successors of the visit {@code parent} have reached a marking.
     *
     * @param depth the fewest moves that this arrival or an earlier one of its list needs
     */
    record Arrival(int parent, int earlier, int depth) {}

    VisitLog(MemoryAccount memory) {
        this.memory = memory;
    }

    int size() {
        return visits.size() / VISIT_INTS;
    }

    int add(Visit visit) {
        memory.take(VISIT_INTS * BYTES_PER_INT);
        visits.addElements(visits.size(), new int[] {visit.marking(), visit.set(), visit.arrival(), visit.depth()});
        return size() - 1;
    }

    Visit visit(int index) {
        int[] ints = visits.elements();
        int at = index * VISIT_INTS;
        return new Visit(ints[at], ints[at + SET], ints[at + 2], ints[at + 3]);
    }

    /** Adds an arrival to the list that ends with {@code earlier}, and returns the new end. */
    int arrive(int parent, int earlier) {
        memory.take(ARRIVAL_INTS * BYTES_PER_INT);
        int depth = parent == NONE ? 0 : visit(parent).depth() + 1;
        arrivals.add(parent);
        arrivals.add(earlier);
        arrivals.add(earlier == NONE ? depth : Math.min(depth, arrival(earlier).depth()));
        return arrivals.size() / ARRIVAL_INTS - 1;
    }

    Arrival arrival(int index) {
        int at = index * ARRIVAL_INTS;
        return new Arrival(arrivals.getInt(at), arrivals.getInt(at + 1), arrivals.getInt(at + 2));
    }

    @Override
    public void update(IntUnaryOperator keep) {
        for (int index = 0; index < size(); index++) {
            int at = index * VISIT_INTS + SET;
            visits.set(at, keep.applyAsInt(visits.getInt(at)));
        }
    }
}
