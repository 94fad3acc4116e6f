package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Finds one member with some property, by bisecting the values of each level in turn. */
final class MemberSearch {
    private final NodeStore store;
    private final EntryStack stack;
    private final LongArrayList chosen = new LongArrayList();

    MemberSearch(NodeStore store, EntryStack stack) {
        this.store = store;
        this.stack = stack;
    }

    /** The set has such a member. Of those, the one with the largest values is found: it has the least left to wait. */
    long[] find(int set, IntPredicate anyHas) {
        for (int below = set; below != UNIT; ) {
            int address = store.open(below, FIRST_OPERAND);
            long[] words = store.page(address);
            long[] entries = Arrays.copyOfRange(words, first(address), limit(words, address));
            long low = child(entries[0]) == EMPTY ? end(entries[0]) : 0;
            long high = end(entries[entries.length - 1]) - 1;
            while (low < high) {
                long middle = (low + high + 1) / 2;
                int upper = subset(entries, middle, high);
                if (upper != EMPTY && anyHas.test(upper)) {
                    low = middle;
                } else {
                    high = middle - 1;
                }
            }
            chosen.add(low);
            int index = 0;
            while (end(entries[index]) <= low) {
                index++;
            }
            below = child(entries[index]);
        }
        return chosen.toLongArray();
    }

    /** Returns the members that have the chosen values, and then one from {@code low} to {@code high}. */
    private int subset(long[] entries, long low, long high) {
        int base = stack.top;
        long from = 0;
        for (long entry : entries) {
            if (end(entry) > low && from <= high) {
                stack.put(base, Math.max(from, low), Math.min(end(entry), high + 1), child(entry));
            }
            from = end(entry);
        }
        int subset = store.make(stack, base);
        for (int level = chosen.size() - 1; level >= 0; level--) {
            stack.put(base, chosen.getLong(level), chosen.getLong(level) + 1, subset);
            subset = store.make(stack, base);
        }
        return subset;
    }
}
