package org.reachline.compose.diagram;

import java.util.Arrays;
import java.util.List;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;

/** Accounts for the work and the memory of one composition. Closing it gives all memory back. */
public final class Meter implements AutoCloseable {
    public static final int WORK_BETWEEN_POLLS = 1 << 15;
    private static final long RESERVATION_BYTES = 1 << 20;

    private final List<MemoryPool> pools;
    private Runnable poll;
    private long work;
    private long nextPoll = WORK_BETWEEN_POLLS;
    private long upkeepSincePoll;
    private boolean inUpkeep;
    private long workLimit = Long.MAX_VALUE;
    private long usedBytes;
    private long reservedBytes;

    /** Unwinds an operation that was given only so much work. */
    static final class WorkLimitReached extends RuntimeException {
        WorkLimitReached() {
            super(null, null, false, false);
        }
    }

    /** Memory is reserved from each of the pools; {@code poll} runs about once a millisecond. */
    public Meter(List<MemoryPool> pools, Runnable poll) {
        this.pools = pools;
        this.poll = poll;
    }

    /** Records work, in units of about one diagram edge visited. */
    public void spend(int units) {
        work += units;
        if (work >= nextPoll) {
            nextPoll = work + WORK_BETWEEN_POLLS;
            poll.run();
            if (work > workLimit) {
                throw new WorkLimitReached();
            }
        }
    }

    /**
     * Keeps the polls coming during work that no decision may depend on, such as building a space that might have been
     * stored, and during which the diagrams may not be read, such as moving them.
     */
    public void upkeep(int units) {
        upkeepSincePoll += units;
        if (upkeepSincePoll >= WORK_BETWEEN_POLLS) {
            upkeepSincePoll = 0;
            inUpkeep = true;
            poll.run();
            inUpkeep = false;
        }
    }

    /** Whether the poll under way comes from {@link #upkeep}, and so must leave the diagrams alone. */
    public boolean inUpkeep() {
        return inUpkeep;
    }

    /** Makes {@link #spend} throw soon after this reading. */
    void limitWork(long reading) {
        workLimit = reading;
    }

    public long work() {
        return work;
    }

    /** Call before allocating. Throws {@link NoVerdictException} if a pool is exhausted. */
    public void allocate(long bytes) {
        if (usedBytes + bytes > reservedBytes) {
            long more = usedBytes + bytes - reservedBytes + RESERVATION_BYTES;
            for (int index = 0; index < pools.size(); index++) {
                try {
                    pools.get(index).reserve(more);
                } catch (NoVerdictException e) {
                    pools.subList(0, index).forEach(pool -> pool.release(more));
                    throw e;
                }
            }
            reservedBytes += more;
        }
        usedBytes += bytes;
    }

    public void free(long bytes) {
        usedBytes -= bytes;
        if (reservedBytes - usedBytes > 2 * RESERVATION_BYTES) {
            releaseUnused();
        }
    }

    /** Returns how many more bytes could be allocated now. */
    public long headroom() {
        return pools.stream()
                .mapToLong(pool -> pool.limitBytes() - pool.usedBytes())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    int[] resize(int[] array, int length) {
        allocate((long) Integer.BYTES * length);
        int[] resized = Arrays.copyOf(array, length);
        free((long) Integer.BYTES * array.length);
        return resized;
    }

    long[] resize(long[] array, int length) {
        allocate((long) Long.BYTES * length);
        long[] resized = Arrays.copyOf(array, length);
        free((long) Long.BYTES * array.length);
        return resized;
    }

    @Override
    public void close() {
        // Levels that outlive it hold it, and the poll holds all that the composition has built.
        poll = () -> {};
        usedBytes = 0;
        releaseUnused();
    }

    private void releaseUnused() {
        pools.forEach(pool -> pool.release(reservedBytes - usedBytes));
        reservedBytes = usedBytes;
    }
}
