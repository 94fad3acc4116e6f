package org.reachline.shard.packed;

import com.google.common.collect.Iterators;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.shard.ScratchFile;
import org.reachline.shard.packed.table.Shape;
import org.reachline.shard.packed.table.StateBytes;
import org.reachline.task.MemoryPool;

/**
 * States with their hints, first in and first out. They lie in blocks off the heap, so that their memory is free again
 * as soon as they are taken. A block goes to disk when it is full, if memory is short. Used by the thread that made it.
 */
final class StateQueue implements AutoCloseable {
    private static final int LEAST_BLOCK_BYTES = 1 << 10;
    private static final int MOST_BLOCK_BYTES = 1 << 20;
    private static final int BLOCKS_WHILE_GROWING = 4;
    private static final int BLOCKS_PER_POOL = 1 << 9;

    /** An owner may have very many queues on disk. */
    private static final int DISK_BLOCKS_PER_POOL = 1 << 13;

    private static final int SCRATCH_BYTES = 1 << 12;

    private final Shape shape;
    private final int width;
    private final MemoryPool memory;
    private final ScratchFile disk;
    private final boolean alwaysOnDisk;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private byte[] scratch = {};
    private long size;
    private long memoryBytes;

    /** Holds the states of index {@code from} up to {@code to}, in memory or else on disk. */
    private final class Block {
        final int capacity;
        int from;
        int to;
        private @Nullable Arena arena;
        private MemorySegment bytes = MemorySegment.NULL;
        private ScratchFile.@Nullable Extent extent;

        Block(int capacity) {
            this.capacity = capacity;
        }

        boolean isOnDisk() {
            return extent != null;
        }

        /** Brings it into memory, if it is not there. */
        MemorySegment bytes() {
            if (arena == null) {
                memory.reserve(length());
                memoryBytes += length();
                arena = Arena.ofConfined();
                bytes = arena.allocate(length());
                if (extent != null) {
                    disk.read(extent, bytes);
                    disk.free(extent);
                    extent = null;
                }
            }
            return bytes;
        }

        void evict() {
            extent = disk.write(bytes);
            free();
        }

        void free() {
            if (arena != null) {
                arena.close();
                arena = null;
                memory.release(length());
                memoryBytes -= length();
            }
        }

        void copy(int first, int count, byte[] into, int offset) {
            MemorySegment.copy(bytes(), ValueLayout.JAVA_BYTE, (long) first * width, into, offset, count * width);
        }

        private long length() {
            return (long) capacity * width;
        }
    }

    private StateQueue(Shape shape, MemoryPool memory, ScratchFile disk, boolean alwaysOnDisk) {
        this.shape = shape;
        this.memory = memory;
        this.disk = disk;
        this.alwaysOnDisk = alwaysOnDisk;
        width = shape.bytes();
    }

    static StateQueue inMemory(Shape shape, MemoryPool memory, ScratchFile disk) {
        return new StateQueue(shape, memory, disk, false);
    }

    /** Returns a queue whose full blocks go to disk even if there is room for them. */
    static StateQueue onDisk(Shape shape, MemoryPool memory, ScratchFile disk) {
        return new StateQueue(shape, memory, disk, true);
    }

    long size() {
        return size;
    }

    long memoryBytes() {
        return memoryBytes;
    }

    void add(long[] states, int count) {
        for (int done = 0; done < count; ) {
            Block last = blockWithRoom();
            int added = Math.min(Math.min(count - done, scratchStates()), last.capacity - last.to);
            StateBytes.write(shape, states, done, added, scratch, 0);
            MemorySegment.copy(scratch, 0, last.bytes(), ValueLayout.JAVA_BYTE, (long) last.to * width, added * width);
            last.to += added;
            size += added;
            done += added;
        }
    }

    /** Takes at least one of the oldest states, and at most {@code most}, and returns how many. It is not empty. */
    int take(long[] states, int most) {
        Block first = blocks.getFirst();
        int count = Math.min(Math.min(most, scratchStates()), first.to - first.from);
        first.copy(first.from, count, scratch, 0);
        StateBytes.read(shape, scratch, 0, count, states);
        first.from += count;
        size -= count;
        if (first.from == first.capacity) {
            blocks.removeFirst().free();
        }
        return count;
    }

    /** Returns up to this many states, evenly spaced over those in memory. */
    long[] sample(int wanted) {
        List<Block> near = blocks.stream().filter(block -> !block.isOnDisk()).toList();
        long total = near.stream().mapToLong(block -> block.to - block.from).sum();
        int count = (int) Math.min(wanted, total);
        byte[] bytes = new byte[count * width + StateBytes.PADDING_BYTES];
        int taken = 0;
        long passed = 0;
        for (Block block : near) {
            for (long index; taken < count && (index = taken * total / count - passed + block.from) < block.to; ) {
                block.copy((int) index, 1, bytes, taken++ * width);
            }
            passed += block.to - block.from;
        }
        long[] states = new long[count * shape.words()];
        StateBytes.read(shape, bytes, 0, count, states);
        return states;
    }

    /** Returns the states as batches of pending states, which are made as they are asked for. */
    Iterator<byte[]> batches(BatchCodec codec) {
        return Iterators.transform(Iterators.filter(blocks.iterator(), block -> block.from < block.to), block -> {
            byte[] batch = codec.blank(BatchKind.PENDING, block.to - block.from);
            boolean wasOnDisk = block.isOnDisk();
            block.copy(block.from, block.to - block.from, batch, BatchCodec.HEADER_BYTES);
            if (wasOnDisk) {
                block.evict();
            }
            return batch;
        });
    }

    private int scratchStates() {
        int states = Math.ceilDiv(SCRATCH_BYTES, width);
        if (scratch.length == 0) {
            scratch = new byte[states * width + StateBytes.PADDING_BYTES];
        }
        return states;
    }

    private Block blockWithRoom() {
        Block last = blocks.peekLast();
        if (last != null && last.to < last.capacity) {
            return last;
        }
        if (last != null && last.from == 0 && (alwaysOnDisk || memory.isShortOf(0))) {
            last.evict();
        }
        long most = Math.clamp(
                memory.limitBytes() / (alwaysOnDisk ? DISK_BLOCKS_PER_POOL : BLOCKS_PER_POOL),
                LEAST_BLOCK_BYTES,
                MOST_BLOCK_BYTES);
        long bytes = Math.clamp(size * width / BLOCKS_WHILE_GROWING, LEAST_BLOCK_BYTES, most);
        blocks.add(new Block((int) Math.ceilDiv(bytes, width)));
        return blocks.getLast();
    }

    /** Empties it. It may be used again. */
    @Override
    public void close() {
        blocks.forEach(Block::free);
        blocks.clear();
        scratch = new byte[0];
        size = 0;
    }
}
