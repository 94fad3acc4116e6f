package org.reachline.states.symbolic.marking;

/**
 * Operations on strings of a few ints, such as packed markings, that lie within larger arrays. A loop over two words costs
 * several times its work. So every string has at least two, and only the further ones are gone through in loops.
 */
public final class PackedWords {
    public static final int FEWEST = 2;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private PackedWords() {}

    /** Returns a hash whose high bits are the best. */
    public static long hash(int[] words, int at, int length) {
        long hash = (((long) words[at + 1] << Integer.SIZE) + words[at]) * MULTIPLIER;
        for (int word = FEWEST; word < length; word++) {
            hash = (Long.rotateLeft(hash, Integer.SIZE) + words[at + word]) * MULTIPLIER;
        }
        return (hash ^ hash >>> Integer.SIZE) * 0xBF58476D1CE4E5B9L;
    }

    public static void copy(int[] source, int from, int[] target, int to, int length) {
        target[to] = source[from];
        target[to + 1] = source[from + 1];
        if (length > FEWEST) {
            System.arraycopy(source, from + FEWEST, target, to + FEWEST, length - FEWEST);
        }
    }

    /** Returns 0 just if no bit is set in both. */
    static int commonBits(int[] one, int oneAt, int[] other, int otherAt, int length) {
        int common = (one[oneAt] & other[otherAt]) | (one[oneAt + 1] & other[otherAt + 1]);
        for (int word = FEWEST; word < length; word++) {
            common |= one[oneAt + word] & other[otherAt + word];
        }
        return common;
    }

    /** Compares all but the first two words. */
    public static boolean restEquals(int[] one, int oneAt, int[] other, int otherAt, int length) {
        int word = FEWEST;
        while (word < length && one[oneAt + word] == other[otherAt + word]) {
            word++;
        }
        return word == length;
    }
}
