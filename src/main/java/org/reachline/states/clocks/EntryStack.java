package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;
import static org.reachline.states.clocks.Sets.entry;

import org.reachline.platform.memory.MemoryAccount;

/**
 * The entries of the nodes that a recursion has begun. A node's entries start at its {@code base}, which was the top
 * when it was begun. Neighbours with the same child are joined. One thread uses it at a time.
 */
final class EntryStack {
    private final MemoryAccount memory;
    long[] entries;
    int top;

    EntryStack(MemoryAccount memory) {
        this.memory = memory;
        entries = memory.newLongs(256);
    }

    /** Gives a child to the values from the last entry's end up to this end. */
    void append(int base, long end, int child) {
        if (top > base && child(entries[top - 1]) == child) {
            entries[top - 1] = entry(end, child);
        } else {
            push(entry(end, child));
        }
    }

    /** Gives a child to the values from {@code from} up to {@code end}, which lie above all earlier ones. */
    void put(int base, long from, long end, int child) {
        if (child != EMPTY) {
            if (from > (top > base ? end(entries[top - 1]) : 0)) {
                push(entry(from, EMPTY));
            }
            append(base, end, child);
        }
    }

    /** Returns the entries, with room for so many above the top. */
    long[] room(int count) {
        if (count > entries.length - top) {
            entries = memory.resize(entries, 2L * top + 2L * count);
        }
        return entries;
    }

    /**
     * Begins a node that is built by {@link Sets#append}, with a gap up to {@code from} and room for so many more entries.
     * Returns its base. The node stays in the array that is {@link #entries} now, even if the stack grows meanwhile.
     */
    int begin(long from, int count) {
        int base = top;
        room(count + 1)[base] = entry(from, EMPTY);
        top = base + count + 1;
        return base;
    }

    void push(long entry) {
        if (top == entries.length) {
            entries = memory.resize(entries, 2L * top);
        }
        entries[top++] = entry;
    }
}
