package org.reachline.witness;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;
import org.reachline.symbolic.MarkingStore;
import org.reachline.task.MemoryAccount;

/**
 * Every set that a search has expanded, with the earlier ones that it came from. A <i>visit</i> is one such expansion.
 * One thread uses it at a time.
 */
final class VisitLog {
    /** Ends a list of arrivals, and is the parent of an entry state. */
    static final int NONE = -1;

    private static final int VISIT_INTS = 5;
    private static final int SET = 2;
    private static final int ARRIVAL_INTS = 3;

    /** The lists grow by half, and are copied when they do. */
    private static final int BYTES_PER_INT = 10;

    private final MemoryAccount memory;
    private final IntArrayList visits = new IntArrayList();
    private final IntArrayList arrivals = new IntArrayList();
    private int collectedVisits;

    /** @param arrival the last of the list of arrivals whose states it expanded */
    record Visit(int marking, int layout, int set, int arrival, int depth) {}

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
        visits.addElements(
                visits.size(),
                new int[] {visit.marking(), visit.layout(), visit.set(), visit.arrival(), visit.depth()});
        return size() - 1;
    }

    Visit visit(int index) {
        int[] ints = visits.elements();
        int at = index * VISIT_INTS;
        return new Visit(ints[at], ints[at + 1], ints[at + SET], ints[at + 3], ints[at + 4]);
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

    /** Lets a store collect its garbage, and keeps the logged sets through that. */
    void collectIfDue(MarkingStore markings) {
        if (markings.collectIfDue(this::keep)) {
            collectedVisits = size();
        }
    }

    private void keep(boolean major, IntUnaryOperator keep) {
        for (int index = major ? 0 : collectedVisits; index < size(); index++) {
            int at = index * VISIT_INTS + SET;
            visits.set(at, keep.applyAsInt(visits.getInt(at)));
        }
    }
}
