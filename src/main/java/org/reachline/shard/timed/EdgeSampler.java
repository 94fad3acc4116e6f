package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.shard.Sample;
import org.reachline.store.NumberWriter;
import org.reachline.symbolic.MarkingStore;

/** Keeps recent pairs of a marking and one of its successors, one for each stretch of work. One thread uses it. */
final class EdgeSampler {
    private static final int CAPACITY = 1 << 11;

    private static final long SHORTEST_STRETCH = 50;

    /** The samples then span about a second. */
    private static final long LONGEST_STRETCH = 10_000;

    private final IntArrayList pairs = new IntArrayList();
    private long recorded;
    private long totalWork;
    private long nextAtWork;
    private long workAtLastSample;

    /** The source's successors are a range of {@code targets}. */
    void record(int source, IntArrayList targets, int from, int to, long work) {
        totalWork += work;
        for (int copies = 0; nextAtWork < totalWork && copies < CAPACITY; copies++) {
            int index = 2 * (int) (recorded++ % CAPACITY);
            pairs.size(Math.max(pairs.size(), index + 2));
            pairs.set(index, source);
            pairs.set(index + 1, from == to ? source : targets.getInt(from + (int) (recorded % (to - from))));
            nextAtWork += Math.clamp(totalWork / (2 * CAPACITY), SHORTEST_STRETCH, LONGEST_STRETCH);
        }
    }

    Sample take(MarkingStore markings, int size) {
        int count = pairs.size() / 2;
        int taken = Math.min(size, count);
        NumberWriter out = new NumberWriter();
        KeyCodec keys = new KeyCodec();
        IntArrayList key = new IntArrayList();
        for (int index = 0; index < 2 * taken; index++) {
            markings.readKey(pairs.getInt(2 * (int) ((long) (index / 2) * count / taken) + index % 2), key);
            keys.write(key, out);
        }
        Sample sample = new Sample(totalWork - workAtLastSample, out.toBytes());
        workAtLastSample = totalWork;
        pairs.clear();
        recorded = 0;
        return sample;
    }
}
