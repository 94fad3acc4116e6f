package org.reachline.explore;

import java.util.Map;

/**
 * What the scheduler knows of the faults before an attempt.
 *
 * @param endedAnAttempt whether one has ended an earlier attempt, whose tables the members may still have
 * @param lastTry whether no further attempt follows if this one lacks disk
 * @param absentMillis by name, for how long some nodes have been missing from the cluster
 */
public record PastFaults(boolean endedAnAttempt, boolean lastTry, Map<String, Long> absentMillis) {
    public static final PastFaults NONE = new PastFaults(false, false, Map.of());
}
