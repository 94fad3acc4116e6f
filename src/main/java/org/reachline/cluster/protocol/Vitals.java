package org.reachline.cluster.protocol;

import java.util.Map;
import org.reachline.model.task.Progress;

/**
 * A worker's present load.
 *
 * @param freeDiskBytes 0 if its disk cannot be written, or {@link #DISK_HANGS}
 * @param speed that of its cores, in a unit that all nodes share, or 0 if it does not know yet
 * @param progress of the attempts that it coordinates, by their numbers
 */
public record Vitals(
        long usedMemoryBytes, long freeDiskBytes, boolean heapFull, double speed, Map<Long, Progress> progress) {
    /** The disk has not answered for so long that the node's work had better move. */
    public static final long DISK_HANGS = -1;
}
