package org.reachline.explore.worker;

import com.github.luben.zstd.Zstd;
import org.reachline.explore.message.Batch;

/** Compresses batches for the network and for files. */
final class Compression {
    private static final int LEVEL = 1;
    private static final int LEAST_BYTES = 1024;

    private Compression() {}

    static Batch plain(int owner, byte[] states) {
        return new Batch(owner, 0, states);
    }

    static Batch compressed(int owner, byte[] states) {
        return states.length < LEAST_BYTES
                ? plain(owner, states)
                : new Batch(owner, states.length, Zstd.compress(states, LEVEL));
    }

    static byte[] statesOf(Batch batch) {
        return batch.plainLength() == 0 ? batch.content() : Zstd.decompress(batch.content(), batch.plainLength());
    }
}
