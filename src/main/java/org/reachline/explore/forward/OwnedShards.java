package org.reachline.explore.forward;

import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.tables.ShardFunction;

/** A {@link ShardMap} as one owner sees it. Some shards of a group are the bits of an int. Immutable. */
final class OwnedShards {
    /** Stands for the owner of some shards that have more than one. */
    static final int SEVERAL = -2;

    /** That of a worker which has not been given a map. */
    static final OwnedShards NONE = new OwnedShards(ShardMap.even(new byte[0], 1), -1);

    /** This owner's index, or -1 if it owns nothing. */
    final int self;

    private final short[] owners;

    OwnedShards(ShardMap map, int self) {
        this.self = self;
        owners = map.owners();
    }

    int of(int shard) {
        return owners[shard];
    }

    boolean isForeign(int shard) {
        return owners[shard] != self;
    }

    int ownShards(int group) {
        int shards = 0;
        for (int bit = 0; bit < ShardFunction.SHARDS_PER_GROUP; bit++) {
            shards |= isForeign(group * ShardFunction.SHARDS_PER_GROUP + bit) ? 0 : 1 << bit;
        }
        return shards;
    }

    /** Returns the owner of the first of some shards, of which there is at least one. */
    int firstOwner(int group, int shards) {
        return owners[group * ShardFunction.SHARDS_PER_GROUP + Integer.numberOfTrailingZeros(shards)];
    }

    /** Returns the owner of all of some shards, of which there is at least one, or {@link #SEVERAL}. */
    int soleOwner(int group, int shards) {
        int first = group * ShardFunction.SHARDS_PER_GROUP;
        int owner = firstOwner(group, shards);
        for (int rest = shards; rest != 0; rest &= rest - 1) {
            if (owners[first + Integer.numberOfTrailingZeros(rest)] != owner) {
                return SEVERAL;
            }
        }
        return owner;
    }
}
