package org.reachline.explore.words;

import org.reachline.platform.memory.RawMemory;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.words.WordList;

/**
 * The words of the unread letters of each of the {@link MarkingRecords}, in a chain of <i>trays</i>. A record names the latest by its
 * address, its size and the bytes that are filled. A tray begins with the same three numbers for the one before it. One thread uses it.
 */
final class Mailboxes {
    /** The length of those three numbers. The address is 0 if there is no tray. */
    static final int LINK_BYTES = 16;

    private static final int SIZE = 8;
    private static final int FILLED = 12;

    private static final int FIRST_TRAY_BYTES = 128;
    private static final int USUAL_TRAY_BYTES = 2048;
    private static final int LINE_BYTES = 64;

    private final NativeBlocks blocks;
    private final Prefetch prefetch = new Prefetch();

    Mailboxes(NativeBlocks blocks) {
        this.blocks = blocks;
    }

    /** Returns the address of a record's latest tray, or 0. */
    static long latest(long record) {
        return RawMemory.get(record);
    }

    /** Lists a record's words, which stay. */
    static void read(long record, int keyBytes, WordList list) {
        for (long link = record; latest(link) != 0; link = latest(link)) {
            readLatest(link, keyBytes, list);
        }
    }

    void add(long record, LetterReader letters, int letter) {
        int bytes = letters.wordBytes(letter);
        int size = RawMemory.getInt(record + SIZE);
        int filled = RawMemory.getInt(record + FILLED);
        if (bytes > size - filled) {
            size = (int) NativeBlocks.sizeFor(
                    Math.max(LINK_BYTES + bytes, Math.clamp(3L * size, FIRST_TRAY_BYTES, USUAL_TRAY_BYTES)));
            filled = LINK_BYTES;
            long tray = blocks.allocate(size);
            copyLink(record, tray);
            RawMemory.set(record, tray);
            RawMemory.setInt(record + SIZE, size);
        }
        letters.copyWords(letter, latest(record) + filled);
        RawMemory.setInt(record + FILLED, filled + bytes);
    }

    /** Moves the words of a record's latest trays into a list, until that has some length or no tray is left. */
    void take(long record, int keyBytes, WordList list, int length) {
        for (long tray; list.size < length && (tray = latest(record)) != 0; ) {
            readLatest(record, keyBytes, list);
            int size = RawMemory.getInt(record + SIZE);
            copyLink(tray, record);
            blocks.free(tray, size);
        }
    }

    /** Fetches the beginnings of some trays, and of a few before each. It overwrites their addresses. See {@link Prefetch}. */
    void fetch(long[] trays, int count) {
        int read = 0;
        for (int left = count, level = 0; left > 1 && level < 3; level++) {
            for (int index = 0; index < left; index++) {
                long tray = trays[index];
                read += RawMemory.getInt(tray + LINE_BYTES);
                trays[index] = latest(tray);
            }
            int all = left;
            left = 0;
            for (int index = 0; index < all; index++) {
                trays[left] = trays[index];
                left += (int) (-trays[index] >>> 63);
            }
        }
        prefetch.use(read);
    }

    private static void readLatest(long link, int keyBytes, WordList list) {
        LetterReader.readWords(latest(link) + LINK_BYTES, RawMemory.getInt(link + FILLED) - LINK_BYTES, keyBytes, list);
    }

    private static void copyLink(long from, long to) {
        RawMemory.set(to, RawMemory.get(from));
        RawMemory.set(to + SIZE, RawMemory.get(from + SIZE));
    }
}
