package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * The homes of the markings that a {@link HomeFinder} has lately passed. The orders of a few urgent steps all lead through the same markings, so
 * most walks soon meet an earlier one. It stays within the processor's second cache. One thread uses it at a time.
 */
final class RecentHomes {
    static final int UNKNOWN = -1;

    private static final int MOST_CELLS = 1 << 16;

    private final int words;

    /** A slot has a marking's words, its home's hash, and how many markings its walk passes, which is 0 if the slot is free. */
    private int[] cells;

    private int slots = 1;
    private long learnt;

    /** For each marking of the unfinished walks: its words, its walk, and how many came before it. */
    private final IntArrayList trail = new IntArrayList();

    RecentHomes(int words) {
        this.words = words;
        cells = new int[words + 2];
    }

    /** Returns the slot of the marking whose words begin at {@code at}, or {@link #UNKNOWN}. */
    int find(int[] markings, int at) {
        int slot = slotOf(markings, at);
        boolean known = ((cells[slot] ^ markings[at]) | (cells[slot + 1] ^ markings[at + 1])) == 0
                && lengthFrom(slot) > 0
                && PackedWords.restEquals(cells, slot, markings, at, words);
        return known ? slot : UNKNOWN;
    }

    int hashIn(int slot) {
        return cells[slot + words];
    }

    /** Returns how many markings lie on the walk from that of a slot to its home, both included. */
    int lengthFrom(int slot) {
        return cells[slot + words + 1];
    }

    /** A walk passes a marking after so many steps. */
    void pass(int[] markings, int at, int walk, int steps) {
        for (int word = 0; word < words; word++) {
            trail.add(markings[at + word]);
        }
        trail.add(walk);
        trail.add(steps);
    }

    /** The walks have ended, with the hashes from {@code first} on and with some lengths. One that was cut short has the length 0. */
    void learn(int[] hashes, int first, int[] lengths) {
        learnt += trail.size();
        if (learnt > cells.length && 2 * cells.length <= MOST_CELLS) {
            slots *= 2;
            cells = new int[slots * (words + 2)];
        }
        int[] passed = trail.elements();
        for (int at = 0; at < trail.size(); at += words + 2) {
            int walk = passed[at + words];
            int slot = slotOf(passed, at);
            PackedWords.copy(passed, at, cells, slot, words);
            cells[slot + words] = hashes[first + walk];
            cells[slot + words + 1] = Math.max(0, lengths[walk] - passed[at + words + 1]);
        }
        trail.clear();
    }

    private int slotOf(int[] markings, int at) {
        return ((int) (PackedWords.hash(markings, at, words) >>> 40) & (slots - 1)) * (words + 2);
    }
}
