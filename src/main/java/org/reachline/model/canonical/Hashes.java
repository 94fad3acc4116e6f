package org.reachline.model.canonical;

/** Hashes that are the same in every process. They steer a labelling and never decide equality. */
public final class Hashes {
    private Hashes() {}

    /** Hashes a sequence. To hash a multiset, add up the hashes of its members. */
    public static long of(long... values) {
        long hash = values.length;
        for (long value : values) {
            hash = mix(hash, value);
        }
        return hash;
    }

    /** Extends a sequence's hash by one value, with the finaliser of SplitMix64. */
    static long mix(long hash, long value) {
        long mixed = (hash + 1) * 0x9E3779B97F4A7C15L + value;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
