package org.reachline.explore.untimed;

import com.google.common.collect.Iterators;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.reachline.explore.untimed.table.StateBytes;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.platform.memory.MemoryPool;

/**
 * Pending states with their hints, first in and first out. They lie off the heap, so that their memory is free again as
 * soon as they are taken. Used by the thread that made it.
 */
final class StateQueue implements AutoCloseable {
    private static final int LEAST_BLOCK_BYTES = 1 << 12;
    private static final int MOST_BLOCK_BYTES = 1 << 20;
    private static final int BLOCKS_WHILE_GROWING = 4;

    private final StateWidths shape;
    private final int width;
    private final MemoryPool memory;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private byte[] scratch = {};
    private long size;

    /** Holds the states of index {@code from} up to {@code to}. */
    private static final class Block {
        final Arena arena = Arena.ofConfined();
        final MemorySegment bytes;
        final int capacity;
        int from;
        int to;

        Block(int capacity, int width) {
            this.capacity = capacity;
            bytes = arena.allocate((long) capacity * width);
        }
    }

    StateQueue(StateWidths shape, MemoryPool memory) {
        this.shape = shape;
        this.memory = memory;
        width = shape.bytes();
    }

    long size() {
        return size;
    }

    long memoryBytes() {
        return blocks.stream().mapToLong(block -> block.bytes.byteSize()).sum();
    }

    void add(long[] states, int count) {
        StateBytes.write(shape, states, count, scratchFor(count), 0);
        for (int done = 0; done < count; ) {
            Block last = blockWithRoom();
            int added = Math.min(count - done, last.capacity - last.to);
            MemorySegment.copy(
                    scratch, done * width, last.bytes, ValueLayout.JAVA_BYTE, (long) last.to * width, added * width);
            last.to += added;
            size += added;
            done += added;
        }
    }

    /** Takes at least one of the oldest states, and at most {@code most}, and returns how many. It is not empty. */
    int take(long[] states, int most) {
        Block first = blocks.getFirst();
        int count = Math.min(most, first.to - first.from);
        copy(first, first.from, count, scratchFor(count), 0);
        StateBytes.read(shape, scratch, 0, count, states);
        first.from += count;
        size -= count;
        if (first.from == first.capacity) {
            free(blocks.removeFirst());
        }
        return count;
    }

    /** Returns up to this many states, evenly spaced. */
    long[] sample(int wanted) {
        int count = (int) Math.min(wanted, size);
        byte[] bytes = scratchFor(count);
        int taken = 0;
        long passed = 0;
        for (Block block : blocks) {
            for (long index; taken < count && (index = taken * size / count - passed + block.from) < block.to; ) {
                copy(block, (int) index, 1, bytes, taken++ * width);
            }
            passed += block.to - block.from;
        }
        long[] states = new long[count * shape.words()];
        StateBytes.read(shape, bytes, 0, count, states);
        return states;
    }

    /** Returns the states as batches, which are made as they are asked for. */
    Iterator<byte[]> batches(BatchCodec codec) {
        return Iterators.transform(Iterators.filter(blocks.iterator(), block -> block.from < block.to), block -> {
            byte[] batch = codec.blank(BatchKind.PENDING, block.to - block.from);
            copy(block, block.from, block.to - block.from, batch, BatchCodec.HEADER_BYTES);
            return batch;
        });
    }

    private void copy(Block block, int first, int count, byte[] bytes, int offset) {
        MemorySegment.copy(block.bytes, ValueLayout.JAVA_BYTE, (long) first * width, bytes, offset, count * width);
    }

    private byte[] scratchFor(int count) {
        if (scratch.length < count * width + StateBytes.PADDING_BYTES) {
            scratch = new byte[2 * count * width + StateBytes.PADDING_BYTES];
        }
        return scratch;
    }

    private Block blockWithRoom() {
        if (blocks.isEmpty() || blocks.getLast().to == blocks.getLast().capacity) {
            int bytes = Math.clamp(size * width / BLOCKS_WHILE_GROWING, LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES);
            int capacity = Math.ceilDiv(bytes, width);
            memory.reserveOffHeap((long) capacity * width);
            try {
                blocks.add(new Block(capacity, width));
            } catch (OutOfMemoryError e) {
                memory.releaseOffHeap((long) capacity * width);
                throw e;
            }
        }
        return blocks.getLast();
    }

    private void free(Block block) {
        memory.releaseOffHeap(block.bytes.byteSize());
        block.arena.close();
    }

    @Override
    public void close() {
        blocks.forEach(this::free);
        blocks.clear();
        size = 0;
    }
}
