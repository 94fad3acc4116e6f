package org.reachline.states.clocks;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.store.NumberWriter;

/**
 * Spells sets out as {@link FrozenNodes}, each node once and after its children. A node is its number of entries, and then the length and
 * the child of each. It is of no use after a collection.
 */
final class NodeFreezer implements SetFreezer {
    private final NodeStore store;
    private final EntryStack stack;
    private final int earlierBytes;
    private final NumberWriter out = new NumberWriter();

    /** By the interned or frozen set that each was made from. */
    private final Int2IntOpenHashMap written = new Int2IntOpenHashMap();

    private @Nullable FrozenNodes copied;

    NodeFreezer(NodeStore store, EntryStack stack, int earlierBytes) {
        this.store = store;
        this.stack = stack;
        this.earlierBytes = earlierBytes;
    }

    @Override
    public void shareWith(FrozenSets frozen) {
        FrozenNodes earlier = (FrozenNodes) frozen;
        written.ensureCapacity(earlier.thawed.size());
        earlier.thawed.int2IntEntrySet().fastForEach(node -> written.put(node.getIntValue(), node.getIntKey()));
    }

    @Override
    public void copyFrom(FrozenSets old) {
        copied = (FrozenNodes) old;
    }

    @Override
    public int freeze(int set) {
        if (set < 0 ? copied == null : set <= Sets.UNIT || set >= Sets.LEAF) {
            return set;
        }
        int frozen = written.get(set);
        if (frozen == 0) {
            int base = stack.top;
            if (set < 0) {
                requireNonNull(copied).pushEntries(set, this::freeze);
            } else {
                long[] words = store.page(set);
                for (int index = NodeStore.first(set), limit = NodeStore.limit(words, set); index < limit; index++) {
                    stack.push(Sets.entry(Sets.end(words[index]), freeze(Sets.child(words[index]))));
                }
            }
            frozen = write(base);
            written.put(set, frozen);
        }
        return frozen;
    }

    /** Pops the entries from {@code base} on. */
    private int write(int base) {
        if ((long) earlierBytes + out.length() > Integer.MAX_VALUE / 2) {
            throw MemoryAccount.full();
        }
        int frozen = ~(earlierBytes + out.length());
        out.write(stack.top - base);
        long from = 0;
        for (int index = base; index < stack.top; index++) {
            int child = Sets.child(stack.entries[index]);
            out.write(Sets.end(stack.entries[index]) - from);
            from = Sets.end(stack.entries[index]);
            if (child < 0) {
                out.write((long) (child - frozen) << NodeWriter.KIND_BITS | NodeWriter.EARLIER);
            } else if (child >= Sets.LEAF) {
                out.write(Sets.low(child) << NodeWriter.KIND_BITS | NodeWriter.INTERVAL)
                        .write(Sets.high(child) - Sets.low(child));
            } else {
                out.write(child << NodeWriter.KIND_BITS | NodeWriter.TERMINAL);
            }
        }
        stack.top = base;
        return frozen;
    }

    @Override
    public byte[] toBytes() {
        return out.toBytes();
    }
}
