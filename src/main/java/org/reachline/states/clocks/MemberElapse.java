package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;

/**
 * Lets time pass over each member of a set by itself. A sweep shifts all waiting members whenever one of them is active, so
 * with long timers and scattered members it takes the square of their number. It is used once.
 */
final class MemberElapse {
    /** A sweep that has made fewer words is never given up. */
    static final long LEAST_WORDS = 1 << 14;

    /** About what a level of a member costs here, if it has one active moment. */
    private static final int WORDS_PER_VALUE = 8;

    private static final int MOST_TIMES_EXPECTED = 8;

    private final NodeStore store;
    private final Unions unions;
    private final SetMembers members;
    private final int set;
    private final int levels;
    /** Unions of 2^n members' moments, the largest first. */
    private final IntArrayList parts = new IntArrayList();

    private long done;

    MemberElapse(NodeStore store, EntryStack stack, Unions unions, int set) {
        this.store = store;
        this.unions = unions;
        this.set = set;
        members = new SetMembers(store, stack);
        levels = store.depth(set);
    }

    /** Returns about how many words it would make. There is nothing to gain for a single member. */
    long expectedWords() {
        long size = store.size(set);
        return size == 1 || size > Integer.MAX_VALUE ? Long.MAX_VALUE : size * levels * WORDS_PER_VALUE;
    }

    /** Returns the moments of all members, or the empty set as soon as they prove to be many for each. */
    int run(IntUnaryOperator momentsOfOne) {
        long start = store.young.usedWords();
        boolean finished = members.allMatch(set, levels, member -> {
            add(momentsOfOne.applyAsInt(members.setOf((_, level) -> member[level], 1, levels)));
            return store.young.usedWords() - start
                    < LEAST_WORDS + done * levels * WORDS_PER_VALUE * MOST_TIMES_EXPECTED;
        });
        int moments = EMPTY;
        while (finished && !parts.isEmpty()) {
            moments = unions.union(parts.popInt(), moments);
        }
        return moments;
    }

    private void add(int moments) {
        int united = moments;
        for (long carries = done++; (carries & 1) == 1; carries >>= 1) {
            united = unions.union(parts.popInt(), united);
        }
        parts.push(united);
    }
}
