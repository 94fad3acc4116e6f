package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.function.IntSupplier;
import org.reachline.platform.store.NumberReader;

/** Reads the sets that one {@link NodeWriter} wrote, in their order. They are not interned. */
public final class NodeReader extends SetReader {
    private final DiagramSets sets;
    private final NodeStore store;
    private final EntryStack stack;

    NodeReader(DiagramSets sets, NodeStore store, EntryStack stack) {
        super(sets);
        this.sets = sets;
        this.store = store;
        this.stack = stack;
    }

    @Override
    public int readLabelled(NumberReader in, IntSupplier readLabel) {
        long first = in.readLong();
        if (first != (NodeWriter.LABELLED << NodeWriter.KIND_BITS | NodeWriter.TERMINAL)) {
            return read(first, in);
        }
        int label = readLabel.getAsInt();
        return remember(sets.label(read(in), label));
    }

    int read(NumberReader in) {
        return read(in.readLong(), in);
    }

    private int read(long first, NumberReader in) {
        int number = (int) (first >>> NodeWriter.KIND_BITS);
        return switch ((int) first & (1 << NodeWriter.KIND_BITS) - 1) {
            case NodeWriter.TERMINAL -> number;
            case NodeWriter.INTERVAL -> Sets.leaf(number, number + in.readInt());
            case NodeWriter.EARLIER -> recall(number);
            default -> readNode(number, in);
        };
    }

    private int readNode(int entries, NumberReader in) {
        int base = stack.top;
        long end = 0;
        for (int index = 0; index < entries; index++) {
            long shape = in.readLong();
            end += shape >>> 1;
            stack.append(base, end, (shape & 1) == 1 ? EMPTY : read(in));
        }
        return remember(store.make(stack, base));
    }
}
