package org.reachline.explore.worker;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.reachline.platform.concurrent.ThreadStarter;

/** The content of a checkpoint's file: one batch, which is compressed just if that makes it shorter, and then the complement of its length. */
final class BatchFile {
    private static final int LEVEL = 1;
    private static final int SAMPLE_BYTES = 16 << 10;

    // A batch that keeps more of its size takes longer to compress than to write, or than to write and copy to another
    // node.
    private static final double LARGEST_USEFUL_RATIO = 0.45;
    private static final double LARGEST_USEFUL_RATIO_IF_COPIED = 0.7;

    private BatchFile() {}

    /** Links the compressor in the background. That takes a fifth of a second, for which a whole team would wait. */
    static void prepare() {
        ThreadStarter.start("preload", () -> Zstd.compress(new byte[1], LEVEL));
    }

    /** Compresses a batch if a sample of it shrinks enough.  */
    static byte[] of(ByteBuffer batch, boolean copied) {
        double ratio = copied ? LARGEST_USEFUL_RATIO_IF_COPIED : LARGEST_USEFUL_RATIO;
        int length = batch.limit();
        if (length >= 2 * SAMPLE_BYTES
                && compress(batch, length / 2, SAMPLE_BYTES).limit() < ratio * SAMPLE_BYTES) {
            ByteBuffer compressed = compress(batch, 0, length);
            if (compressed.limit() < length) {
                return withLength(compressed, length);
            }
        }
        return withLength(batch, length);
    }

    static byte[] uncompressed(byte[] batch) {
        return withLength(ByteBuffer.wrap(batch), batch.length);
    }

    /** Returns nothing if the content is not of this form. */
    static Optional<byte[]> batchIn(byte[] content) {
        int stored = content.length - Integer.BYTES;
        int length = stored < 0 ? -1 : ~ByteBuffer.wrap(content).getInt(stored);
        if (length < 0) {
            return Optional.empty();
        }
        byte[] bytes = Arrays.copyOf(content, stored);
        try {
            return Optional.of(length == stored ? bytes : Zstd.decompress(bytes, length));
        } catch (ZstdException _) {
            return Optional.empty();
        }
    }

    private static ByteBuffer compress(ByteBuffer batch, int from, int length) {
        byte[] room = new byte[Math.toIntExact(Zstd.compressBound(length))];
        long used =
                Zstd.compressByteArray(room, 0, room.length, batch.array(), batch.arrayOffset() + from, length, LEVEL);
        return ByteBuffer.wrap(room, 0, Math.toIntExact(used));
    }

    private static byte[] withLength(ByteBuffer stored, int length) {
        return ByteBuffer.allocate(stored.limit() + Integer.BYTES)
                .put(stored)
                .putInt(~length)
                .array();
    }
}
