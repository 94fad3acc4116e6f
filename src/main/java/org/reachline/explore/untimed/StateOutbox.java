package org.reachline.explore.untimed;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.SliceTree;
import org.reachline.explore.untimed.table.StateWidths;

/** States of one kind that wait to leave, in a buffer for each owner under one map. One thread uses it. */
final class StateOutbox {
    private static final int FIRST_STATES = 16;
    private static final int LARGE_WORDS = 1 << 16;
    private static final int LARGE_WORDS_PER_OWNER = 1 << 9;

    private final BatchKind kind;
    private final BatchCodec codec;
    private final LowBitsHash hash;
    private final short[] owners;
    private final int self;
    private final int words;
    private boolean ownsAll;
    private @Nullable SliceTree slices;
    private long[][] buffers;
    private int[] lengths;
    private int waitingWords;

    StateOutbox(BatchKind kind, StateWidths shape, ShardMap map, int self) {
        this.kind = kind;
        this.self = self;
        codec = new BatchCodec(shape);
        hash = new LowBitsHash(shape, LowBitsHash.bitsOf(shape, map.function()));
        owners = map.owners();
        words = shape.words();
        int last = self;
        boolean anyOther = false;
        for (short owner : owners) {
            last = Math.max(last, owner);
            anyOther |= owner != self;
        }
        ownsAll = !anyOther;
        buffers = new long[last + 1][0];
        lengths = new int[last + 1];
    }

    /** See {@link org.reachline.explore.shard.MemoryShards#confine}. */
    void confine(SliceTree tree) {
        slices = tree;
        ownsAll = false;
        buffers = new long[Math.max(lengths.length, tree.lastOwner() + 1)][0];
        lengths = new int[buffers.length];
    }

    boolean isEmpty() {
        return waitingWords == 0;
    }

    /** Returns the most that the waiting states take, in buffers that double and in their batches. */
    long bytesToLeave() {
        return 3L * Long.BYTES * waitingWords;
    }

    boolean isLarge() {
        return waitingWords >= LARGE_WORDS + LARGE_WORDS_PER_OWNER * lengths.length;
    }

    /** Takes other owners' states out of the first {@code count}, and returns how many stay, at the front. */
    int takeForeign(long[] states, int count) {
        if (ownsAll) {
            return count;
        }
        SliceTree tree = slices;
        // Own states pass through a buffer too, since a branch on the owner could not be predicted.
        for (int offset = 0; offset < count * words; offset += words) {
            int owner = owners[hash.shardOf(states, offset)];
            add(tree == null || owner != self ? owner : tree.ownerOf(states, offset), states, offset);
        }
        int keptWords = 0;
        if (self >= 0) {
            keptWords = lengths[self];
            lengths[self] = 0;
            System.arraycopy(buffers[self], 0, states, 0, keptWords);
        }
        waitingWords += count * words - keptWords;
        return keptWords / words;
    }

    /** Takes a state if it is another owner's, and returns whether it is. */
    boolean takeIfForeign(long[] state) {
        int owner = owners[hash.shardOf(state, 0)];
        if (owner != self) {
            add(owner, state, 0);
            waitingWords += words;
        }
        return owner != self;
    }

    void drain(ShardExchange.Outlet outlet) {
        for (int owner = 0; owner < lengths.length && waitingWords > 0; owner++) {
            if (lengths[owner] > 0) {
                outlet.send(owner, codec.write(kind, buffers[owner], lengths[owner] / words));
                waitingWords -= lengths[owner];
                lengths[owner] = 0;
                // A file of a checkpoint may be all for one owner, and the next all for another.
                if (buffers[owner].length > 4 * LARGE_WORDS / Math.sqrt(lengths.length)) {
                    buffers[owner] = new long[0];
                }
            }
        }
    }

    private void add(int owner, long[] states, int offset) {
        long[] buffer = buffers[owner];
        int length = lengths[owner];
        if (length == buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(FIRST_STATES * words, 2 * length));
            buffers[owner] = buffer;
        }
        buffer[length] = states[offset];
        for (int word = 1; word < words; word++) {
            buffer[length + word] = states[offset + word];
        }
        lengths[owner] = length + words;
    }
}
