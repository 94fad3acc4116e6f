package org.reachline.explore.tables;

import it.unimi.dsi.fastutil.HashCommon;
import org.reachline.explore.shard.ShardMap;

/**
 * Finds a marking's shard. The high bits are its <i>group</i>, a hash of which timed places are marked. Markings of
 * different groups share no sets, so owners that hold whole groups compute no image twice. The low bits are a hash of the
 * whole marking, by which a busy group can be divided.
 */
public final class ShardFunction {
    public static final int SHARDS_PER_GROUP = 32;
    public static final int GROUPS = ShardMap.SHARDS / SHARDS_PER_GROUP;

    private ShardFunction() {}

    /** Takes the hashes that a {@link org.reachline.states.symbolic.marking.MarkingCodec} gives. */
    public static int shardOf(int clockHash, long hash) {
        return shardIn(groupOfClocks(clockHash), hash);
    }

    public static int groupOfClocks(int clockHash) {
        return HashCommon.mix(clockHash) & GROUPS - 1;
    }

    /** Returns a hash whose {@link #groupOfClocks} is this group. */
    public static int clocksOfGroup(int group) {
        return HashCommon.invMix(group);
    }

    static int shardIn(int group, long hash) {
        return group * SHARDS_PER_GROUP + ((int) (hash >>> 24) & SHARDS_PER_GROUP - 1);
    }

    public static int groupOf(int shard) {
        return shard / SHARDS_PER_GROUP;
    }
}
