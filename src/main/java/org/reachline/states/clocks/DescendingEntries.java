package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.child;

/** Goes down through the values of a set's top level. It takes {@link Sets#UNIT} for the set of all values. */
final class DescendingEntries {
    private static final long[] ALL = {Sets.entry(Sets.INFINITY, UNIT)};

    private final long[] words;
    private final int first;
    private final int limit;
    private int index;

    /** The set is not empty. */
    DescendingEntries(NodeStore store, int set) {
        if (set == UNIT || set >= LEAF) {
            words = set == UNIT
                    ? ALL
                    : new long[] {Sets.entry(Sets.low(set), EMPTY), Sets.entry(Sets.high(set) + 1L, UNIT)};
            first = 0;
            limit = words.length;
        } else {
            words = store.page(set);
            first = NodeStore.first(set);
            limit = NodeStore.limit(words, set);
        }
        index = limit;
    }

    long lowest() {
        return child(words[first]) == EMPTY ? Sets.end(words[first]) : 0;
    }

    /** Lies just above the highest value. */
    long end() {
        return Sets.end(words[limit - 1]);
    }

    /** Moves to a value, which is no higher than the last. */
    int childAt(long value) {
        while (from() > value) {
            index--;
        }
        return index == limit ? EMPTY : child(words[index]);
    }

    /** Returns the lowest value that has the present child. */
    long from() {
        return index == first ? 0 : Sets.end(words[index - 1]);
    }
}
