package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.clocks.Sets.LARGEST_IN_LEAF;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.REST;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.append;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import org.reachline.platform.memory.MemoryAccount;

/**
 * Lets time pass over a set. One thread uses it at a time.
 *
 * <p>The moments with the value v on the top level are the members with that value, and the moments with v - 1 one
 * unit later. So one sweep up the top level finds them all, and each unit of time shifts the lower levels by one. The
 * same few shifts recur everywhere, which the cache turns into look-ups.
 */
final class TimeElapse {
    private final NodeStore store;
    private final EntryStack stack;
    private final Unions unions;
    private final OperationCache cache;

    TimeElapse(NodeStore store, EntryStack stack, Unions unions, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        this.unions = unions;
        cache = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        cache.clear(cacheBits);
    }

    /** Returns the moments that a set's members pass, but for some at which nothing can happen. It is not empty. */
    int moments(int set, WaitRule rule) {
        if (set == UNIT) {
            return UNIT;
        }
        long key = OperationCache.key(set, rule.id + 1);
        int slot = cache.slot(key);
        if (cache.holds(slot, key)) {
            return (int) cache.value(slot);
        }
        int result = sweep(set, rule);
        cache.put(slot, key, result);
        return result;
    }

    private int sweep(int set, WaitRule rule) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int limit = limit(words, address);
        int at = first(address);
        long entry = words[at];
        int base = stack.top;
        int span = 0;
        int waiting = EMPTY;
        long start = store.young.usedWords();
        long patience = MemberElapse.LEAST_WORDS;
        for (long value = 0; waiting != EMPTY || entry != REST; ) {
            if (store.young.usedWords() - start > patience) {
                MemberElapse singly = new MemberElapse(store, stack, unions, set);
                boolean due = singly.expectedWords() <= patience;
                int moments = due ? singly.run(member -> sweep(member, rule)) : EMPTY;
                if (moments != EMPTY) {
                    stack.top = base;
                    return moments;
                }
                patience = due ? Long.MAX_VALUE : singly.expectedWords();
            }
            if (end(entry) <= value) {
                entry = ++at < limit ? words[at] : REST;
                continue;
            }
            int here = unions.union(waiting, child(entry));
            if (here == EMPTY) {
                value = end(entry);
                continue;
            }
            while (rule.ends[span] <= value) {
                span++;
            }
            WaitRule below = rule.below[span];
            if (value >= rule.stop) {
                stack.put(base, value, value + 1, below == null ? here : moments(here, below));
                break;
            }
            long sameUntil = Math.min(Math.min(end(entry), rule.ends[span]), rule.stop);
            long jump = child(entry) == EMPTY ? Math.min(idleTime(here, value, rule), sameUntil - value) : 0;
            int later = below == null ? EMPTY : shift(here, below, Math.max(1, jump));
            long next = jump > 0 ? value + jump : later == waiting ? sameUntil : value + 1;
            stack.put(base, value, next, jump > 0 ? EMPTY : here);
            waiting = later;
            value = next;
        }
        return store.make(stack, base);
    }

    /** Returns for how long nothing can happen to a set that lies below this value of a rule's level. */
    private long idleTime(int below, long value, WaitRule rule) {
        long least = rule.activities.length == 0 ? 0 : INFINITY;
        for (int index = 0; index < rule.activities.length && least > 0; index++) {
            least = Math.min(least, idleTime(value, value, below, rule.activities[index]));
        }
        return least;
    }

    private long idleTime(long low, long high, int below, Activity activity) {
        long own = activity.distance(low, high);
        Activity next = activity.next;
        if (next == null || own == (activity.needsAll ? INFINITY : 0)) {
            return own;
        }
        long later = idleTime(below, next);
        return activity.needsAll ? Math.max(own, later) : Math.min(own, later);
    }

    private long idleTime(int set, Activity activity) {
        if (set >= LEAF) {
            return activity.distance(Sets.low(set), Sets.high(set));
        }
        long key = OperationCache.key(set, activity.id);
        int slot = cache.slot(key);
        if (cache.holds(slot, key)) {
            return cache.value(slot);
        }
        long[] words = store.page(set);
        int first = first(set);
        long least = INFINITY;
        for (int index = limit(words, set) - 1; index >= first && least > 0; index--) {
            if (child(words[index]) != EMPTY) {
                long from = index == first ? 0 : end(words[index - 1]);
                least = Math.min(least, idleTime(from, end(words[index]) - 1, child(words[index]), activity));
            }
        }
        cache.put(slot, key, least);
        return least;
    }

    /** Lets the members at which time may pass wait. The wait is 1, or so short that nothing happens during it. */
    private int shift(int set, WaitRule rule, long wait) {
        if (set <= UNIT) {
            return set;
        }
        return set >= LEAF && Sets.high(set) < rule.simpleEnd && rule.stop <= LARGEST_IN_LEAF
                ? shiftLeaf(set, rule, (int) Math.min(wait, LARGEST_IN_LEAF))
                : shiftCached(set, rule, wait);
    }

    private static int shiftLeaf(int leaf, WaitRule rule, int wait) {
        int low = Sets.low(leaf);
        int high = (int) Math.min(Sets.high(leaf), rule.firstDue - 1);
        int stop = (int) rule.stop;
        return Sets.leaf(Math.min(low + wait, stop), Math.min(high + wait, stop)) & ~((high - low) >> 31);
    }

    private int shiftCached(int set, WaitRule rule, long wait) {
        long key = OperationCache.key(set, rule.id);
        int slot = cache.slot(key + (wait << 13));
        if (cache.holds(slot, key) && end(cache.value(slot)) == wait) {
            return child(cache.value(slot));
        }
        int result = shiftNode(set, rule, wait);
        cache.put(slot, key, Sets.entry(wait, result));
        return result;
    }

    private int shiftNode(int set, WaitRule rule, long wait) {
        int address = store.open(set, FIRST_OPERAND);
        long[] words = store.page(address);
        int limit = limit(words, address);
        int index = first(address);
        int base = stack.begin(Math.min(wait, rule.stop), limit - index + rule.ends.length);
        long[] entries = stack.entries;
        int last = base;
        int stopped = EMPTY;
        int span = 0;
        do {
            long entry = words[index];
            WaitRule below = rule.below[span];
            int later = below == null ? EMPTY : shift(child(entry), below, wait);
            long lead = end(entry) - rule.ends[span];
            long end = rule.ends[span] + (lead & lead >> 63) + wait;
            if (end <= rule.stop) {
                last = append(entries, last, end, later);
            } else {
                stopped = unions.union(stopped, later);
                last = end(entries[last]) < rule.stop ? append(entries, last, rule.stop, later) : last;
            }
            index += (int) ((lead - 1) >>> 63);
            span += (int) (~lead >>> 63);
        } while (index < limit);
        stack.top = base;
        return store.make(entries, base, stopped == EMPTY ? last : append(entries, last, rule.stop + 1, stopped));
    }
}
