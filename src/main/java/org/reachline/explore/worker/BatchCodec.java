package org.reachline.explore.worker;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.reachline.explore.table.Packing;
import org.reachline.explore.table.Shape;

/** Turns the states of a batch into bytes and back. Used by one thread. */
final class BatchCodec {
    private static final byte PLAIN = 0;
    private static final byte PLANES = 1;
    private static final int MIN_COMPRESSED_STATES = 64;
    private static final int LEVEL = 1;
    private static final int MODE = Integer.getInteger("codec", 1);

    private final Shape shape;

    BatchCodec(Shape shape) {
        this.shape = shape;
    }

    /** Encodes states; {@code compress} is worth its time only for the network. */
    byte[] encode(long[] states, int count, boolean compress) {
        if (!compress || MODE == 0 || count < MIN_COMPRESSED_STATES) {
            byte[] bytes = new byte[1 + count * shape.bytes() + Packing.PADDING_BYTES];
            Packing.write(shape, states, count, bytes, 1);
            return bytes;
        }
        int words = shape.words();
        if (MODE == 2 && words == 1) {
            Arrays.sort(states, 0, count);
            for (int i = count - 1; i > 0; i--) {
                states[i] -= states[i - 1];
            }
        }
        if (MODE == 3) {
            for (int i = count * words - 1; i >= words; i--) {
                states[i] ^= states[i - words];
            }
        }
        byte[] planes = new byte[count * shape.bytes()];
        for (int plane = 0; plane < shape.bytes(); plane++) {
            for (int state = 0; state < count; state++) {
                planes[plane * count + state] =
                        (byte) (states[state * words + plane / Long.BYTES] >>> (plane * Byte.SIZE));
            }
        }
        byte[] packed = Zstd.compress(planes, LEVEL);
        return ByteBuffer.allocate(1 + packed.length).put(PLANES).put(packed).array();
    }

    void decode(byte[] bytes, int count, long[] states) {
        if (bytes[0] == PLAIN) {
            Packing.read(shape, bytes, 1, count, states);
            return;
        }
        int words = shape.words();
        byte[] planes = Zstd.decompress(Arrays.copyOfRange(bytes, 1, bytes.length), count * shape.bytes());
        Arrays.fill(states, 0, count * words, 0);
        for (int plane = 0; plane < shape.bytes(); plane++) {
            for (int state = 0; state < count; state++) {
                states[state * words + plane / Long.BYTES] |=
                        (planes[plane * count + state] & 0xFFL) << (plane * Byte.SIZE);
            }
        }
        if (MODE == 2 && words == 1) {
            for (int i = 1; i < count; i++) {
                states[i] += states[i - 1];
            }
        }
        if (MODE == 3) {
            for (int i = words; i < count * words; i++) {
                states[i] ^= states[i - words];
            }
        }
    }
}
