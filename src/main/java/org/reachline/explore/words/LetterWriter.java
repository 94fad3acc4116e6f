package org.reachline.explore.words;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.words.WordList;

/**
 * Gathers letters into a batch, which stands alone. One thread uses it at a time.
 *
 * <p>A letter is a long, an int with the length of its words, its marking, and then each word's key and mask. The long has, from its lowest bit: a 1, by which
 * the batch is known, the kind, the shard, the depth, the number of words and the length of a key. Most masks are a run of at most seven bits,
 * and take one byte: the run's length above its first bit. Any other mask follows a byte of 0.
 */
final class LetterWriter {
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    static final int KIND_SHIFT = 1;
    static final int SHARD_SHIFT = 3;
    static final int DEPTH_SHIFT = 19;
    static final int COUNT_SHIFT = 35;
    static final int KEY_BYTES_SHIFT = 47;

    static final int RUN_SHIFT = 5;
    static final int LONGEST_RUN = 7;

    private static final int MOST_DEPTH = (1 << (COUNT_SHIFT - DEPTH_SHIFT)) - 1;
    private static final int MOST_WORDS = (1 << (KEY_BYTES_SHIFT - COUNT_SHIFT)) - 1;

    byte[] bytes = {};
    int size;

    private final int markingWords;
    private final MemoryAccount memory;

    LetterWriter(int markingWords, MemoryAccount memory) {
        this.markingWords = markingWords;
        this.memory = memory;
    }

    /** Returns the long of a letter, but for the number of words. */
    @SuppressWarnings("EnumOrdinal") // Only the same build reads a batch.
    static long heading(LetterKind kind, int shard, int depth, int keyBytes) {
        return 1
                | (long) kind.ordinal() << KIND_SHIFT
                | (long) shard << SHARD_SHIFT
                | (long) Math.min(depth, MOST_DEPTH) << DEPTH_SHIFT
                | (long) keyBytes << KEY_BYTES_SHIFT;
    }

    /** Adds one letter or more with a stretch of a list, for the marking that begins at {@code at}. */
    void add(long heading, int[] markings, int at, WordList words, int from, int to) {
        int next = from;
        do {
            next = addSome(heading, markings, at, words, next, to);
        } while (next < to);
    }

    /** Adds a letter, all of which but its long is a part of an array. */
    void add(long heading, byte[] rest, int from, int length) {
        makeRoom((long) Long.BYTES + length);
        LONG.set(bytes, size, heading);
        System.arraycopy(rest, from, bytes, size + Long.BYTES, length);
        size += Long.BYTES + length;
    }

    /** Returns the batch, and begins the next. */
    byte[] take() {
        byte[] batch = Arrays.copyOf(bytes, size);
        size = 0;
        return batch;
    }

    /** Gives its memory back. It is empty. */
    void shrink() {
        memory.giveBack(bytes.length);
        bytes = new byte[0];
    }

    /** Does as {@link #add} for as many of the words as one letter takes, and returns the first that is left. */
    int addSome(long heading, int[] markings, int at, WordList words, int from, int to) {
        int keyBytes = (int) (heading >>> KEY_BYTES_SHIFT);
        int count = Math.min(to - from, keyBytes <= Long.BYTES ? MOST_WORDS : 1 + MOST_WORDS * Long.BYTES / keyBytes);
        makeRoom(2L * Long.BYTES + (markingWords + 1L) * Integer.BYTES + count * (keyBytes + 1L + Integer.BYTES));
        byte[] out = bytes;
        LONG.set(out, size, heading | (long) count << COUNT_SHIFT);
        int position = size + Long.BYTES + Integer.BYTES;
        for (int word = 0; word < markingWords; word++, position += Integer.BYTES) {
            INT.set(out, position, markings[at + word]);
        }
        int start = position;
        long[] keys = words.keys[0];
        for (int word = from; word < from + count; word++) {
            LONG.set(out, position, keys[word]);
            for (int offset = Long.BYTES; offset < keyBytes; offset += Long.BYTES) {
                LONG.set(out, position + offset, words.keys[offset / Long.BYTES][word]);
            }
            int mask = words.masks[word];
            int first = Integer.numberOfTrailingZeros(mask);
            int length = Integer.bitCount(mask) & LONGEST_RUN;
            int rest = mask ^ ((1 << length) - 1) << first;
            int isLong = (rest | -rest) >> 31;
            LONG.set(out, position + keyBytes, (long) mask << Byte.SIZE | ((length << RUN_SHIFT | first) & ~isLong));
            position += keyBytes + 1 + (Integer.BYTES & isLong);
        }
        INT.set(out, size + Long.BYTES, position - start);
        size = position;
        return from + count;
    }

    private void makeRoom(long more) {
        if (size + more > bytes.length) {
            grow((size + more) * 3 / 2);
        }
    }

    private void grow(long length) {
        if (length > Integer.MAX_VALUE / 2) {
            throw MemoryAccount.full();
        }
        memory.take(length - bytes.length);
        bytes = Arrays.copyOf(bytes, (int) length);
    }
}
