package org.reachline.explore.words;

import static org.reachline.explore.words.LetterWriter.COUNT_SHIFT;
import static org.reachline.explore.words.LetterWriter.DEPTH_SHIFT;
import static org.reachline.explore.words.LetterWriter.INT;
import static org.reachline.explore.words.LetterWriter.KEY_BYTES_SHIFT;
import static org.reachline.explore.words.LetterWriter.KIND_SHIFT;
import static org.reachline.explore.words.LetterWriter.LONG;
import static org.reachline.explore.words.LetterWriter.LONGEST_RUN;
import static org.reachline.explore.words.LetterWriter.RUN_SHIFT;
import static org.reachline.explore.words.LetterWriter.SHARD_SHIFT;

import org.reachline.platform.memory.RawMemory;
import org.reachline.states.words.WordList;

/** Reads what a {@link LetterWriter} has written, a few letters at a time. Those are named by their indexes. One thread uses it at a time. */
final class LetterReader {
    private static final LetterKind[] KINDS = LetterKind.values();

    /** The words of each letter's marking in turn. */
    final int[] markings;

    int size;

    private final int markingWords;
    private final long[] headings;

    /** Where the words of each begin. */
    private final int[] starts;

    private final int[] lengths;

    private byte[] bytes = {};
    private int position;
    private int end;

    LetterReader(int markingWords, int atOnce) {
        this.markingWords = markingWords;
        markings = new int[markingWords * atOnce];
        headings = new long[atOnce];
        lengths = new int[atOnce];
        starts = new int[atOnce];
    }

    static boolean hasLetters(byte[] batch) {
        return (batch[0] & 1) != 0;
    }

    /** Lists the words of some letters, which have been {@link #copyWords copied} to an address. */
    static void readWords(long address, int length, int keyBytes, WordList list) {
        int parts = Math.ceilDiv(keyBytes, Long.BYTES);
        list.makeRoom(parts, length / keyBytes);
        long bits = WordTables.firstPartBits(keyBytes);
        long[] keys = list.keys[0];
        int size = list.size;
        for (long at = address; at < address + length; size++) {
            keys[size] = RawMemory.get(at) & bits;
            for (int part = 1; part < parts; part++) {
                list.keys[part][size] = RawMemory.get(at + (long) part * Long.BYTES);
            }
            long code = RawMemory.get(at + keyBytes);
            int run = (int) code >>> RUN_SHIFT & LONGEST_RUN;
            int isLong = (run - 1) >> 31;
            list.masks[size] = ((1 << run) - 1) << (int) code | ((int) (code >>> Byte.SIZE) & isLong);
            at += keyBytes + 1 + (Integer.BYTES & isLong);
        }
        list.size = size;
    }

    void open(byte[] batch, int length) {
        bytes = batch;
        position = 0;
        end = length;
    }

    /** Turns to the next few letters, and returns false if there are none. */
    boolean readSome() {
        for (size = 0; size < headings.length && position < end; size++) {
            headings[size] = (long) LONG.get(bytes, position);
            lengths[size] = (int) INT.get(bytes, position + Long.BYTES);
            position += Long.BYTES + Integer.BYTES;
            for (int word = 0; word < markingWords; word++, position += Integer.BYTES) {
                markings[size * markingWords + word] = (int) INT.get(bytes, position);
            }
            starts[size] = position;
            position += wordBytes(size);
        }
        return size > 0;
    }

    LetterKind kind(int letter) {
        return KINDS[field(letter, KIND_SHIFT, SHARD_SHIFT)];
    }

    int shard(int letter) {
        return field(letter, SHARD_SHIFT, DEPTH_SHIFT);
    }

    int depth(int letter) {
        return field(letter, DEPTH_SHIFT, COUNT_SHIFT);
    }

    int count(int letter) {
        return field(letter, COUNT_SHIFT, KEY_BYTES_SHIFT);
    }

    int keyBytes(int letter) {
        return field(letter, KEY_BYTES_SHIFT, Long.SIZE);
    }

    /** Returns the length of all its words. */
    int wordBytes(int letter) {
        return lengths[letter];
    }

    void copyWords(int letter, long address) {
        RawMemory.copy(bytes, starts[letter], address, wordBytes(letter));
    }

    /** Adds a letter to another batch. */
    void copy(int letter, LetterWriter writer) {
        int before = (1 + markingWords) * Integer.BYTES;
        writer.add(headings[letter], bytes, starts[letter] - before, before + wordBytes(letter));
    }

    /** The letter was written with the shard 0. */
    void setShard(int letter, int shard) {
        headings[letter] |= (long) shard << SHARD_SHIFT;
    }

    private int field(int letter, int shift, int nextShift) {
        return (int) (headings[letter] >>> shift) & (1 << (nextShift - shift)) - 1;
    }
}
