package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.clocks.NodeStore.first;
import static org.reachline.clocks.NodeStore.limit;
import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.LARGEST_IN_LEAF;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.UNIT;
import static org.reachline.clocks.Sets.child;
import static org.reachline.clocks.Sets.end;

import org.reachline.clocks.Projection.Kind;
import org.reachline.task.MemoryAccount;

/** Applies {@link Projection}s. One thread uses it at a time. */
final class Projector {
    private final NodeStore store;
    private final EntryStack stack;
    private final Unions unions;
    private final OperationCache cache;

    Projector(NodeStore store, EntryStack stack, Unions unions, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        this.unions = unions;
        cache = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        cache.clear(cacheBits);
    }

    /** The set is not empty. {@code copied} is the value that a level above has handed down. */
    int project(int set, Projection step, long copied) {
        if (step == Projection.IDENTITY) {
            return set;
        }
        if (set >= LEAF && step.next == Projection.IDENTITY && step.kind != Kind.PASTE) {
            return projectLeaf(set, step);
        }
        long key = OperationCache.key(set, step.id);
        int slot = cache.slot(key + (copied << 13));
        if (cache.holds(slot, key) && end(cache.value(slot)) == copied) {
            return child(cache.value(slot));
        }
        int result = switch (step.kind) {
            case KEEP -> keep(set, step, copied);
            case DROP -> drop(set, step, copied);
            case COPY -> copy(set, step);
            case PASTE -> paste(set, step, copied);
        };
        cache.put(slot, key, Sets.entry(copied, result));
        return result;
    }

    /** Whether a set that is not empty has a member in the guards of a projection that only keeps. It makes no nodes. */
    boolean meets(int set, Projection guard) {
        if (guard == Projection.IDENTITY) {
            return true;
        }
        if (set >= LEAF) {
            return Sets.low(set) <= guard.high && Sets.high(set) >= guard.low;
        }
        long key = OperationCache.key(set, guard.id + 1);
        int slot = cache.slot(key);
        if (cache.holds(slot, key)) {
            return cache.value(slot) == 1;
        }
        boolean any = false;
        long from = 0;
        long[] words = store.page(set);
        for (int index = first(set), limit = limit(words, set); index < limit && from <= guard.high && !any; index++) {
            long entry = words[index];
            from = end(entry);
            any = child(entry) != EMPTY && from > guard.low && meets(child(entry), guard.next);
        }
        cache.put(slot, key, any ? 1 : 0);
        return any;
    }

    private static int projectLeaf(int leaf, Projection step) {
        long low = Math.max(Sets.low(leaf), step.low);
        long high = Math.min(Sets.high(leaf), step.high);
        if (low > high) {
            return EMPTY;
        }
        long cap = Math.min(step.cap, LARGEST_IN_LEAF);
        return step.kind == Kind.DROP ? UNIT : Sets.leaf((int) Math.min(low, cap), (int) Math.min(high, cap));
    }

    private int keep(int set, Projection step, long copied) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int limit = limit(words, address);
        int base = stack.top;
        int capped = EMPTY;
        long from = 0;
        for (int index = first(address); index < limit && from <= step.high; index++) {
            long entry = words[index];
            long low = Math.max(from, step.low);
            long end = Math.min(end(entry), step.high + 1);
            if (child(entry) != EMPTY && low < end) {
                int below = project(child(entry), step.next, copied);
                if (end > step.cap) {
                    capped = unions.union(capped, below);
                    end = step.cap;
                }
                if (low < end) {
                    stack.put(base, low, end, below);
                }
            }
            from = end(entry);
        }
        stack.put(base, step.cap, step.cap + 1, capped);
        return store.make(stack, base);
    }

    private int drop(int set, Projection step, long copied) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int limit = limit(words, address);
        int base = stack.top;
        long from = 0;
        for (int index = first(address); index < limit && from <= step.high; index++) {
            long entry = words[index];
            from = end(entry);
            if (child(entry) != EMPTY && from > step.low) {
                stack.append(base, 0, project(child(entry), step.next, copied));
            }
        }
        return uniteChildren(base);
    }

    /** Pops the entries from {@code base} on, and unites their children in pairs, which keeps the operands small. */
    private int uniteChildren(int base) {
        int count = stack.top - base;
        for (; count > 1; count = (count + 1) / 2) {
            for (int index = 0; index < count; index += 2) {
                int partner = index + 1 < count ? child(stack.entries[base + index + 1]) : EMPTY;
                int united = unions.union(child(stack.entries[base + index]), partner);
                stack.entries[base + index / 2] = united;
            }
        }
        stack.top = base;
        return count == 0 ? EMPTY : child(stack.entries[base]);
    }

    private int copy(int set, Projection step) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int limit = limit(words, address);
        int base = stack.top;
        long value = 0;
        for (int index = first(address); index < limit; index++) {
            long entry = words[index];
            for (; child(entry) != EMPTY && value < end(entry); value++) {
                stack.put(base, value, value + 1, project(child(entry), step.next, value));
            }
            value = end(entry);
        }
        return store.make(stack, base);
    }

    private int paste(int set, Projection step, long copied) {
        int below = project(set, step.next, 0);
        int base = stack.top;
        stack.put(base, copied, copied + 1, below);
        return store.make(stack, base);
    }
}
