package org.reachline.explore.group;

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
    private final long salt;
    private final short[] owners;

    /**
     * Each attempt has partitions of its own. Otherwise a resumed worker would send its whole log to one or two owners,
     * whose credit would hold it back.
     */
    public Ownership(Shape shape, Layout layout, long attempt) {
        masks = masks(shape, layout.ownerBits());
        salt = mix(attempt) | 1;
        int partitionBits = Integer.SIZE - Integer.numberOfLeadingZeros(layout.owners() * PARTITIONS_PER_OWNER - 1);
        shift = Long.SIZE - partitionBits;
        owners = deal(1 << partitionBits, layout.weights());
    }

    /** Each owner has an equal block of partitions, and passes on what exceeds its weight. So new weights move few. */
    private static short[] deal(int partitions, int[] weights) {
        int[] room = quotas(partitions, weights);
        short[] table = new short[partitions];
        BitSet passedOn = new BitSet();
        for (int partition = 0; partition < partitions; partition++) {
            int owner = (int) ((long) partition * weights.length / partitions);
            table[partition] = (short) owner;
            passedOn.set(partition, room[owner]-- <= 0);
        }
        int taker = 0;
        for (int partition : passedOn.stream().toArray()) {
            do {
                taker = (taker + 1) % weights.length;
            } while (room[taker] <= 0);
            room[taker]--;
            table[partition] = (short) taker;
        }
        return table;
    }

    private static int[] quotas(int partitions, int[] weights) {
        long total = IntStream.of(weights).asLongStream().sum();
        int[] quotas = new int[weights.length];
        long before = 0;
        for (int owner = 0; owner < weights.length; owner++) {
            long after = before + weights[owner];
            quotas[owner] = (int) (Math.ceilDiv(after * partitions, total) - Math.ceilDiv(before * partitions, total));
            before = after;
        }
        return quotas;
    }

    /** Returns the owner of the state whose first word is {@code states[offset]}. */
    public int ownerOf(long[] states, int offset) {
        return owners[(int) ((hash(masks, states, offset) * salt) >>> shift)];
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
