package org.reachline.states.part;

import it.unimi.dsi.fastutil.ints.IntList;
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
    private final int[] placeOfBit;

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
        placeOfBit = new int[words * Long.SIZE];
        for (int place = 0; place < widths.length; place++) {
            int first = wordOf[place] * Long.SIZE + shifts[place];
            Arrays.fill(placeOfBit, first, first + widths[place], place);
        }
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

    /** Turns a key and its tokens into those of another key, and adds the places that differ to a list. */
    public void change(long[] key, long[] next, int[] tokens, IntList changed) {
        for (int word = 0; word < words; word++) {
            for (long bits = key[word] ^ next[word]; bits != 0; ) {
                int place = placeOfBit[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
                bits &= -1L << (shifts[place] + widths[place]);
                tokens[place] = tokensOf(next, place);
                changed.add(place);
            }
            key[word] = next[word];
        }
    }

    int wordOf(int place) {
        return wordOf[place];
    }

    int widthOf(int place) {
        return widths[place];
    }

    public int tokensOf(long[] key, int place) {
        return (int) (key[wordOf[place]] >>> shifts[place] & (1L << widths[place]) - 1);
    }
}
