package org.reachline.cluster.protocol;

import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Cuts bytes where a rolling hash of the last 64 has a rare value, so that an edit moves only the cuts next to it. The
 * hash is the Gear hash. The cuts go into a job's fingerprint.
 */
final class Chunks {
    private static final int LEAST_SPACING_BYTES = 16 << 10;

    /** More chunks would make an edit cheaper to store, and a model that shares nothing dearer to keep track of. */
    private static final int USUAL_CHUNKS = 24;

    /** A chunk is at most this many times shorter or longer than the spacing, unless it is the last. */
    private static final int SPREAD = 4;

    static final int MOST_CHUNKS = SPREAD * USUAL_CHUNKS + 1;

    private static final long[] GEAR = new SplittableRandom(0).longs(256).toArray();

    private Chunks() {}

    static List<byte[]> of(byte[] bytes) {
        int spacing =
                IntMath.ceilingPowerOfTwo(Math.max(LEAST_SPACING_BYTES, Math.ceilDiv(bytes.length, USUAL_CHUNKS)));
        long highBits = ~(-1L >>> Integer.numberOfTrailingZeros(spacing));
        List<byte[]> chunks = new ArrayList<>();
        for (int start = 0; start < bytes.length; ) {
            int end = cut(bytes, start + spacing / SPREAD, Math.min(bytes.length, start + spacing * SPREAD), highBits);
            chunks.add(Arrays.copyOfRange(bytes, start, end));
            start = end;
        }
        return chunks;
    }

    private static int cut(byte[] bytes, int earliest, int latest, long highBits) {
        long hash = 0;
        for (int at = earliest; at < latest; at++) {
            hash = (hash << 1) + GEAR[bytes[at] & 0xFF];
            if ((hash & highBits) == 0) {
                return at + 1;
            }
        }
        return latest;
    }
}
