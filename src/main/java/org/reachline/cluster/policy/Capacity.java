package org.reachline.cluster.policy;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * What there is to share.
 *
 * @param bytesPerCore the memory that comes with each core
 * @param moveMillis for how long a task stands still when its group changes, apart from the time to transfer its states
 * @param idleCores those that no task is on. There can be some although more tasks run than there are cores, since tasks that share a node stay there.
 */
public record Capacity(int cores, long bytesPerCore, long moveMillis, int idleCores) {
    private static final long BYTES_PER_MILLI = 100_000;

    public Capacity {
        checkArgument(cores > 0 && bytesPerCore > 0 && moveMillis > 0, "a capacity must be positive");
    }

    /** Describes one machine, where a core is idle only if there are fewer tasks than cores. */
    public Capacity(int cores, long bytesPerCore, long moveMillis) {
        this(cores, bytesPerCore, moveMillis, 0);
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
