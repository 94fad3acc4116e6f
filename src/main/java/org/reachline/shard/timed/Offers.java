package org.reachline.shard.timed;

import org.reachline.clocks.Prefetch;

/** A few sets that are to be added to markings together. One thread uses it at a time. */
final class Offers {
    /** Holds the words of all the markings, each from its start. */
    int[] markings = {};

    final int[] starts = new int[Prefetch.AT_ONCE];
    final long[] hashes = new long[Prefetch.AT_ONCE];
    final int[] shards = new int[Prefetch.AT_ONCE];
    final int[] sets = new int[Prefetch.AT_ONCE];
    final boolean[] fromOtherGroup = new boolean[Prefetch.AT_ONCE];
    int size;

    boolean isFull() {
        return size == starts.length;
    }

    void add(int start, long hash, int shard, int set, boolean otherGroup) {
        starts[size] = start;
        hashes[size] = hash;
        shards[size] = shard;
        sets[size] = set;
        fromOtherGroup[size++] = otherGroup;
    }
}
