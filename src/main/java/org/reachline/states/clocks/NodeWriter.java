package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import java.util.function.IntConsumer;
import org.reachline.platform.store.NumberWriter;

/**
 * Writes sets as numbers, for one {@link NodeReader} that reads all of them in order. A node or labelled set that
 * was written before is named by how long ago that was. It must {@link #forget} after a collection, and after a
 * {@link DiagramSets#tidy} if any set was not interned.
 */
public final class NodeWriter implements SetWriter {
    static final int KIND_BITS = 2;
    static final int TERMINAL = 0;
    static final int INTERVAL = 1;
    static final int EARLIER = 2;
    static final int NODE = 3;

    /** Stands before a label, in place of a terminal. */
    static final int LABELLED = UNIT + 1;

    private final NodeStore store;

    /** Counts from 1. A labelled set is negated here, since it may equal a node whose level is a clock's. */
    private final NodeNumbers numbers = new NodeNumbers();

    NodeWriter(NodeStore store) {
        this.store = store;
    }

    @Override
    public int size() {
        return numbers.size();
    }

    @Override
    public void forget() {
        numbers.clear();
    }

    @Override
    public void prefetch(int labelled) {
        numbers.prefetch(-labelled);
    }

    @Override
    public void writeLabelled(int set, NumberWriter out, IntConsumer writeLabel) {
        if (set == EMPTY) {
            write(set, out);
        } else if (!writeIfKnown(-set, out)) {
            long entry = store.lastEntry(set);
            out.write(LABELLED << KIND_BITS | TERMINAL);
            writeLabel.accept((int) end(entry) - 1);
            write(child(entry), out);
            numbers.add(-set);
        }
    }

    void write(int set, NumberWriter out) {
        if (set <= UNIT) {
            out.write(set << KIND_BITS | TERMINAL);
        } else if (set >= LEAF) {
            out.write(Sets.low(set) << KIND_BITS | INTERVAL).write(Sets.high(set) - Sets.low(set));
        } else if (!writeIfKnown(set, out)) {
            writeNode(set, out);
        }
    }

    private boolean writeIfKnown(int key, NumberWriter out) {
        int number = numbers.of(key);
        if (number != 0) {
            out.write((long) (numbers.size() - number) << KIND_BITS | EARLIER);
        }
        return number != 0;
    }

    /** An entry is its length and whether it is a gap, and then its child unless it is. */
    private void writeNode(int address, NumberWriter out) {
        long[] words = store.page(address);
        int limit = limit(words, address);
        out.write((long) (limit - first(address)) << KIND_BITS | NODE);
        long from = 0;
        for (int index = first(address); index < limit; index++) {
            long entry = words[index];
            out.write((end(entry) - from) << 1 | (child(entry) == EMPTY ? 1 : 0));
            if (child(entry) != EMPTY) {
                write(child(entry), out);
            }
            from = end(entry);
        }
        numbers.add(address);
    }
}
