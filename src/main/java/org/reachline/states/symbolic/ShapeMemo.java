package org.reachline.states.symbolic;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.HashSlots;
import org.reachline.states.clocks.Prefetch;

/**
 * Remembers answers about an interned set in the markings of one {@link TimingShape}, and may forget any. Whole questions are
 * compared. One thread uses it at a time.
 *
 * <p>All answers for a set and a shape lie in one <i>record</i>, so a marking waits for memory twice, however many moves it
 * has. A record is its key, a header and a small hash table of rows, each a topic and its answer. Records lie in the order
 * in which they were made, and stay valid until the next {@link #adapt} or collection. One that grows leaves an older copy
 * behind, which is right as far as it goes.
 */
final class ShapeMemo implements ClockSets.Roots {
    static final int UNKNOWN = -1;

    /** Has no answers. */
    static final int NO_RECORD = 0;

    /** In a topic: its answer is a number alone. Other answers have a set in their lowest bits. A topic is positive. */
    static final int NUMBER = 1;

    static final int SET_BITS = 31;

    /** Longer answers, and topics that do not fit above them, are not remembered. */
    static final int ANSWER_BITS = 43;

    private static final long ANSWER_MASK = (1L << ANSWER_BITS) - 1;

    private static final int KEY = 0;

    /** The number of its rows less one in the low half, and above that how many are filled, under two flags. */
    private static final int HEADER = 1;

    private static final int ROWS = 2;
    private static final long ONE_FILLED = 1L << Integer.SIZE;
    private static final long RECENT = 1L << 62;
    private static final long REPLACED = 1L << 63;
    private static final int FIRST_ROWS = 8;
    private static final int CELLS_PER_LINE = 8;
    private static final int FIRST_RECORD = ROWS + 1;
    private static final int FEWEST_CELLS = 1 << 8;
    private static final int MOST_CELLS = 1 << 28;

    /** So many cells have one slot of the index, which therefore is at most half full. */
    private static final int CELLS_PER_SLOT = (ROWS + FIRST_ROWS) / 2;

    private final MemoryAccount memory;
    private final Prefetch prefetch = new Prefetch();
    private final int[] hashes = new int[StateSets.CAPACITY];
    private long[] cells = {};
    private int used = FIRST_RECORD;

    /** See {@link HashSlots}. The values are records. Of two keys with one hash, only the later is found. */
    private long[] index = {};

    private boolean refused;

    ShapeMemo(MemoryAccount memory) {
        this.memory = memory;
        resize(FEWEST_CELLS);
    }

    /** Finds the records of some sources, whose shapes are known. */
    void findRecords(StateSets from, int[] records) {
        for (int source = 0; source < from.size; source++) {
            hashes[source] = hash(keyOf(from.sets[source], from.shapeIds[source]));
        }
        prefetch.use(HashSlots.readHomes(index, hashes, from.size));
        for (int source = 0; source < from.size; source++) {
            records[source] = HashSlots.firstValue(index, hashes[source]);
        }
        long read = 0;
        for (int source = 0; source < from.size; source++) {
            read += cells[records[source]] + cells[records[source] + CELLS_PER_LINE];
        }
        for (int source = 0; source < from.size; source++) {
            read += cells[records[source] + lengthOf(records[source]) - 1];
        }
        prefetch.use((int) read);
        for (int source = 0; source < from.size; source++) {
            records[source] = use(records[source], keyOf(from.sets[source], from.shapeIds[source]));
        }
    }

    /** Returns the latest record for a set and a shape, or {@link #NO_RECORD}. */
    int findRecord(int set, int shape) {
        long key = keyOf(set, shape);
        return use(HashSlots.firstValue(index, hash(key)), key);
    }

    private int use(int record, long key) {
        cells[record + HEADER] |= RECENT;
        return cells[record + KEY] == key ? record : NO_RECORD;
    }

    /** Returns the answer, which is not negative, or {@link #UNKNOWN}. */
    long get(int record, int topic) {
        long row = cells[rowOf(record, topic)];
        return row == 0 ? UNKNOWN : row & ANSWER_MASK;
    }

    static int setIn(long answer) {
        return (int) answer & Integer.MAX_VALUE;
    }

    private static int topicIn(long row) {
        return (int) (row >>> ANSWER_BITS);
    }

    /** Returns the row that has a topic, or the free one where it belongs. */
    private int rowOf(int record, int topic) {
        int mask = (int) cells[record + HEADER];
        int row = (topic * 0x9E3779B9) >>> 12;
        for (int own; (own = topicIn(cells[record + ROWS + (row & mask)])) != topic && own != 0; ) {
            row++;
        }
        return record + ROWS + (row & mask);
    }

    /** Adds an answer to the {@link #findRecord latest record}, if there is room. */
    void put(int latest, int set, int shape, int topic, long answer) {
        if (topic >>> (Long.SIZE - ANSWER_BITS) != 0 || answer > ANSWER_MASK) {
            return;
        }
        int record = latest;
        int rows = (int) cells[record + HEADER] + 1;
        if (record == NO_RECORD || filled(record) >= rows - rows / FIRST_ROWS) {
            record = newRecord(keyOf(set, shape), Math.max(FIRST_ROWS, 2 * rows));
            if (record == NO_RECORD) {
                return;
            }
            cells[latest + HEADER] |= REPLACED;
            for (int row = latest + ROWS; row < latest + ROWS + rows; row++) {
                addRow(record, cells[row]);
            }
        }
        addRow(record, (long) topic << ANSWER_BITS | answer);
    }

    private void addRow(int record, long row) {
        if (row != 0) {
            cells[rowOf(record, topicIn(row))] = row;
            cells[record + HEADER] += ONE_FILLED;
        }
    }

    private int filled(int record) {
        return (int) ((cells[record + HEADER] & RECENT - 1) >>> Integer.SIZE);
    }

    private int lengthOf(int record) {
        return ROWS + (int) cells[record + HEADER] + 1;
    }

    private int newRecord(long key, int rows) {
        if (ROWS + rows > cells.length - used) {
            refused = true;
            return NO_RECORD;
        }
        int record = used;
        used += ROWS + rows;
        cells[record + KEY] = key;
        cells[record + HEADER] = RECENT | rows - 1;
        addToIndex(record, hash(key));
        return record;
    }

    private void addToIndex(int record, int hash) {
        int slot = hash & index.length - 1;
        while (index[slot] != 0 && HashSlots.hashOf(index[slot]) != hash) {
            slot = slot + 1 & index.length - 1;
        }
        index[slot] = HashSlots.content(hash, record);
    }

    long bytes() {
        return ((long) cells.length + index.length) * Long.BYTES;
    }

    /** Makes room if it is full: it grows to about some bytes, and after that forgets what has not been asked for lately. */
    void adapt(long mostBytes) {
        if (refused || used > cells.length - cells.length / 32) {
            refused = false;
            long bytes = (long) cells.length * Long.BYTES;
            if (bytes < mostBytes && cells.length < MOST_CELLS && memory.roomBytes() > 6 * bytes) {
                resize(2 * cells.length);
            } else {
                keepRecent(cells.length / 2);
                reindex();
            }
        }
    }

    /** The sets of what has been asked for lately survive a collection, if any are to. */
    void beforeCollection(boolean keepAny) {
        keepRecent(keepAny ? cells.length : 0);
    }

    @Override
    public void update(IntUnaryOperator keep) {
        for (int record = FIRST_RECORD; record < used; record += lengthOf(record)) {
            cells[record + KEY] =
                    keyOf(keep.applyAsInt((int) (cells[record + KEY] >>> Integer.SIZE)), (int) cells[record + KEY]);
            for (int row = record + ROWS; row < record + lengthOf(record); row++) {
                if (cells[row] != 0 && (topicIn(cells[row]) & NUMBER) == 0) {
                    cells[row] ^= setIn(cells[row]) ^ keep.applyAsInt(setIn(cells[row]));
                }
            }
        }
    }

    void afterCollection() {
        reindex();
    }

    /** Forgets everything, and gives up half of its room. */
    void shrink() {
        int length = Math.max(FEWEST_CELLS, cells.length / 2);
        memory.free(cells);
        cells = new long[0];
        used = FIRST_RECORD;
        resize(length);
    }

    /** Moves the latest of the recent records to the front. Those are then recent no more. */
    private void keepRecent(int mostCells) {
        long excess = -mostCells;
        for (int record = FIRST_RECORD; record < used; record += lengthOf(record)) {
            excess += isRecent(record) ? lengthOf(record) : 0;
        }
        int end = FIRST_RECORD;
        for (int record = FIRST_RECORD, length; record < used; record += length) {
            length = lengthOf(record);
            if (isRecent(record) && excess > 0) {
                excess -= length;
            } else if (isRecent(record)) {
                cells[record + HEADER] &= ~RECENT;
                System.arraycopy(cells, record, cells, end, length);
                end += length;
            }
        }
        Arrays.fill(cells, end, used, 0);
        used = end;
    }

    private boolean isRecent(int record) {
        return (cells[record + HEADER] & (RECENT | REPLACED)) == RECENT;
    }

    private void resize(int length) {
        cells = memory.resize(cells, length);
        memory.free(index);
        index = new long[0];
        index = memory.newLongs(Integer.highestOneBit(length / CELLS_PER_SLOT) * 2L);
        reindex();
    }

    private void reindex() {
        Arrays.fill(index, 0);
        int[] records = new int[hashes.length];
        for (int record = FIRST_RECORD; record < used; ) {
            int count = 0;
            for (; count < records.length && record < used; record += lengthOf(record)) {
                records[count] = record;
                hashes[count] = hash(cells[record + KEY]);
                count += (cells[record + HEADER] & REPLACED) == 0 ? 1 : 0;
            }
            prefetch.use(HashSlots.readHomes(index, hashes, count));
            for (int position = 0; position < count; position++) {
                addToIndex(records[position], hashes[position]);
            }
        }
    }

    private static long keyOf(int set, int shape) {
        return (long) set << Integer.SIZE | shape;
    }

    private static int hash(long key) {
        long hash = key * 0x9E3779B97F4A7C15L;
        return (int) (((hash ^ hash >>> Integer.SIZE) * 0xBF58476D1CE4E5B9L) >>> Integer.SIZE);
    }
}
