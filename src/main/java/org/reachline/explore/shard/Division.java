package org.reachline.explore.shard;

import java.util.Arrays;

/**
 * A way to divide the markings into shards, and how the recent work would have been spread under it.
 *
 * @param function as in {@link ShardMap}
 * @param shares each shard's part of that work; they add up to 1
 * @param groupSize so many shards in a row, a power of 2, work better with one owner than apart
 */
public record Division(byte[] function, double[] shares, int groupSize) {
    public Division(byte[] function, double[] shares) {
        this(function, shares, 1);
    }

    /** Returns that in which all shards have the same share. */
    public static Division even(byte[] function) {
        double[] shares = new double[ShardMap.SHARDS];
        Arrays.fill(shares, 1.0 / ShardMap.SHARDS);
        return new Division(function, shares);
    }
}
