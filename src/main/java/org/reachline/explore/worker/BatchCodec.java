package org.reachline.explore.worker;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.table.Shape;
import org.reachline.explore.table.StateBytes;

/**
 * Turns the states of a batch into bytes and back. Used by one thread.
 *
 * <p>To compress, each state is replaced by its difference from the one before, and the bytes are regrouped by their
 * position in the state: the parts that neighbours share become runs of zeros.
 */
final class BatchCodec implements AutoCloseable {
    private static final byte PLAIN = 0;
    private static final byte COMPRESSED = 1;
    private static final int MIN_COMPRESSED_BYTES = 1024;
    private static final int LEVEL = 1;
    // Densely packed states hardly compress, so after a poor result this many batches travel plain.
    private static final int RESTING_BATCHES = 64;
    private static final double WORTHWHILE_RATIO = 0.8;

    private final Shape shape;
    private @Nullable ZstdCompressCtx compressor;
    private @Nullable ZstdDecompressCtx decompressor;
    private byte[] planes = {};
    private int resting;

    BatchCodec(Shape shape) {
        this.shape = shape;
    }

    byte[] encode(long[] states, int count, boolean compress) {
        int length = count * shape.bytes();
        if (!compress || length < MIN_COMPRESSED_BYTES || rests()) {
            byte[] bytes = new byte[1 + length + StateBytes.PADDING_BYTES];
            bytes[0] = PLAIN;
            StateBytes.write(shape, states, count, bytes, 1);
            return bytes;
        }
        if (compressor == null) {
            compressor = new ZstdCompressCtx().setLevel(LEVEL);
        }
        reserve(length);
        for (int plane = 0; plane < shape.bytes(); plane++) {
            split(states, count, plane);
        }
        byte[] bytes = new byte[1 + (int) Zstd.compressBound(length)];
        bytes[0] = COMPRESSED;
        int compressed = compressor.compressByteArray(bytes, 1, bytes.length - 1, planes, 0, length);
        resting = compressed > WORTHWHILE_RATIO * length ? RESTING_BATCHES : 0;
        return Arrays.copyOf(bytes, 1 + compressed);
    }

    private boolean rests() {
        resting = Math.max(0, resting - 1);
        return resting > 0;
    }

    void decode(byte[] bytes, int count, long[] states) {
        if (bytes[0] == PLAIN) {
            StateBytes.read(shape, bytes, 1, count, states);
            return;
        }
        if (decompressor == null) {
            decompressor = new ZstdDecompressCtx();
        }
        int length = count * shape.bytes();
        reserve(length);
        checkState(
                decompressor.decompressByteArray(planes, 0, length, bytes, 1, bytes.length - 1) == length,
                "a batch is short");
        Arrays.fill(states, 0, count * shape.words(), 0);
        for (int plane = 0; plane < shape.bytes(); plane++) {
            join(states, count, plane);
        }
    }

    private void reserve(int length) {
        if (planes.length < length) {
            planes = new byte[2 * length];
        }
    }

    private void split(long[] states, int count, int plane) {
        int words = shape.words();
        int shift = plane % Long.BYTES * Byte.SIZE;
        long previous = 0;
        for (int state = 0; state < count; state++) {
            long word = states[state * words + plane / Long.BYTES];
            planes[plane * count + state] = (byte) ((word ^ previous) >>> shift);
            previous = word;
        }
    }

    private void join(long[] states, int count, int plane) {
        int words = shape.words();
        int shift = plane % Long.BYTES * Byte.SIZE;
        long value = 0;
        for (int state = 0; state < count; state++) {
            value ^= planes[plane * count + state] & 0xFF;
            states[state * words + plane / Long.BYTES] |= value << shift;
        }
    }

    @Override
    public void close() {
        if (compressor != null) {
            compressor.close();
        }
        if (decompressor != null) {
            decompressor.close();
        }
    }
}
