package org.reachline.compose;

/**
 * Tells how ordinary a state is among those of its group that came before, by how often its rarest pair of values on
 * nearby levels has occurred. Pairs can share a counter, so something new may be taken for old. Not thread-safe.
 */
final class StateNovelty {
    private static final int HASH_BITS = 20;
    static final int BYTES = 1 << HASH_BITS;
    private static final int NEARBY_LEVELS = 8;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final byte[] occurrences = new byte[BYTES];

    /** Adds a number to a hash, whose high bits are the best. */
    static long mix(long hash, int value) {
        return (Long.rotateLeft(hash, 29) + value + 1) * MIXER;
    }

    /** Counts a state, and returns the bit length of its rarest pair's count so far: 0 if it has a new pair. */
    int add(long group, int[] state) {
        int rarest = Byte.MAX_VALUE;
        for (int level = 0; level < state.length; level++) {
            long single = mix(mix(group, level), state[level]);
            for (int other = Math.max(0, level - NEARBY_LEVELS); other <= level; other++) {
                int slot = (int) (mix(single + other, state[other]) >>> (Long.SIZE - HASH_BITS));
                rarest = Math.min(rarest, occurrences[slot]);
                occurrences[slot] = (byte) Math.min(occurrences[slot] + 1, Byte.MAX_VALUE);
            }
        }
        return Integer.SIZE - Integer.numberOfLeadingZeros(rarest);
    }
}
