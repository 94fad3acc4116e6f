package org.reachline.states.part;

import java.util.Arrays;

/**
 * Packs the markings of one configuration into <i>keys</i> of a few words, with some bits for each place. Immutable.
 *
 * <p>Keys compare, word by word, as their markings do place by place. So that order does not depend on the widths. No word is
 * negative and no place lies across two words, so a step changes each word by a constant.
 */
public final class MarkingKeys {
    private static final int USED_BITS = Long.SIZE - 1;

    private final int[] widths;
    private final int[] wordOf;
    private final int[] shifts;
    private final int words;

    public MarkingKeys(int[] widths) {
        this.widths = widths.clone();
        wordOf = new int[widths.length];
        shifts = new int[widths.length];
        int word = 0;
        int free = USED_BITS;
        for (int place = 0; place < widths.length; place++) {
            if (widths[place] > free) {
                word++;
                free = USED_BITS;
            }
            free -= widths[place];
            wordOf[place] = word;
            shifts[place] = free;
        }
        words = word + 1;
    }

    public int words() {
        return words;
    }

    public int placeCount() {
        return widths.length;
    }

    /** Writes a marking's key, and returns whether the marking fits. */
    public boolean pack(int[] tokens, long[] key) {
        Arrays.fill(key, 0, words, 0);
        int excess = 0;
        for (int place = 0; place < widths.length; place++) {
            excess |= tokens[place] >>> widths[place];
            add(key, place, tokens[place]);
        }
        return excess == 0;
    }

    /** Adds some tokens to a key, or takes them if they are negative. */
    public void add(long[] key, int place, long tokens) {
        key[wordOf[place]] += tokens << shifts[place];
    }

    public void unpack(long[] key, int[] tokens) {
        for (int place = 0; place < widths.length; place++) {
            tokens[place] = tokensOf(key, place);
        }
    }

    public int tokensOf(long[] key, int place) {
        return (int) (key[wordOf[place]] >>> shifts[place] & (1L << widths[place]) - 1);
    }
}
