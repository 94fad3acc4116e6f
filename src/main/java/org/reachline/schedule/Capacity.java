package org.reachline.schedule;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * What there is to share.
 *
 * @param bytesPerCore the memory that comes with each core
 * @param moveMillis for how long a task stands still when its group changes
 */
public record Capacity(int cores, long bytesPerCore, long moveMillis) {
    public Capacity {
        checkArgument(cores > 0 && bytesPerCore > 0 && moveMillis > 0, "a capacity must be positive");
    }

    /** Returns the cores that long tasks may hold while shorter ones wait: three quarters, and never all. */
    int coresForLongTasks() {
        return cores - Math.ceilDiv(cores, 4);
    }
}
