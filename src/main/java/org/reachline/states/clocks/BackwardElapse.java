package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import org.reachline.platform.memory.MemoryAccount;

/**
 * Finds the members of a set that can wait until they are in a goal. One thread uses it at a time.
 *
 * <p>It mirrors {@link TimeElapse}. Those with the value v on the top level are the goal's members with that value, and those
 * that one unit of time takes among the ones with v + 1. So one sweep down the top level finds them all. A sweep that
 * costs more than the set's members would singly, as with long timers, gives way to a {@link MemberWaits}.
 */
final class BackwardElapse {
    private static final int GIVEN_UP = -1;

    /** About what a level of a single member costs, in words of nodes. */
    private static final int WORK_PER_VALUE = 8;

    private final NodeStore store;
    private final EntryStack stack;
    private final Unions unions;
    private final Intersections intersections;
    private final OperationCache cache;
    private long steps;
    private long mostWork;

    /** That of the call at hand. */
    private WaitEffect waits = WaitEffect.ADDS;

    BackwardElapse(
            NodeStore store, EntryStack stack, Unions unions, Intersections intersections, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        this.unions = unions;
        this.intersections = intersections;
        cache = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        cache.clear(cacheBits);
    }

    /** See {@link BackwardSets#reaching}. Neither set is empty. */
    int reaching(int set, int goal, WaitRule rule, long[] stops, boolean mustWait, WaitEffect effect) {
        waits = effect;
        mostWork = work() + Math.min(store.size(set), Integer.MAX_VALUE) * stops.length * WORK_PER_VALUE;
        int base = stack.top;
        int result = sweep(set, goal, rule, mustWait);
        stack.top = base;
        return result != GIVEN_UP
                ? result
                : new MemberWaits(store, stack, goal, rule, stops, mustWait, effect).select(set, 0);
    }

    private long key(int set, int rule) {
        return OperationCache.key(set, rule) | (waits == WaitEffect.ADDS ? 0 : 1L << (Integer.SIZE - 1));
    }

    private long work() {
        return steps + store.young.usedWords();
    }

    /** Returns all the values that can wait until they are in a goal. */
    private int allReaching(int goal, WaitRule rule) {
        if (goal == EMPTY) {
            return EMPTY;
        }
        long key = key(goal, rule.id + 1);
        int slot = cache.slot(key);
        if (cache.holds(slot, key)) {
            return (int) cache.value(slot);
        }
        int result = sweep(UNIT, goal, rule, false);
        if (result != GIVEN_UP) {
            cache.put(slot, key, result);
        }
        return result;
    }

    /** The set {@link Sets#UNIT} stands for all values. The node's entries are written from the last to the first. */
    private int sweep(int set, int goal, WaitRule rule, boolean mustWait) {
        if (set == EMPTY || goal == EMPTY || rule == WaitRule.END) {
            return set == EMPTY || mustWait ? EMPTY : goal;
        }
        DescendingEntries own = new DescendingEntries(store, set);
        DescendingEntries wanted = new DescendingEntries(store, goal);
        int base = stack.top;
        int span = rule.ends.length - 1;
        int later = EMPTY;
        for (long value = Math.min(rule.stop, wanted.end() - 1), lowest = own.lowest(); value >= lowest; ) {
            while (span > 0 && rule.ends[span - 1] > value) {
                span--;
            }
            WaitRule below = rule.below[span];
            int members = own.childAt(value);
            int here = wanted.childAt(value);
            int selected;
            long from = value;
            if (value < rule.stop || below == null) {
                int waiting = below == null ? EMPTY : earlier(later, below);
                here = unions.union(here, waiting);
                selected = intersections.select(mustWait ? waiting : here, members, true);
                if (here == later) {
                    from = Math.max(Math.max(own.from(), wanted.from()), span == 0 ? 0 : rule.ends[span - 1]);
                }
            } else if (mustWait || value == lowest) {
                selected = sweep(members, here, below, mustWait);
                here = value == lowest ? EMPTY : allReaching(here, below);
            } else {
                here = allReaching(here, below);
                selected = here == GIVEN_UP ? GIVEN_UP : intersections.select(here, members, true);
            }
            steps++;
            if (here == GIVEN_UP || selected == GIVEN_UP || work() > mostWork) {
                return GIVEN_UP;
            }
            prepend(base, value + 1, selected);
            later = here;
            value = from - 1;
            if (value < lowest && from > 0) {
                prepend(base, from, EMPTY);
            }
        }
        for (int low = base, high = stack.top - 1; low < high; low++, high--) {
            long entry = stack.entries[low];
            stack.entries[low] = stack.entries[high];
            stack.entries[high] = entry;
        }
        return store.make(stack, base);
    }

    private void prepend(int base, long end, int child) {
        if (stack.top == base || child(stack.entries[stack.top - 1]) != child) {
            stack.push(Sets.entry(end, child));
        }
    }

    /** Returns the values at which time may pass, and which one unit of it takes into a set. */
    int earlier(int set, WaitRule rule) {
        if (set <= UNIT) {
            return set;
        }
        if (rule == WaitRule.END) {
            long time = end(store.lastEntry(set)) - 1;
            return waits == WaitEffect.ADDS
                    ? store.upTo(stack, time + 1)
                    : time == 0 ? EMPTY : store.upTo(stack, time - 1);
        }
        if (set >= LEAF && Sets.high(set) <= Math.min(rule.stop, rule.simpleEnd - 1)) {
            int low = Math.max(0, Sets.low(set) - 1);
            long high = Math.min(Sets.high(set) - (Sets.high(set) == rule.stop ? 0 : 1), rule.firstDue - 1);
            return low <= high ? Sets.leaf(low, (int) high) : EMPTY;
        }
        long key = key(set, rule.id);
        int slot = cache.slot(key);
        if (cache.holds(slot, key)) {
            return (int) cache.value(slot);
        }
        int result = earlierNode(set, rule);
        cache.put(slot, key, result);
        return result;
    }

    private int earlierNode(int set, WaitRule rule) {
        int address = store.open(set, NodeStore.FIRST_OPERAND);
        long[] words = store.page(address);
        int limit = NodeStore.limit(words, address);
        int index = NodeStore.first(address);
        int base = stack.begin(0, limit - index + rule.ends.length);
        long[] entries = stack.entries;
        int last = base;
        int span = 0;
        for (long from = 0; index < limit && from <= rule.stop; ) {
            long entry = words[index];
            long ownEnd = end(entry) > rule.stop ? rule.stop + 1 : end(entry) - 1;
            long end = Math.min(ownEnd, rule.ends[span]);
            if (end > from) {
                WaitRule below = rule.below[span];
                last = Sets.append(entries, last, end, below == null ? EMPTY : earlier(child(entry), below));
            }
            index += end == ownEnd ? 1 : 0;
            span += end == rule.ends[span] ? 1 : 0;
            from = end;
        }
        stack.top = base;
        return store.make(entries, base, last);
    }
}
