package org.reachline.shard;

import java.util.Arrays;

/**
 * Groups of shards that few steps leave, and whose work is known before the search. Their owners need no rounds. The work
 * leaves a group for good, so recent work says nothing of how to deal them.
 *
 * @param shares each group's part of the whole search; they add up to 1
 */
public record Partition(double[] shares, int usefulOwners) {
    /** Nearly every step would cross between the halves of a group, so none is shown as more than this of an owner's part. */
    private static final double MOST_OF_AN_OWNER = 0.99;

    public Division divideAmong(int owners) {
        int groupSize = ShardMap.SHARDS / shares.length;
        double[] ofShards = new double[ShardMap.SHARDS];
        Arrays.setAll(ofShards, shard -> Math.min(shares[shard / groupSize], MOST_OF_AN_OWNER / owners) / groupSize);
        return new Division(new byte[0], ofShards, groupSize);
    }
}
