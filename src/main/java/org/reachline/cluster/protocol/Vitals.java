package org.reachline.cluster.protocol;

import java.util.Map;
import org.reachline.model.task.Progress;

/**
 * A worker's present load.
 *
 * @param freeDiskBytes 0 if its disk cannot be written, or {@link #DISK_IS_LATE} or {@link #DISK_HANGS}
 * @param progress of the attempts that it coordinates, by their numbers
 */
public record Vitals(
        long usedMemoryBytes, long freeDiskBytes, boolean heapFull, NodeSpeed speed, Map<Long, Progress> progress) {
    /** The disk has not answered for so long that the node's work had better move. */
    public static final long DISK_HANGS = -1;
    /** The disk has not answered for a while, which may be only because it is busy. */
    public static final long DISK_IS_LATE = -2;
}
