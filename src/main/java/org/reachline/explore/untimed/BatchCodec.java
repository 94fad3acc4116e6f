package org.reachline.explore.untimed;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.reachline.explore.untimed.table.StateBytes;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.platform.store.Cbor;
import org.reachline.states.graph.Tally;

/**
 * Turns states into batches and back. Immutable.
 *
 * <p>Successors are written so that they compress: each is replaced by its difference from the one before, and the
 * bytes are regrouped by their position in the state. The parts that neighbours share become runs of zeros. Other
 * states are written one after the other.
 */
final class BatchCodec {
    static final int HEADER_BYTES = 1;

    private final StateWidths shape;

    BatchCodec(StateWidths shape) {
        this.shape = shape;
    }

    int lengthOf(int states) {
        return HEADER_BYTES + states * shape.bytes() + StateBytes.PADDING_BYTES;
    }

    int countOf(byte[] batch) {
        return (batch.length - lengthOf(0)) / shape.bytes();
    }

    /** Returns a batch with room for some states. */
    byte[] blank(BatchKind kind, int states) {
        byte[] batch = new byte[lengthOf(states)];
        batch[0] = kind.code();
        return batch;
    }

    byte[] write(BatchKind kind, long[] states, int count) {
        byte[] batch = blank(kind, count);
        if (kind == BatchKind.SUCCESSORS) {
            for (int plane = 0; plane < shape.bytes(); plane++) {
                split(states, count, plane, batch);
            }
        } else {
            StateBytes.write(shape, states, count, batch, HEADER_BYTES);
        }
        return batch;
    }

    /** Names the owner whose states have a batch of successors, in bytes that those leave free. */
    static void sign(byte[] successors, int sender) {
        ByteBuffer.wrap(successors).putInt(successors.length - Integer.BYTES, sender);
    }

    static int senderOf(byte[] successors) {
        return ByteBuffer.wrap(successors).getInt(successors.length - Integer.BYTES);
    }

    /** Reads all the states of a batch. */
    void read(byte[] batch, long[] states) {
        int count = countOf(batch);
        if (BatchKind.of(batch) == BatchKind.SUCCESSORS) {
            Arrays.fill(states, 0, count * shape.words(), 0);
            for (int plane = 0; plane < shape.bytes(); plane++) {
                join(batch, count, plane, states);
            }
        } else {
            StateBytes.read(shape, batch, HEADER_BYTES, count, states);
        }
    }

    static byte[] write(List<Tally> tallies) {
        return Bytes.concat(new byte[] {BatchKind.TALLIES.code()}, Cbor.write(tallies));
    }

    static List<Tally> readTallies(byte[] batch) {
        return List.of(Cbor.read(Arrays.copyOfRange(batch, HEADER_BYTES, batch.length), Tally[].class));
    }

    private void split(long[] states, int count, int plane, byte[] batch) {
        int words = shape.words();
        int shift = plane % Long.BYTES * Byte.SIZE;
        int start = HEADER_BYTES + plane * count;
        long previous = 0;
        for (int state = 0, at = plane / Long.BYTES; state < count; state++, at += words) {
            batch[start + state] = (byte) ((states[at] ^ previous) >>> shift);
            previous = states[at];
        }
    }

    private void join(byte[] batch, int count, int plane, long[] states) {
        int words = shape.words();
        int shift = plane % Long.BYTES * Byte.SIZE;
        int start = HEADER_BYTES + plane * count;
        long value = 0;
        for (int state = 0, at = plane / Long.BYTES; state < count; state++, at += words) {
            value ^= batch[start + state] & 0xFF;
            states[at] |= value << shift;
        }
    }
}
