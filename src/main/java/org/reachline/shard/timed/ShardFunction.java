package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.reachline.shard.ShardMap;
import org.reachline.symbolic.MarkingKeys;

/**
 * Finds a marking's shard by a hash of the tokens in some places. A place counts alike in all the configurations that
 * keep it, so a switch mostly stays within a shard. Immutable.
 */
final class ShardFunction {
    /** For each configuration: the bits of a key that count, and a random number for each position. */
    private final int[][] masks;

    private final long[][] factors;

    /** The bytes are a bit for each {@link org.reachline.symbolic.PlaceOrder#classOf class} of places, or none for all. */
    ShardFunction(MarkingKeys keys, byte[] bytes) {
        BitSet chosen = BitSet.valueOf(bytes);
        masks = new int[keys.nets().size()][];
        factors = new long[masks.length][];
        for (int configuration = 0; configuration < masks.length; configuration++) {
            int[] places = keys.order().places(configuration);
            masks[configuration] = new int[keys.countsStart(configuration)];
            factors[configuration] = new long[places.length];
            for (int position = 0; position < places.length; position++) {
                int placeClass = keys.order().classOf(configuration, places[position]);
                if (chosen.isEmpty() || chosen.get(placeClass)) {
                    masks[configuration][1 + position / Integer.SIZE] |= 1 << position;
                    factors[configuration][position] = factorOf(placeClass);
                }
            }
        }
    }

    /** A marking's hash is the sum of its chosen places' tokens, each times this. */
    static long factorOf(int placeClass) {
        return HashCommon.murmurHash3(placeClass + 1L);
    }

    static int shardOfHash(long hash) {
        return (int) (HashCommon.murmurHash3(hash) >>> -ShardMap.SHARD_BITS);
    }

    int shardOf(IntArrayList key) {
        int[] words = key.elements();
        int[] mask = masks[words[0]];
        long[] factor = factors[words[0]];
        long hash = 0;
        for (int word = 1; word < mask.length; word++) {
            for (int bits = words[word] & mask[word]; bits != 0; bits &= bits - 1) {
                hash += factor[(word - 1) * Integer.SIZE + Integer.numberOfTrailingZeros(bits)];
            }
        }
        for (int index = mask.length; index < key.size(); index += 2) {
            hash += factor[words[index]] * (words[index + 1] - 1);
        }
        return shardOfHash(hash);
    }
}
