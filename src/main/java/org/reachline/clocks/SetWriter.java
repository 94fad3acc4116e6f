package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.HEADER_WORDS;
import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.UNIT;
import static org.reachline.clocks.Sets.child;
import static org.reachline.clocks.Sets.end;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.store.NumberWriter;

/**
 * Writes sets as numbers, for a {@link SetReader}. A node that was written before is named by how long ago that was.
 * Until it is closed, no other writer is open and nothing is collected.
 */
public final class SetWriter implements AutoCloseable {
    static final int KIND_BITS = 2;
    static final int TERMINAL = 0;
    static final int INTERVAL = 1;
    static final int EARLIER = 2;
    static final int NODE = 3;

    private final NodeStore store;
    private final NumberWriter out;
    private final IntArrayList written = new IntArrayList();

    SetWriter(NodeStore store, NumberWriter out) {
        this.store = store;
        this.out = out;
    }

    public void write(int set) {
        if (set <= UNIT) {
            out.write(set << KIND_BITS | TERMINAL);
        } else if (set >= LEAF) {
            out.write(Sets.low(set) << KIND_BITS | INTERVAL).write(Sets.high(set) - Sets.low(set));
        } else if (store.mark(set) != 0) {
            out.write((long) (written.size() - store.mark(set)) << KIND_BITS | EARLIER);
        } else {
            writeNode(set);
        }
    }

    /** An entry is its length and whether it is a gap, and then its child unless it is. */
    private void writeNode(int address) {
        int limit = store.limit(address);
        out.write((long) (limit - address - HEADER_WORDS) << KIND_BITS | NODE);
        long from = 0;
        for (int index = address + HEADER_WORDS; index < limit; index++) {
            long entry = store.words[index];
            out.write((end(entry) - from) << 1 | (child(entry) == EMPTY ? 1 : 0));
            if (child(entry) != EMPTY) {
                write(child(entry));
            }
            from = end(entry);
        }
        written.add(address);
        store.setMark(address, written.size());
    }

    @Override
    public void close() {
        for (int index = 0; index < written.size(); index++) {
            store.setMark(written.getInt(index), 0);
        }
    }
}
