package org.reachline.symbolic;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.reachline.clocks.ClockSets;
import org.reachline.clocks.Prefetch;
import org.reachline.task.MemoryAccount;

/**
 * Remembers the results of operations on whole interned sets, and may forget any. Whole questions are compared. One thread
 * uses it at a time.
 *
 * <p>A question is a set, an operand and a topic. A bucket has a few rows, the latest first, and a row is two longs.
 */
final class Memo implements ClockSets.Roots {
    static final int UNKNOWN = -1;

    // The operand of these is a second set, and they share a bucket. A topic that is not negative has a shape.
    static final int UNION = -1;
    static final int NEW_PART = -2;

    /** In a topic that is not negative: the result is a number, and no set. */
    static final int NUMBER = 1 << 30;

    private static final int BUCKET_LONGS = 8;
    private static final int FEWEST_LONGS = 1 << 8;
    private static final int MOST_LONGS = 1 << 27;

    private static final long TELLING_MISSES = 1 << 15;
    private static final int BYPASSES_PER_QUESTION = 8;

    private final MemoryAccount memory;
    private final Prefetch prefetch = new Prefetch();
    private long[] rows;
    private long hits;
    private long misses;
    private long windowMisses = FEWEST_LONGS / 4;
    private long bypassesLeft;

    Memo(MemoryAccount memory) {
        this.memory = memory;
        rows = memory.newLongs(FEWEST_LONGS);
    }

    /** A bucket is valid until it is resized or collected. */
    int bucketOf(int set, int operand, int topic) {
        long hash = (keyOf(set, operand) + Math.max(0, topic) * 0x94D049BB133111EBL) * 0x9E3779B97F4A7C15L;
        return (int) ((hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L >>> Integer.SIZE) & rows.length - BUCKET_LONGS;
    }

    /** See {@link Prefetch}. */
    void prefetch(int[] buckets, int from, int to) {
        long read = 0;
        for (int index = from; index < to; index++) {
            read += rows[buckets[index]] + rows[buckets[index] + BUCKET_LONGS - 1];
        }
        prefetch.use((int) read);
    }

    /** Returns the result, which is not negative, or {@link #UNKNOWN}. The set is not empty. */
    int get(int bucket, int set, int operand, int topic) {
        long key = keyOf(set, operand);
        for (int row = bucket; row < bucket + BUCKET_LONGS; row += 2) {
            if (rows[row] == key && (int) (rows[row + 1] >> Integer.SIZE) == topic) {
                hits++;
                return (int) rows[row + 1];
            }
        }
        misses++;
        return UNKNOWN;
    }

    void put(int bucket, int set, int operand, int topic, int result) {
        for (int cell = bucket + BUCKET_LONGS - 1; cell > bucket + 1; cell--) {
            rows[cell] = rows[cell - 2];
        }
        rows[bucket] = keyOf(set, operand);
        rows[bucket + 1] = (long) topic << Integer.SIZE | result;
    }

    /**
     * Whether results should be interned and remembered. That doubles the cost of a miss, so after a stretch in which most
     * questions missed, it is passed by for a longer one.
     */
    boolean pays() {
        return bypassesLeft <= 0 || --bypassesLeft <= 0;
    }

    /** Takes stock now and then. It grows while it pays and is full, to at most about some rows. */
    void adapt(long mostRows) {
        if (misses > windowMisses) {
            if (misses > TELLING_MISSES && hits < misses) {
                bypassesLeft = BYPASSES_PER_QUESTION * (hits + misses);
            }
            if ((rows.length <= mostRows || rows.length < 4 * TELLING_MISSES)
                    && rows.length < MOST_LONGS
                    && memory.roomBytes() > 8L * rows.length * Long.BYTES) {
                rebuild(2 * rows.length);
            }
            windowMisses = rows.length / 4;
            hits = 0;
            misses = 0;
        }
    }

    /** Its sets survive a collection, unless they are seldom asked for or memory is short. */
    void beforeCollection() {
        if (memory.roomBytes() < 2L * rows.length * Long.BYTES) {
            int length = Math.max(FEWEST_LONGS, rows.length / 2);
            memory.free(rows);
            rows = new long[0];
            rows = memory.newLongs(length);
        } else if (bypassesLeft > 0) {
            Arrays.fill(rows, 0);
        }
    }

    @Override
    public void update(IntUnaryOperator keep) {
        for (int row = 0; row < rows.length; row += 2) {
            if (rows[row] != 0) {
                int operand = (int) rows[row];
                int topic = (int) (rows[row + 1] >> Integer.SIZE);
                int set = keep.applyAsInt((int) (rows[row] >>> Integer.SIZE));
                rows[row] = keyOf(set, topic < 0 ? keep.applyAsInt(operand) : operand);
                if (topic < NUMBER) {
                    rows[row + 1] = (long) topic << Integer.SIZE | keep.applyAsInt((int) rows[row + 1]);
                }
            }
        }
    }

    void afterCollection() {
        if (Arrays.stream(rows).anyMatch(cell -> cell != 0)) {
            rebuild(rows.length);
        }
    }

    private void rebuild(int length) {
        long[] old = rows;
        rows = memory.newLongs(length);
        for (int row = old.length - 2; row >= 0; row -= 2) {
            if (old[row] != 0) {
                int set = (int) (old[row] >>> Integer.SIZE);
                int topic = (int) (old[row + 1] >> Integer.SIZE);
                put(bucketOf(set, (int) old[row], topic), set, (int) old[row], topic, (int) old[row + 1]);
            }
        }
        memory.free(old);
    }

    private static long keyOf(int set, int operand) {
        return (long) set << Integer.SIZE | operand;
    }
}
