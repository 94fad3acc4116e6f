package org.reachline.explore.shard;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Who owns which states. The arrays are never changed.
 *
 * @param function says how a marking's shard is worked out; only the {@link StateSpace} that chose it can read it, and
 *     an empty one hashes the whole marking
 * @param owners for each shard, the index of its owner in the group
 */
public record ShardMap(byte[] function, short[] owners) {
    public static final int SHARD_BITS = 14;
    public static final int SHARDS = 1 << SHARD_BITS;

    /** Returns the function under which owners that {@link Tuning#needsRounds need rounds} do without them. */
    public static byte[] functionForFreeOwners() {
        return new byte[] {1};
    }

    public boolean hasFreeOwners() {
        return Arrays.equals(function, functionForFreeOwners());
    }

    /** Returns the shards of the owner with an index. */
    public BitSet shardsOf(int owner) {
        BitSet shards = new BitSet(SHARDS);
        for (int shard = 0; shard < owners.length; shard++) {
            shards.set(shard, owners[shard] == owner);
        }
        return shards;
    }

    public static BitSet allShards() {
        BitSet shards = new BitSet(SHARDS);
        shards.set(0, SHARDS);
        return shards;
    }

    /** Returns the indexes of the owners of some shards. */
    public BitSet ownersOf(BitSet shards) {
        BitSet indexes = new BitSet();
        shards.stream().forEach(shard -> indexes.set(owners[shard]));
        return indexes;
    }

    /** Returns the map that deals the shards out evenly. */
    public static ShardMap even(byte[] function, int ownerCount) {
        short[] owners = new short[SHARDS];
        for (int shard = 0; shard < SHARDS; shard++) {
            owners[shard] = (short) (shard % ownerCount);
        }
        return new ShardMap(function, owners);
    }
}
