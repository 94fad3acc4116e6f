package org.reachline.explore.worker;

import com.github.luben.zstd.Zstd;
import org.reachline.explore.message.Batch;

/** Compresses batches for the network and for files. */
final class Compression {
    private static final int LEVEL = 1;

    /** A message that is smaller than this costs no more than an empty one. */
    private static final int LEAST_BYTES = 16 << 10;

    private Compression() {}

    static Batch plain(byte[] states) {
        return new Batch(0, states);
    }

    static Batch compressed(byte[] states) {
        return states.length < LEAST_BYTES ? plain(states) : new Batch(states.length, Zstd.compress(states, LEVEL));
    }

    static byte[] statesOf(Batch batch) {
        return batch.plainLength() == 0 ? batch.content() : Zstd.decompress(batch.content(), batch.plainLength());
    }
}
