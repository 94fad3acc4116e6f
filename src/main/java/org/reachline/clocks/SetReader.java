package org.reachline.clocks;

import static org.reachline.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.store.NumberReader;

/** Reads the sets that one {@link SetWriter} wrote, in their order. Nothing is collected while it is in use. */
public final class SetReader {
    private final NodeStore store;
    private final EntryStack stack;
    private final NumberReader in;
    private final IntArrayList nodes = new IntArrayList();

    SetReader(NodeStore store, EntryStack stack, NumberReader in) {
        this.store = store;
        this.stack = stack;
        this.in = in;
    }

    public int read() {
        long first = in.readLong();
        int number = (int) (first >>> SetWriter.KIND_BITS);
        return switch ((int) first & (1 << SetWriter.KIND_BITS) - 1) {
            case SetWriter.TERMINAL -> number;
            case SetWriter.INTERVAL -> Sets.leaf(number, number + in.readInt());
            case SetWriter.EARLIER -> nodes.getInt(nodes.size() - 1 - number);
            default -> readNode(number);
        };
    }

    private int readNode(int entries) {
        int base = stack.top;
        long end = 0;
        for (int index = 0; index < entries; index++) {
            long shape = in.readLong();
            end += shape >>> 1;
            stack.append(base, end, (shape & 1) == 1 ? EMPTY : read());
        }
        int node = store.make(stack, base);
        nodes.add(node);
        return node;
    }
}
