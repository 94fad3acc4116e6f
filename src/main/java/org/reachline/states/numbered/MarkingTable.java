package org.reachline.states.numbered;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.reachline.states.part.MarkingKeys;

/**
 * All reachable markings of one configuration, sorted, in a mapped file. A row has a marking's key, the rank that its first state has
 * among all states of the graph, and its set. Thread-safe.
 */
final class MarkingTable {
    final int configuration;
    final MarkingKeys keys;

    /** The timed places, in the order of their clocks. */
    final int[] timedPlaces;

    final long endRank;

    private final MemorySegment words;
    private final int keyWords;
    private final int stride;
    private final long rows;

    MarkingTable(int configuration, MarkingKeys keys, int[] timedPlaces, MemorySegment words, long endRank) {
        this.configuration = configuration;
        this.keys = keys;
        this.timedPlaces = timedPlaces;
        this.words = words;
        this.endRank = endRank;
        keyWords = keys.words();
        stride = strideOf(keys);
        rows = words.byteSize() / Long.BYTES / stride;
    }

    static int strideOf(MarkingKeys keys) {
        return keys.words() + 2;
    }

    void readKey(long row, long[] key) {
        for (int word = 0; word < keyWords; word++) {
            key[word] = word(row, word);
        }
    }

    /** The row may be the one after the last. */
    long firstRank(long row) {
        return row == rows ? endRank : word(row, keyWords);
    }

    long setOf(long row) {
        return word(row, keyWords + 1);
    }

    /** Returns the row of the state with a rank. */
    long rowAt(long rank) {
        long row = 0;
        for (long count = rows; count > 1; count -= count >> 1) {
            row += firstRank(row + (count >> 1)) <= rank ? count >> 1 : 0;
        }
        return row;
    }

    /** Returns the row with a key, or -1. It is quick if that is a little after {@code near}. */
    long find(long[] key, long near) {
        long low = 0;
        long end = near;
        if (compare(near, key) <= 0) {
            low = near;
            long step = 1;
            for (; low + step < rows && compare(low + step, key) <= 0; step *= 2) {
                low += step;
            }
            end = Math.min(rows, low + step);
        }
        for (long count = end - low; count > 1; count -= count >> 1) {
            low += compare(low + (count >> 1), key) <= 0 ? count >> 1 : 0;
        }
        return compare(low, key) == 0 ? low : -1;
    }

    private long compare(long row, long[] key) {
        long order = word(row, 0) - key[0];
        for (int word = 1; order == 0 && word < keyWords; word++) {
            order = word(row, word) - key[word];
        }
        return order;
    }

    private long word(long row, int word) {
        return words.getAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, row * stride + word);
    }
}
