package org.reachline.cluster.policy;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * What there is to share.
 *
 * @param bytesPerCore the memory that comes with each core
 * @param moveMillis for how long a task stands still when its group changes, apart from the time to transfer its states
 */
public record Capacity(int cores, long bytesPerCore, long moveMillis) {
    private static final long BYTES_PER_MILLI = 100_000;

    public Capacity {
        checkArgument(cores > 0 && bytesPerCore > 0 && moveMillis > 0, "a capacity must be positive");
    }

    /** Returns the time in which a core hands over, saves or loads so many bytes of states. */
    static long transferMillis(long bytes) {
        return bytes / BYTES_PER_MILLI;
    }

    /** Returns the cores that long tasks may hold while shorter ones wait: three quarters, and never all. */
    int coresForLongTasks() {
        return cores - Math.ceilDiv(cores, 4);
    }
}
