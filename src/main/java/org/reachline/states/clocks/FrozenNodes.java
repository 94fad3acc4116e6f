package org.reachline.states.clocks;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.store.NumberReader;

/**
 * Sets that a {@link NodeFreezer} has spelled out. They take about a third of the room of nodes, need no collection, and can go to a file as they
 * are. Each is <i>thawed</i> by itself, when it is needed. One thread uses it at a time.
 *
 * <p>A frozen set is named by the complement of its position, and so is negative. Terminals and leaves have no nodes, and stand for themselves.
 */
final class FrozenNodes implements FrozenSets {
    private static final int NODES_PER_CHARGE = 1 << 8;
    private static final long BYTES_PER_CHARGE = 20L * NODES_PER_CHARGE;

    final Int2IntOpenHashMap thawed = new Int2IntOpenHashMap();
    private final byte[] bytes;
    private final UniqueNodes unique;
    private final EntryStack stack;
    private final MemoryAccount memory;

    FrozenNodes(byte[] bytes, UniqueNodes unique, EntryStack stack, MemoryAccount memory) {
        memory.take(bytes.length);
        this.bytes = bytes;
        this.unique = unique;
        this.stack = stack;
        this.memory = memory;
    }

    @Override
    public int thaw(int frozen) {
        int set = frozen >= 0 ? frozen : thawed.getOrDefault(frozen, frozen);
        if (set < 0) {
            int base = stack.top;
            pushEntries(frozen, this::thaw);
            int length = stack.top - base;
            stack.top = base;
            set = unique.intern(stack.entries, base, length, (int) NodeStore.hash(stack.entries, base, length));
            thawed.put(frozen, set);
            if (thawed.size() % NODES_PER_CHARGE == 0) {
                memory.take(BYTES_PER_CHARGE);
            }
        }
        return set;
    }

    /** Pushes the entries of a frozen node, each with what a function makes of its child. */
    void pushEntries(int frozen, IntUnaryOperator children) {
        NumberReader in = new NumberReader(bytes, ~frozen);
        long end = 0;
        for (int left = in.readInt(); left > 0; left--) {
            end += in.readLong();
            long first = in.readLong();
            int number = (int) (first >>> NodeWriter.KIND_BITS);
            int child = switch ((int) first & (1 << NodeWriter.KIND_BITS) - 1) {
                case NodeWriter.TERMINAL -> number;
                case NodeWriter.INTERVAL -> Sets.leaf(number, number + in.readInt());
                default -> children.applyAsInt(frozen + number);
            };
            stack.push(Sets.entry(end, child));
        }
    }

    @Override
    public void forgetThawed() {
        memory.giveBack(thawed.size() / NODES_PER_CHARGE * BYTES_PER_CHARGE);
        thawed.clear();
        thawed.trim();
    }

    @Override
    public void close() {
        forgetThawed();
        memory.giveBack(bytes.length);
    }
}
