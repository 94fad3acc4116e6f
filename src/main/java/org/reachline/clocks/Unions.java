package org.reachline.clocks;

import static org.reachline.clocks.ClockSets.pair;
import static org.reachline.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.clocks.NodeStore.SECOND_OPERAND;
import static org.reachline.clocks.NodeStore.first;
import static org.reachline.clocks.NodeStore.limit;
import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.REST;
import static org.reachline.clocks.Sets.child;
import static org.reachline.clocks.Sets.end;
import static org.reachline.clocks.Sets.high;
import static org.reachline.clocks.Sets.leaf;
import static org.reachline.clocks.Sets.low;

import org.reachline.task.MemoryAccount;

/** Unites sets that have the same levels. One thread uses it at a time. */
final class Unions {
    private final NodeStore store;
    private final EntryStack stack;
    private final EntryStack changes;
    private final OperationCache united;
    private final OperationCache added;

    Unions(NodeStore store, EntryStack stack, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        changes = new EntryStack(memory);
        united = new OperationCache(memory);
        added = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        united.clear(cacheBits);
        added.clear(cacheBits);
    }

    int union(int one, int other) {
        if (one == other || other == EMPTY) {
            return one;
        }
        return one == EMPTY ? other : unionOfOrdered(Math.min(one, other), Math.max(one, other));
    }

    private int unionOfOrdered(int one, int other) {
        if (one >= LEAF) {
            return low(other) <= high(one) + 1 ? leaf(low(one), Math.max(high(one), high(other))) : merge(one, other);
        }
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
        int base = stack.top;
        int differsFromOne = 0;
        int differsFromOther = 0;
        while (left < leftLimit || right < rightLimit) {
            long leftEntry = left < leftLimit ? leftWords[left] : REST;
            long rightEntry = right < rightLimit ? rightWords[right] : REST;
            long end = Math.min(end(leftEntry), end(rightEntry));
            int child = union(child(leftEntry), child(rightEntry));
            differsFromOne |= child ^ child(leftEntry);
            differsFromOther |= child ^ child(rightEntry);
            stack.append(base, end, child);
            left += end(leftEntry) == end ? 1 : 0;
            right += end(rightEntry) == end ? 1 : 0;
        }
        if (differsFromOne == 0 || differsFromOther == 0) {
            stack.top = base;
            return differsFromOne == 0 ? one : other;
        }
        return store.make(stack, base);
    }

    /** Returns, in one pass, the union in the high half and the members that {@code known} lacked in the low half. */
    long addNew(int known, int offered) {
        if (known == offered) {
            return pair(known, EMPTY);
        }
        if (known == EMPTY) {
            return pair(offered, offered);
        }
        if ((known & offered & LEAF) != 0) {
            return addLeaf(known, offered);
        }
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
        int base = stack.top;
        int changeBase = changes.top;
        int differsFromOffered = 0;
        int at = first(left);
        long leftEntry = leftWords[at];
        long from = 0;
        for (int index = first(right); index < rightLimit; index++) {
            long rightEntry = rightWords[index];
            while (child(rightEntry) != EMPTY && from < end(rightEntry)) {
                while (end(leftEntry) <= from) {
                    leftEntry = ++at < leftLimit ? leftWords[at] : REST;
                }
                long end = Math.min(end(leftEntry), end(rightEntry));
                long both = addNew(child(leftEntry), child(rightEntry));
                differsFromOffered |= (int) both ^ child(rightEntry);
                if ((int) both != EMPTY) {
                    stack.put(base, from, end, (int) both);
                    changes.put(changeBase, from, end, (int) (both >>> Integer.SIZE));
                }
                from = end;
            }
            from = end(rightEntry);
        }
        if (stack.top == base) {
            return pair(known, EMPTY);
        }
        int fresh = differsFromOffered == 0 ? offered : store.make(stack, base);
        stack.top = base;
        return pair(overwrite(leftWords, first(left), leftLimit, changeBase), fresh);
    }

    /** Pops the changes, and returns the set of some entries in which the changes' children replace theirs. */
    private int overwrite(long[] words, int at, int limit, int changeBase) {
        int base = stack.top;
        long from = 0;
        for (int index = changeBase; index < changes.top; index++) {
            long change = changes.entries[index];
            while (child(change) == EMPTY && from < end(change)) {
                long entry = at < limit ? words[at++] : REST;
                from = Math.min(end(entry), end(change));
                at -= end(entry) > from && entry != REST ? 1 : 0;
                stack.append(base, from, child(entry));
            }
            if (child(change) != EMPTY) {
                from = end(change);
                stack.append(base, from, child(change));
                while (at < limit && end(words[at]) <= from) {
                    at++;
                }
            }
        }
        for (; at < limit; at++) {
            stack.append(base, end(words[at]), child(words[at]));
        }
        changes.top = changeBase;
        return store.make(stack, base);
    }
}
