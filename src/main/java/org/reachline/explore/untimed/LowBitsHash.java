package org.reachline.explore.untimed;

import com.google.common.primitives.Ints;
import java.util.BitSet;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.untimed.table.StateWidths;

/**
 * Hashes the lowest bits of a state, without its hint. Steps change those least often, so most successors stay in the
 * shard of their source. Immutable.
 */
final class LowBitsHash {
    private final long[] masks;

    LowBitsHash(StateWidths shape, int bits) {
        BitSet selected = new BitSet();
        selected.set(shape.hintBits(), shape.hintBits() + bits);
        masks = selected.toLongArray();
    }

    /** Returns the {@link ShardMap#function()} that hashes this many bits. */
    static byte[] function(int bits) {
        return Ints.toByteArray(bits);
    }

    static int bitsOf(StateWidths shape, byte[] function) {
        return function.length == 0 ? shape.stateBits() : Ints.fromByteArray(function);
    }

    /** Returns the shard of the state whose first word is {@code states[offset]}. */
    int shardOf(long[] states, int offset) {
        return (int) (hash(states, offset) >>> (Long.SIZE - ShardMap.SHARD_BITS));
    }

    /** It is independent of the hash that the visited set uses. */
    long hash(long[] states, int offset) {
        long hash = mix(states[offset] & masks[0]);
        for (int word = 1; word < masks.length; word++) {
            hash = mix(hash ^ (states[offset + word] & masks[word]));
        }
        return hash;
    }

    private static long mix(long value) {
        value = (value ^ value >>> 31) * 0xD6E8FEB86659FD93L;
        return (value ^ value >>> 32) * 0x94D049BB133111EBL;
    }
}
