package org.reachline.cluster.protocol;

import java.util.Map;
import org.reachline.task.Progress;

/**
 * A worker's present load.
 *
 * @param progress of the attempts that it coordinates, by their numbers
 */
public record Vitals(long usedMemoryBytes, long freeDiskBytes, Map<Long, Progress> progress) {}
