package org.reachline.cluster.protocol;

/**
 * What a node has measured of itself. The figures mean something only beside those of other nodes.
 *
 * @param cores their speed, or 0 if it is not yet known
 * @param readNanos how long a read waits for its memory
 */
public record NodeSpeed(double cores, double readNanos) {
    public static final NodeSpeed UNKNOWN = new NodeSpeed(0, Double.MAX_VALUE);
}
