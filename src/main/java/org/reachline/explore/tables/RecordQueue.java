package org.reachline.explore.tables;

import java.util.function.IntUnaryOperator;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * Records of a marking's words and two more ints, first in and first out. A record is named by the index of its first
 * word in {@link #cells}, until the next one is added. One thread uses it at a time.
 */
public final class RecordQueue {
    private static final int KEPT_CELLS = 1 << 16;
    private static final int FEWEST_TO_SORT = 2 * ShardFunction.GROUPS;

    final int words;
    private final boolean grouped;
    private final MemoryAccount memory;
    int[] cells = {};
    private int head;
    private int tail;

    RecordQueue(int words, MemoryAccount memory) {
        this(words, false, memory);
    }

    /**
     * @param grouped whether the second ints are shards, and many records are sorted by their groups when another queue takes
     *     them all. Markings of one group share sets, actions and tables, so they then find those in the processor's cache.
     */
    RecordQueue(int words, boolean grouped, MemoryAccount memory) {
        this.grouped = grouped;
        this.words = words;
        this.memory = memory;
    }

    public boolean isEmpty() {
        return head == tail;
    }

    int size() {
        return (tail - head) / (words + 2);
    }

    /** The marking's words begin at {@code at}. */
    void add(int[] markings, int at, int first, int second) {
        if (cells.length - tail < words + 2) {
            makeRoom(words + 2);
        }
        write(tail, markings, at, first, second);
        tail += words + 2;
    }

    private void write(int record, int[] markings, int at, int first, int second) {
        PackedWords.copy(markings, at, cells, record, words);
        cells[record + words] = first;
        cells[record + words + 1] = second;
    }

    /** Returns the record that has this many before it. */
    int get(int index) {
        return head + index * (words + 2);
    }

    int remove() {
        head += words + 2;
        return head - words - 2;
    }

    int first(int record) {
        return cells[record + words];
    }

    int second(int record) {
        return cells[record + words + 1];
    }

    /** Takes over another queue's records, after its own. */
    void takeAll(RecordQueue other) {
        if (other.grouped && other.size() >= FEWEST_TO_SORT) {
            takeByGroup(other);
        } else if (isEmpty()) {
            int[] spare = cells;
            cells = other.cells;
            head = other.head;
            tail = other.tail;
            other.cells = spare;
            other.head = 0;
            other.tail = 0;
        }
        take(other, other.size());
    }

    /** Takes over so many of another queue's first records, after its own. */
    void take(RecordQueue other, int count) {
        int length = count * (words + 2);
        if (cells.length - tail < length) {
            makeRoom(length);
        }
        System.arraycopy(other.cells, other.head, cells, tail, length);
        other.head += length;
        tail += length;
    }

    private void takeByGroup(RecordQueue other) {
        makeRoom(other.tail - other.head);
        int[] next = new int[ShardFunction.GROUPS + 1];
        for (int record = other.head; record < other.tail; record += words + 2) {
            next[ShardFunction.groupOf(other.second(record)) + 1] += words + 2;
        }
        next[0] = tail;
        for (int group = 1; group < next.length; group++) {
            next[group] += next[group - 1];
        }
        tail = next[ShardFunction.GROUPS];
        for (int record = other.head; record < other.tail; record += words + 2) {
            int group = ShardFunction.groupOf(other.second(record));
            write(next[group], other.cells, record, other.first(record), other.second(record));
            next[group] += words + 2;
        }
        other.head = 0;
        other.tail = 0;
    }

    /** Passes one of the two ints of each record, 0 or 1, through a function. */
    void replace(int field, IntUnaryOperator replace) {
        for (int cell = head + words + field; cell < tail; cell += words + 2) {
            cells[cell] = replace.applyAsInt(cells[cell]);
        }
    }

    /** Frees its room if it is empty and large. */
    void trim() {
        if (isEmpty() && cells.length > KEPT_CELLS) {
            free();
        }
    }

    /** Drops its records, and frees its room. */
    void free() {
        memory.free(cells);
        cells = new int[0];
        head = 0;
        tail = 0;
    }

    private void makeRoom(int more) {
        int used = tail - head;
        int[] old = cells;
        if (3L * used / 2 + more > old.length) {
            cells = memory.newInts(2L * used + more + more / 2);
            memory.free(old);
        }
        System.arraycopy(old, head, cells, 0, used);
        head = 0;
        tail = used;
    }
}
