package org.reachline.explore.untimed;

import java.util.Arrays;
import java.util.Optional;
import org.reachline.explore.untimed.table.StateBytes;
import org.reachline.explore.untimed.table.StateWidths;

/** Gathers the states that enter an owner's visited set into batches for its log. One thread uses it. */
final class StateLog {
    private final int fullBytes;
    private final StateWidths shape;
    private final BatchCodec codec;
    private byte[] batch;
    private int size;

    StateLog(StateWidths shape, int fullBytes) {
        this.fullBytes = fullBytes;
        this.shape = shape;
        codec = new BatchCodec(shape);
        batch = codec.blank(BatchKind.KNOWN, 0);
    }

    void add(long[] states, int count) {
        int length = codec.lengthOf(size + count);
        if (batch.length < length) {
            batch = Arrays.copyOf(batch, length + Math.min(length, fullBytes / 8));
        }
        StateBytes.write(shape, states, count, batch, BatchCodec.HEADER_BYTES + size * shape.bytes());
        size += count;
    }

    /** Drops the states that have not been taken. */
    void clear() {
        size = 0;
    }

    Optional<byte[]> take(boolean evenIfSmall) {
        int length = codec.lengthOf(size);
        if (size == 0 || (length < fullBytes && !evenIfSmall)) {
            return Optional.empty();
        }
        size = 0;
        return Optional.of(Arrays.copyOf(batch, length));
    }
}
