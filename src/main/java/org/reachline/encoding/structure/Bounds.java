package org.reachline.encoding.structure;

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

    private List<Row> rows = new ArrayList<>();
    private long work;

    private record Row(SparseVector vector, BitSet places) {}

    private Bounds(Flow flow) {
        this.flow = flow;
        transitions = flow.transitions().size();
        for (SparseVector vector : flow.rows()) {
            BitSet place = new BitSet();
            place.set(rows.size());
            rows.add(new Row(vector, place));
        }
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
        for (Row row : rows) {
            SparseVector vector = row.vector();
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
        List<Row> raised = new ArrayList<>();
        List<Row> lowered = new ArrayList<>();
        List<Row> kept = new ArrayList<>();
        for (Row row : rows) {
            long change = row.vector().get(transition);
            (change == 0 ? kept : change > 0 ? raised : lowered).add(row);
        }
        int limit = flow.placeCount() + SPARE_ROWS;
        for (Row up : raised) {
            for (int index = 0; index < lowered.size() && kept.size() < limit && work < MAX_WORK; index++) {
                Row down = lowered.get(index);
                BitSet places = (BitSet) up.places().clone();
                places.or(down.places());
                if (isMinimal(places, kept)) {
                    up.vector().cancel(transition, down.vector()).ifPresent(sum -> kept.add(new Row(sum, places)));
                }
            }
        }
        rows = kept;
    }

    private boolean isMinimal(BitSet places, List<Row> others) {
        BitSet outside = (BitSet) places.clone();
        outside.flip(0, flow.placeCount());
        work += others.size();
        for (Row other : others) {
            if (!other.places().intersects(outside)) {
                return false;
            }
        }
        return true;
    }
}
