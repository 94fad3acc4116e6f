package org.reachline.explore.worker;

import com.github.luben.zstd.Zstd;
import org.reachline.explore.message.Batch;

/** Compresses batches for the network. One thread uses an instance at a time. */
final class Compression {
    private static final int LEVEL = 1;

    /** A message that is smaller than this costs no more than an empty one. */
    private static final int LEAST_BYTES = 16 << 10;

    /** A batch that keeps more of its size has cost more to compress than it saves on the way. */
    private static final double LARGEST_USEFUL_RATIO = 0.7;

    private static final int PLAIN_AFTER_FAILURE = 32;

    private int plainLeft;

    /** Compresses a batch, unless that has lately gained little. */
    Batch ifWorthwhile(byte[] states) {
        if (states.length < LEAST_BYTES || plainLeft-- > 0) {
            return plain(states);
        }
        Batch batch = new Batch(states.length, Zstd.compress(states, LEVEL));
        plainLeft = batch.content().length > LARGEST_USEFUL_RATIO * states.length ? PLAIN_AFTER_FAILURE : 0;
        return batch;
    }

    static Batch plain(byte[] states) {
        return new Batch(0, states);
    }

    static byte[] statesOf(Batch batch) {
        return batch.plainLength() == 0 ? batch.content() : Zstd.decompress(batch.content(), batch.plainLength());
    }
}
