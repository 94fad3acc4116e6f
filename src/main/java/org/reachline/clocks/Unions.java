package org.reachline.clocks;

import static org.reachline.clocks.ClockSets.pair;
import static org.reachline.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.clocks.NodeStore.SECOND_OPERAND;
import static org.reachline.clocks.NodeStore.first;
import static org.reachline.clocks.NodeStore.limit;
import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.REST;
import static org.reachline.clocks.Sets.append;
import static org.reachline.clocks.Sets.child;
import static org.reachline.clocks.Sets.end;
import static org.reachline.clocks.Sets.entry;
import static org.reachline.clocks.Sets.high;
import static org.reachline.clocks.Sets.leaf;
import static org.reachline.clocks.Sets.low;

import org.reachline.task.MemoryAccount;

/** Unites sets that have the same levels. One thread uses it at a time. */
final class Unions {
    private final NodeStore store;
    private final EntryStack stack;
    private final OperationCache united;
    private final OperationCache added;

    Unions(NodeStore store, EntryStack stack, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        united = new OperationCache(memory);
        added = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        united.clear(cacheBits);
        added.clear(cacheBits);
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
            left += (int) (lead - 1 >>> 63);
            right += (int) (~lead >>> 63);
        } while ((left - leftLimit & right - rightLimit) < 0);
        stack.top = base;
        if ((differsFromOne | rightLimit - right) == 0) {
            return one;
        }
        if ((differsFromOther | leftLimit - left) == 0) {
            return other;
        }
        last = left < leftLimit ? appendAll(entries, last, leftWords, left, leftLimit) : appendAll(entries, last, rightWords, right, rightLimit);
        return store.make(entries, base, last);
    }

    private static int appendAll(long[] entries, int last, long[] words, int from, int limit) {
        int at = last;
        for (int index = from; index < limit; index++) {
            at = append(entries, at, end(words[index]), child(words[index]));
        }
        return at;
    }

    /** Returns, in one pass, the union in the high half and the members that {@code known} lacked in the low half. */
    long addNew(int known, int offered) {
        if (offered == EMPTY || known == offered) {
            return pair(known, EMPTY);
        }
        if (known == EMPTY) {
            return pair(offered, offered);
        }
        return (known & offered & LEAF) != 0 ? addLeaf(known, offered) : addNodes(known, offered);
    }

    private long addNodes(int known, int offered) {
        long key = OperationCache.key(known, offered);
        int slot = added.slot(key);
        if (added.holds(slot, key)) {
            return added.value(slot);
        }
        long result = addNode(known, offered);
        added.put(slot, key, result);
        return result;
    }

    private long addLeaf(int known, int offered) {
        boolean below = low(offered) < low(known);
        boolean above = high(offered) > high(known);
        if (!below && !above) {
            return pair(known, EMPTY);
        }
        if (!below && low(offered) <= high(known) + 1) {
            return pair(leaf(low(known), high(offered)), leaf(high(known) + 1, high(offered)));
        }
        if (!above && high(offered) + 1 >= low(known)) {
            return pair(leaf(low(offered), high(known)), leaf(low(offered), low(known) - 1));
        }
        return addNode(known, offered);
    }

    /** Walks only the offered values, and builds the union only if something is new, which it mostly is not. */
    private long addNode(int known, int offered) {
        int left = store.open(known, FIRST_OPERAND);
        int right = store.open(offered, SECOND_OPERAND);
        long[] leftWords = store.page(left);
        long[] rightWords = store.page(right);
        int leftLimit = limit(leftWords, left);
        int rightLimit = limit(rightWords, right);
        int leftFirst = first(left);
        left = leftFirst;
        right = first(right);
        long from = child(rightWords[right]) == EMPTY ? end(rightWords[right++]) : 0;
        while (left < leftLimit && end(leftWords[left]) < from) {
            left++;
        }
        int skipped = left - leftFirst;
        int room = leftLimit - left + rightLimit - right + 1;
        int freshBase = stack.begin(from, 2 * room + skipped);
        long[] entries = stack.entries;
        int fresh = freshBase;
        int unionBase = freshBase + room;
        int union = unionBase + skipped;
        long straddling = left < leftLimit && from > 0 ? leftWords[left] : REST;
        entries[union] = entry(from, child(straddling));
        left += end(straddling) == from ? 1 : 0;
        int differsFromOffered = 0;
        do {
            long leftEntry = left < leftLimit ? leftWords[left] : REST;
            long rightEntry = rightWords[right];
            long both = addNew(child(leftEntry), child(rightEntry));
            differsFromOffered |= (int) both ^ child(rightEntry);
            long lead = end(leftEntry) - end(rightEntry);
            long end = end(rightEntry) + (lead & lead >> 63);
            fresh = append(entries, fresh, end, (int) both);
            union = append(entries, union, end, (int) (both >>> Integer.SIZE));
            left += (int) (lead - 1 >>> 63);
            right += (int) (~lead >>> 63);
        } while (right < rightLimit);
        stack.top = freshBase;
        if (fresh == freshBase) {
            return pair(known, EMPTY);
        }
        for (int index = 0; index < skipped; index++) {
            entries[unionBase + index] = leftWords[leftFirst + index];
        }
        return pair(
                store.make(entries, unionBase, appendAll(entries, union, leftWords, left, leftLimit)),
                differsFromOffered == 0 ? offered : store.make(entries, freshBase, fresh));
    }
}
