package org.reachline.explore.group;

/**
 * The sizes that shape a run. A simulation shrinks them, so that small models take every path.
 *
 * @param segmentWords the size of a log segment
 * @param batchWords the size that batches reach when there is work enough
 * @param windowWords how much a worker may have in flight to all others together
 * @param wideStates the frontier from which a graph is worth a second thread
 * @param timingNanos how long workers must have been busy before their speeds are compared
 */
public record Limits(int segmentWords, int batchWords, int windowWords, int wideStates, long timingNanos) {
    public static final Limits DEFAULT = new Limits(1 << 17, 1 << 11, 1 << 19, 1 << 11, 400_000_000);
}
