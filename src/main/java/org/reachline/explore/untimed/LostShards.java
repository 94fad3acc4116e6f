package org.reachline.explore.untimed;

import java.util.Arrays;
import java.util.BitSet;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.untimed.table.StateWidths;

/** Picks out the states of the shards that a fault has taken. Immutable. */
final class LostShards {
    private final long[] shards;
    private final LowBitsHash hash;
    private final int words;

    LostShards(BitSet shards, StateWidths shape, ShardMap map) {
        this.shards = Arrays.copyOf(shards.toLongArray(), ShardMap.SHARDS / Long.SIZE);
        hash = new LowBitsHash(shape, LowBitsHash.bitsOf(shape, map.function()));
        words = shape.words();
    }

    /** Puts those of the first {@code count} states that lie in these shards at the front, and returns how many they are. */
    int keepLost(long[] states, int count) {
        return keep(states, count, 0);
    }

    /** Does the same for the others. */
    int keepOthers(long[] states, int count) {
        return keep(states, count, 1);
    }

    /** It copies every state, since a branch on the shard could not be predicted. */
    private int keep(long[] states, int count, int unwantedBit) {
        int front = 0;
        for (int at = 0; at < count * words; at += words) {
            int shard = hash.shardOf(states, at);
            states[front] = states[at];
            for (int word = 1; word < words; word++) {
                states[front + word] = states[at + word];
            }
            front += words * (((int) (shards[shard >>> 6] >>> shard) & 1) ^ unwantedBit);
        }
        return front / words;
    }
}
