package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.append;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import org.reachline.platform.memory.MemoryAccount;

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

    /** {@code copied} is the value that a level above has handed down. */
    int project(int set, Projection step, long copied) {
        if (set == EMPTY || step == Projection.IDENTITY) {
            return set;
        }
        return set >= LEAF && step.fitsLeaf ? step.applyToLeaf(set) : projectNode(set, step, copied);
    }

    private int projectNode(int set, Projection step, long copied) {
        long key = OperationCache.key(set, step.id);
        int slot = cache.slot(key + (copied << 13));
        if (cache.holds(slot, key) && end(cache.value(slot)) == copied) {
            return child(cache.value(slot));
        }
        int result = switch (step.kind) {
            case KEEP -> keep(set, step, copied);
            case DROP -> drop(set, step.low, step, copied);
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

    private int keep(int set, Projection step, long copied) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int limit = limit(words, address);
        long ownEnd = end(words[limit - 1]);
        if (ownEnd <= step.low) {
            return EMPTY;
        }
        int index = first(address);
        int changes = 0;
        for (; end(words[index]) <= step.low; index++) {
            changes |= child(words[index]);
        }
        int base = stack.begin(Math.min(step.low, step.cap), limit - index + 1);
        long[] entries = stack.entries;
        int last = base;
        long keptEnd = Math.min(Math.min(step.high + 1, step.cap), ownEnd);
        for (long end = step.low; end < keptEnd; index++) {
            long entry = words[index];
            int below = project(child(entry), step.next, copied);
            changes |= below ^ child(entry);
            end = Math.min(end(entry), keptEnd);
            last = append(entries, last, end, below);
        }
        if (step.cap < ownEnd && step.cap <= step.high) {
            last = append(entries, last, step.cap + 1, drop(set, Math.max(step.low, step.cap), step, copied));
        }
        stack.top = base;
        return changes == 0 && keptEnd == ownEnd && step.low == 0 ? set : store.make(entries, base, last);
    }

    /** Unites the images of the children from a value up to the end of the guard, in pairs, which keeps the operands small. */
    private int drop(int set, long low, Projection step, long copied) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int limit = limit(words, address);
        if (end(words[limit - 1]) <= low) {
            return EMPTY;
        }
        int index = first(address);
        while (end(words[index]) <= low) {
            index++;
        }
        int base = stack.begin(0, limit - index);
        long[] images = stack.entries;
        int count = 0;
        for (long from = low; index < limit && from <= step.high; index++) {
            long entry = words[index];
            int image = project(child(entry), step.next, copied);
            images[base + count] = image;
            count += -image >>> 31;
            from = end(entry);
        }
        for (; count > 1; count = (count + 1) / 2) {
            images[base + count] = EMPTY;
            for (int pair = 0; pair < count; pair += 2) {
                images[base + pair / 2] = unions.union((int) images[base + pair], (int) images[base + pair + 1]);
            }
        }
        stack.top = base;
        return (int) images[base];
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
