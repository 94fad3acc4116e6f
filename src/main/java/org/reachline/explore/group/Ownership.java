package org.reachline.explore.group;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.reachline.explore.message.Layout;
import org.reachline.explore.table.Shape;

/**
 * Finds a state's owner: a hash of its lowest bits picks one of many partitions, and a table gives its owner.
 * Immutable.
 */
public final class Ownership {
    private static final int PARTITIONS_PER_OWNER = 64;

    private final long[] masks;
    private final int shift;
    private final short[] owners;

    public Ownership(Shape shape, Layout layout) {
        masks = masks(shape, layout.ownerBits());
        int partitionBits = Integer.SIZE - Integer.numberOfLeadingZeros(layout.owners() * PARTITIONS_PER_OWNER - 1);
        shift = Long.SIZE - partitionBits;
        owners = new short[1 << partitionBits];
        long total = IntStream.of(layout.weights()).asLongStream().sum();
        long before = 0;
        for (int owner = 0; owner < layout.owners(); owner++) {
            long after = before + layout.weights()[owner];
            Arrays.fill(owners, (int) (before * owners.length / total), (int) (after * owners.length / total), (short)
                    owner);
            before = after;
        }
    }

    /** Returns the owner of the state whose first word is {@code states[offset]}. */
    public int ownerOf(long[] states, int offset) {
        return owners[(int) (hash(masks, states, offset) >>> shift)];
    }

    /** Returns the masks that select a state's lowest bits, without its hint: one for each word that has any. */
    public static long[] masks(Shape shape, int bits) {
        BitSet selected = new BitSet();
        selected.set(shape.hintBits(), shape.hintBits() + bits);
        return selected.toLongArray();
    }

    /** Hashes the masked bits of a state, independently of the hash that the visited set uses. */
    public static long hash(long[] masks, long[] states, int offset) {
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
