package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.SECOND_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.append;
import static org.reachline.states.clocks.Sets.appendAll;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;
import static org.reachline.states.clocks.Sets.high;
import static org.reachline.states.clocks.Sets.low;

import org.reachline.platform.memory.MemoryAccount;

/** Unites sets that have the same levels. One thread uses it at a time. */
final class Unions {
    private final NodeStore store;
    private final EntryStack stack;
    private final OperationCache united;

    Unions(NodeStore store, EntryStack stack, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        united = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        united.clear(cacheBits);
    }

    int union(int one, int other) {
        int lower = Math.min(one, other);
        int upper = Math.max(one, other);
        if (lower == EMPTY || lower == upper) {
            return upper;
        }
        return lower >= LEAF && low(upper) <= high(lower) + 1
                ? lower - high(lower) + Math.max(high(lower), high(upper))
                : uniteNodes(lower, upper);
    }

    private int uniteNodes(int one, int other) {
        long key = OperationCache.key(one, other);
        int slot = united.slot(key);
        if (united.holds(slot, key)) {
            return (int) united.value(slot);
        }
        int result = merge(one, other);
        united.put(slot, key, result);
        return result;
    }

    private int merge(int one, int other) {
        int left = store.open(one, FIRST_OPERAND);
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
        int differsFromOne = 0;
        int differsFromOther = 0;
        do {
            long leftEntry = leftWords[left];
            long rightEntry = rightWords[right];
            int child = union(child(leftEntry), child(rightEntry));
            differsFromOne |= child ^ child(leftEntry);
            differsFromOther |= child ^ child(rightEntry);
            long lead = end(leftEntry) - end(rightEntry);
            last = append(entries, last, end(rightEntry) + (lead & lead >> 63), child);
            left += (int) ((lead - 1) >>> 63);
            right += (int) (~lead >>> 63);
        } while ((left - leftLimit & right - rightLimit) < 0);
        stack.top = base;
        if ((differsFromOne | rightLimit - right) == 0) {
            return one;
        }
        if ((differsFromOther | leftLimit - left) == 0) {
            return other;
        }
        last = left < leftLimit
                ? appendAll(entries, last, leftWords, left, leftLimit)
                : appendAll(entries, last, rightWords, right, rightLimit);
        return store.make(entries, base, last);
    }
}
