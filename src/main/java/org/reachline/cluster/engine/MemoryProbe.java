package org.reachline.cluster.engine;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Times reads that miss the processor's caches. Checks mostly wait for those, so among machines whose processors are alike this tells the
 * slow ones, as on a crowded host. A machine that has its caches to itself seems several times faster while it is idle, so the figure
 * may rank free nodes, and must never set one aside. One thread uses an instance.
 */
final class MemoryProbe {
    /** All nodes of a process share these 16 MB. */
    private static final int[] TABLE = new SplittableRandom(0).ints(1 << 22).toArray();

    private static final int READS = 2_000;
    private static final int SAMPLES = 15;

    private final Queue<Double> samples = EvictingQueue.create(SAMPLES);
    private final SplittableRandom starts = new SplittableRandom();
    private int position;

    /** The first samples only have the loop compiled. */
    MemoryProbe() {
        for (int sample = 0; sample < 10 * SAMPLES; sample++) {
            measure();
        }
    }

    /** Takes a third of a millisecond, and returns the recent median of the nanoseconds for one read. */
    double measure() {
        long startNanos = System.nanoTime();
        // Walks that began where the last had ended would soon repeat, and find their way in the cache.
        int next = position + starts.nextInt();
        for (int read = 0; read < READS; read++) {
            next = 31 * next + TABLE[next & (TABLE.length - 1)] + read;
        }
        position = next;
        samples.add((double) (System.nanoTime() - startNanos) / READS);
        return Quantiles.median().compute(samples);
    }
}
