package org.reachline.states.encoding.structure;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Bounds places by weighted sums of tokens that no transition raises, found by Farkas' elimination. Past a limit it
 * drops candidates, which costs bounds but never makes one wrong.
 */
final class Bounds {
    private static final int SPARE_ROWS = 512;
    private static final long MAX_WORK = 20_000_000;

    private final Flow flow;
    private final int transitions;

    /** The indexes of the two rows at hand. One such set for each row would take the square of the places. */
    private final BitSet joined = new BitSet();

    /** Each has what the transitions do to its sum, and then the positive weights of its places. */
    private List<SparseVector> rows;

    private long work;

    private Bounds(Flow flow) {
        this.flow = flow;
        transitions = flow.transitions().size();
        rows = flow.rows();
    }

    /** Returns the most tokens of each place, or {@link Structure#UNKNOWN}. */
    static long[] of(Flow flow) {
        return new Bounds(flow).solve();
    }

    private long[] solve() {
        long[] bounds = new long[flow.placeCount()];
        Arrays.fill(bounds, Structure.UNKNOWN);
        for (int transition = cheapest(bounds); transition >= 0 && work < MAX_WORK; transition = cheapest(bounds)) {
            eliminate(transition);
        }
        return bounds;
    }

    /** Lowers the bounds by each row that no transition raises, and returns the transition to eliminate next, or -1. */
    private int cheapest(long[] bounds) {
        long[] raising = new long[transitions];
        long[] lowering = new long[transitions];
        for (SparseVector vector : rows) {
            boolean raised = false;
            int position = 0;
            for (; vector.indexes()[position] < transitions; position++) {
                raised |= vector.values()[position] > 0;
                (vector.values()[position] > 0 ? raising : lowering)[vector.indexes()[position]]++;
            }
            if (!raised) {
                lower(bounds, vector, position);
            }
            work += vector.size();
        }
        work += transitions;
        int cheapest = -1;
        long leastGrowth = Long.MAX_VALUE;
        for (int transition = 0; transition < transitions; transition++) {
            long growth = (raising[transition] - 1) * (lowering[transition] - 1);
            if (raising[transition] > 0 && growth < leastGrowth) {
                cheapest = transition;
                leastGrowth = growth;
            }
        }
        return cheapest;
    }

    private void lower(long[] bounds, SparseVector vector, int firstWeight) {
        long total = 0;
        for (int position = firstWeight; position < vector.size(); position++) {
            int place = vector.indexes()[position] - transitions;
            total = LongMath.saturatedAdd(total, vector.values()[position] * flow.declared()[place]);
        }
        for (int position = firstWeight; total < Long.MAX_VALUE && position < vector.size(); position++) {
            int place = vector.indexes()[position] - transitions;
            bounds[place] = Math.min(bounds[place], total / vector.values()[position]);
        }
    }

    private void eliminate(int transition) {
        List<SparseVector> raised = new ArrayList<>();
        List<SparseVector> lowered = new ArrayList<>();
        List<SparseVector> kept = new ArrayList<>();
        for (SparseVector row : rows) {
            long change = row.get(transition);
            (change == 0 ? kept : change > 0 ? raised : lowered).add(row);
        }
        int limit = flow.placeCount() + SPARE_ROWS;
        for (SparseVector up : raised) {
            for (int index = 0; index < lowered.size() && kept.size() < limit && work < MAX_WORK; index++) {
                SparseVector down = lowered.get(index);
                if (isMinimal(up, down, kept)) {
                    up.cancel(transition, down).ifPresent(kept::add);
                }
            }
        }
        rows = kept;
    }

    /** Whether each of the other rows has a place that neither of two has. */
    private boolean isMinimal(SparseVector up, SparseVector down, List<SparseVector> others) {
        joined.clear();
        Arrays.stream(up.indexes()).forEach(joined::set);
        Arrays.stream(down.indexes()).forEach(joined::set);
        work += others.size();
        for (SparseVector other : others) {
            if (!hasFurtherPlace(other.indexes())) {
                return false;
            }
        }
        return true;
    }

    private boolean hasFurtherPlace(int[] indexes) {
        for (int position = indexes.length - 1; position >= 0 && indexes[position] >= transitions; position--) {
            if (!joined.get(indexes[position])) {
                return true;
            }
        }
        return false;
    }
}
