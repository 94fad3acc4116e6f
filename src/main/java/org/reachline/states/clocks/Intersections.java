package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.SECOND_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.REST;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.append;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import org.reachline.platform.memory.MemoryAccount;

/**
 * Finds the members of a set that lie in another, or those that do not. If one set has more levels, only those of the other
 * are compared. One thread uses it at a time.
 */
final class Intersections {
    private final NodeStore store;
    private final EntryStack stack;
    private final OperationCache cache;

    Intersections(NodeStore store, EntryStack stack, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        cache = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        cache.clear(cacheBits);
    }

    /** Returns the set itself if all its members are selected. */
    int select(int set, int other, boolean inside) {
        if (set == EMPTY || other == EMPTY) {
            return inside ? EMPTY : set;
        }
        if (set == other || set == UNIT || other == UNIT) {
            return inside ? set : EMPTY;
        }
        if ((set & other & LEAF) != 0 && inside) {
            int low = Math.max(Sets.low(set), Sets.low(other));
            int high = Math.min(Sets.high(set), Sets.high(other));
            return low <= high ? Sets.leaf(low, high) : EMPTY;
        }
        long key = OperationCache.key(set, other) | (inside ? 0 : Long.MIN_VALUE);
        int slot = cache.slot(key);
        if (cache.holds(slot, key)) {
            return (int) cache.value(slot);
        }
        int result = merge(set, other, inside);
        cache.put(slot, key, result);
        return result;
    }

    private int merge(int set, int other, boolean inside) {
        int left = store.open(set, FIRST_OPERAND);
        int right = store.open(other, SECOND_OPERAND);
        long[] leftWords = store.page(left);
        long[] rightWords = store.page(right);
        int leftLimit = limit(leftWords, left);
        int rightLimit = limit(rightWords, right);
        left = first(left);
        right = first(right);
        int base = stack.begin(0, leftLimit - left + rightLimit - right);
        long[] entries = stack.entries;
        int last = base;
        int changes = 0;
        do {
            long leftEntry = leftWords[left];
            long rightEntry = right < rightLimit ? rightWords[right] : REST;
            int below = select(child(leftEntry), child(rightEntry), inside);
            changes |= below ^ child(leftEntry);
            long lead = end(leftEntry) - end(rightEntry);
            last = append(entries, last, end(rightEntry) + (lead & lead >> 63), below);
            left += (int) ((lead - 1) >>> 63);
            right += (int) (~lead >>> 63);
        } while (left < leftLimit);
        stack.top = base;
        return changes == 0 ? set : store.make(entries, base, last);
    }
}
