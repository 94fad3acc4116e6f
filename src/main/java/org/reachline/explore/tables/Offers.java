package org.reachline.explore.tables;

import org.reachline.states.clocks.Prefetch;

/** A few sets that are to be added to markings together. One thread uses it at a time. */
public final class Offers {
    /** Holds the words of all the markings, each from its start. */
    public int[] markings = {};

    public final int[] starts = new int[Prefetch.AT_ONCE];
    final long[] hashes = new long[Prefetch.AT_ONCE];
    public final int[] shards = new int[Prefetch.AT_ONCE];
    public final int[] sets = new int[Prefetch.AT_ONCE];
    final boolean[] fromOtherGroup = new boolean[Prefetch.AT_ONCE];
    public int size;

    public boolean isFull() {
        return size == starts.length;
    }

    public void add(int start, long hash, int shard, int set, boolean otherGroup) {
        starts[size] = start;
        hashes[size] = hash;
        shards[size] = shard;
        sets[size] = set;
        fromOtherGroup[size++] = otherGroup;
    }
}
