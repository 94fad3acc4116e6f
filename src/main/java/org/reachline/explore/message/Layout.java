package org.reachline.explore.message;

import java.util.stream.IntStream;

/**
 * Who owns which states during one epoch of an attempt.
 *
 * @param ownerBits how many of a state's lowest bits choose its partition
 * @param weights for each worker that owns states, its share of the partitions
 * @param reweighed whether only the weights differ from the last layout, so that the visited sets are kept
 */
public record Layout(int epoch, int ownerBits, int[] weights, boolean reweighed) {
    public int owners() {
        return weights.length;
    }

    /** Returns the part of the partitions that a worker owns. */
    public double shareOf(int worker) {
        return worker < weights.length
                ? (double) weights[worker] / IntStream.of(weights).sum()
                : 0;
    }
}
