package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/**
 * The order in which markings with pending states are expanded. One thread uses it at a time.
 *
 * <p>A marking that was never expanded is held back until all the others are at rest. It then starts from a full set,
 * where it would otherwise be expanded many times with thin ones, at two or three times the cost.
 */
final class Frontier {
    private static final int RELEASE = Integer.getInteger("release", Integer.MAX_VALUE);
    private final IntArrayFIFOQueue ready = new IntArrayFIFOQueue();
    private final IntArrayFIFOQueue held = new IntArrayFIFOQueue();

    void add(int marking, boolean expandedBefore) {
        (expandedBefore ? ready : held).enqueue(marking);
    }

    int size() {
        return ready.size() + held.size();
    }

    /** There is a marking. */
    int next() {
        if (ready.isEmpty()) {
            for (int left = Math.min(RELEASE, held.size()); left > 0; left--) {
                ready.enqueue(held.dequeueInt());
            }
        }
        return ready.dequeueInt();
    }

    void clear() {
        ready.clear();
        held.clear();
    }
}
