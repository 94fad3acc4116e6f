package org.reachline.shard.timed;

import java.util.function.IntUnaryOperator;
import org.reachline.symbolic.marking.Words;
import org.reachline.task.MemoryAccount;

/**
 * Records of a marking's words and two more ints, first in and first out. A record is named by the index of its first
 * word in {@link #cells}, until the next one is added. One thread uses it at a time.
 */
final class RecordQueue {
    private static final int KEPT_CELLS = 1 << 16;

    final int words;
    private final MemoryAccount memory;
    int[] cells = {};
    private int head;
    private int tail;

    RecordQueue(int words, MemoryAccount memory) {
        this.words = words;
        this.memory = memory;
    }

    boolean isEmpty() {
        return head == tail;
    }

    int size() {
        return (tail - head) / (words + 2);
    }

    /** The marking's words begin at {@code at}. */
    void add(int[] markings, int at, int first, int second) {
        if (cells.length - tail < words + 2) {
            makeRoom();
        }
        Words.copy(markings, at, cells, tail, words);
        cells[tail + words] = first;
        cells[tail + words + 1] = second;
        tail += words + 2;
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
        if (isEmpty()) {
            int[] spare = cells;
            cells = other.cells;
            head = other.head;
            tail = other.tail;
            other.cells = spare;
            other.head = 0;
            other.tail = 0;
        }
        while (!other.isEmpty()) {
            int record = other.remove();
            add(other.cells, record, other.first(record), other.second(record));
        }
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
            memory.free(cells);
            cells = new int[0];
            head = 0;
            tail = 0;
        }
    }

    private void makeRoom() {
        int used = tail - head;
        int[] old = cells;
        if (3L * used / 2 + words + 2 > old.length) {
            cells = memory.newInts(2L * (used + words + 2));
            memory.free(old);
        }
        System.arraycopy(old, head, cells, 0, used);
        head = 0;
        tail = used;
    }
}
