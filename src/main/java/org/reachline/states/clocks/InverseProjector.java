package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import org.reachline.platform.memory.MemoryAccount;

/**
 * Finds all the values that a {@link Projection} takes into a set. A level that it drops or caps has no upper bound there,
 * so such a preimage is too large to be counted or interned. One thread uses it at a time.
 */
final class InverseProjector {
    private final NodeStore store;
    private final EntryStack stack;
    private final OperationCache cache;

    InverseProjector(NodeStore store, EntryStack stack, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        cache = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        cache.clear(cacheBits);
    }

    /** {@code copied} is the value that a level above has handed down. */
    int preimage(int set, Projection step, long copied) {
        if (set == EMPTY || step == Projection.IDENTITY) {
            return set;
        }
        long key = OperationCache.key(set, step.id);
        int slot = cache.slot(key + (copied << 13));
        if (cache.holds(slot, key) && end(cache.value(slot)) == copied) {
            return child(cache.value(slot));
        }
        int result = switch (step.kind) {
            case KEEP -> keep(set, step, copied);
            case DROP -> store.above(stack, step.low, step.high, preimage(set, step.next, copied));
            case COPY -> copy(set, step);
            case PASTE -> preimage(child(store.entryAt(set, copied)), step.next, 0);
        };
        cache.put(slot, key, Sets.entry(copied, result));
        return result;
    }

    private int keep(int set, Projection step, long copied) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int base = stack.top;
        long guardEnd = Math.min(step.high + 1, INFINITY);
        long from = 0;
        for (int index = first(address), limit = limit(words, address); index < limit && from < guardEnd; index++) {
            long entry = words[index];
            long end = end(entry) > step.cap ? guardEnd : Math.min(end(entry), guardEnd);
            if (end > step.low) {
                stack.put(base, Math.max(from, step.low), end, preimage(child(entry), step.next, copied));
            }
            from = end;
        }
        return store.make(stack, base);
    }

    private int copy(int set, Projection step) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int base = stack.top;
        long value = 0;
        for (int index = first(address), limit = limit(words, address); index < limit; index++) {
            long entry = words[index];
            while (value < end(entry)) {
                long end = value + 1 == end(entry)
                        ? end(entry)
                        : Math.min(end(entry), nextChange(child(entry), step.next, value));
                stack.put(base, value, end, preimage(child(entry), step.next, value));
                value = end;
            }
        }
        return store.make(stack, base);
    }

    /** Returns the least value above one that may have another preimage if it is handed down. */
    private long nextChange(int set, Projection step, long copied) {
        if (set == EMPTY || step == Projection.IDENTITY) {
            return INFINITY;
        }
        if (step.kind == Projection.Kind.PASTE) {
            return end(store.entryAt(set, copied));
        }
        if (step.kind == Projection.Kind.DROP) {
            return nextChange(set, step.next, copied);
        }
        long key = OperationCache.key(set, step.id + 1);
        int slot = cache.slot(key + (copied << 13));
        if (cache.holds(slot, key) && end(cache.value(slot)) == copied) {
            return Integer.toUnsignedLong(child(cache.value(slot)));
        }
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        long least = INFINITY;
        for (int index = first(address), limit = limit(words, address); index < limit && least > copied + 1; index++) {
            least = Math.min(least, nextChange(child(words[index]), step.next, copied));
        }
        cache.put(slot, key, Sets.entry(copied, (int) least));
        return least;
    }
}
