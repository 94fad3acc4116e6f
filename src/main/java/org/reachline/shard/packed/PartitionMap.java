package org.reachline.shard.packed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.reachline.shard.packed.table.Shape;
import org.reachline.task.MemoryAccount;

/**
 * Says which {@link Partition} a state belongs to. Each has a range of positions. The high byte of a state's position is
 * a hash of a few of its lowest bits, so that most successors stay in the partition of their source. The low byte is a
 * hash of the whole state, so that a partition can be split even if all its states agree in those bits. One thread uses
 * it.
 */
final class PartitionMap {
    /** How many equally likely values the lowest bits should have. */
    private static final int CLASSES = Integer.getInteger("classes", 64);

    private static final int POSITIONS = 1 << 2 * Byte.SIZE;

    /** Shards are chosen by the bits of a hash that lie above this byte. */
    private static final int HASH_SHIFT = 40;

    private final LowBitsHash lowBits;
    private final LowBitsHash wholeState;
    private final char[] partitions = new char[POSITIONS];
    private final IntArrayList starts = IntArrayList.of(0);
    private final IntArrayList lengths = IntArrayList.of(POSITIONS);

    /** Makes the map of a single partition, which suits states like those of a sample. */
    PartitionMap(Shape shape, long[] sample) {
        lowBits = new LowBitsHash(shape, new BitSelection(shape, sample).fewestBitsFor(CLASSES));
        wholeState = new LowBitsHash(shape, shape.stateBits());
    }

    int partitionOf(long[] states, int offset) {
        int high = (int) (lowBits.hash(states, offset) >>> HASH_SHIFT) & 0xFF;
        int low = (int) (wholeState.hash(states, offset) >>> (HASH_SHIFT - Byte.SIZE)) & 0xFF;
        return partitions[high << Byte.SIZE | low];
    }

    /** Gives half of a partition's range to a new one, which has the next index. */
    void split(int partition) {
        int half = lengths.getInt(partition) / 2;
        if (half == 0) {
            throw MemoryAccount.full();
        }
        int start = starts.getInt(partition) + half;
        Arrays.fill(partitions, start, start + half, (char) starts.size());
        lengths.set(partition, half);
        starts.add(start);
        lengths.add(half);
    }
}
