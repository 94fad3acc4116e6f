package org.reachline.semantics.step;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.reachline.model.Transition.Take;

/**
 * A conjunction of intervals on the clocks of places, which grows and shrinks like a stack. A place may occur several
 * times. One thread uses it at a time.
 */
public final class ClockGuard {
    private static final int NONE = -1;

    private int[] places = new int[8];
    private long[] lows = new long[8];
    private long[] highs = new long[8];
    /** For each interval, the index of the one before it on the same place, or {@link #NONE}. */
    private int[] earlier = new int[8];

    private final Int2IntMap lastOfPlace = new Int2IntOpenHashMap();
    private int size;

    public int size() {
        return size;
    }

    public int place(int index) {
        return places[index];
    }

    public long low(int index) {
        return lows[index];
    }

    /** Is inclusive, and {@link Long#MAX_VALUE} if there is no bound. */
    public long high(int index) {
        return highs[index];
    }

    /** Replaces its intervals by the windows of some transitions. */
    public void restrictTo(IndexedNet net, int[] transitions) {
        truncate(0);
        for (int transition : transitions) {
            for (Take take : net.timedTakes(transition)) {
                push(take.place(), take.earliest(), take.latest());
            }
        }
    }

    void push(int place, long low, long high) {
        if (size == places.length) {
            places = Arrays.copyOf(places, 2 * size);
            lows = Arrays.copyOf(lows, 2 * size);
            highs = Arrays.copyOf(highs, 2 * size);
            earlier = Arrays.copyOf(earlier, 2 * size);
        }
        earlier[size] = lastOf(place);
        lastOfPlace.put(place, size);
        places[size] = place;
        lows[size] = low;
        highs[size++] = high;
    }

    void truncate(int newSize) {
        for (; size > newSize; size--) {
            lastOfPlace.put(places[size - 1], earlier[size - 1]);
        }
    }

    private int lastOf(int place) {
        return lastOfPlace.getOrDefault(place, NONE);
    }

    /** Returns the least value that it allows a place's clock. */
    long least(int place) {
        long least = 0;
        for (int index = lastOf(place); index != NONE; index = earlier[index]) {
            least = Math.max(least, lows[index]);
        }
        return least;
    }

    long greatest(int place) {
        long greatest = Long.MAX_VALUE;
        for (int index = lastOf(place); index != NONE; index = earlier[index]) {
            greatest = Math.min(greatest, highs[index]);
        }
        return greatest;
    }
}
