package org.reachline.explore.untimed;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.untimed.table.StateWidths;

/** Picks out the states of the shards that a fault has taken. Immutable. */
final class LostShards {
    private final BitSet shards;
    private final LowBitsHash hash;
    private final int words;

    LostShards(BitSet shards, StateWidths shape, ShardMap map) {
        this.shards = shards;
        hash = new LowBitsHash(shape, LowBitsHash.bitsOf(shape, map.function()));
        words = shape.words();
    }

    /** Moves those of the first {@code count} states that lie in these shards to the front, and returns how many they are. */
    int moveToFront(long[] states, int count) {
        int front = 0;
        for (int at = 0; at < count * words; at += words) {
            if (shards.get(hash.shardOf(states, at))) {
                for (int word = 0; word < words; word++) {
                    LongArrays.swap(states, front++, at + word);
                }
            }
        }
        return front / words;
    }
}
