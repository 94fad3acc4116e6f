package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.UNIT;

import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Prefetch;

/**
 * Unions of {@link LabelledSets} that are put off, to be computed together. Until then a <i>ticket</i> stands for each, which
 * is a positive number and no set. It takes at most {@link Prefetch#AT_ONCE} sets. One thread uses it at a time.
 */
public final class UnionBatch {
    private static final int FIRST_TICKET = UNIT + 1;

    private final LabelledSets labelled;
    private final ClockSets sets;
    private final int[] ones = new int[Prefetch.AT_ONCE];
    private final int[] others = new int[Prefetch.AT_ONCE];

    private final int[] fitted = new int[Prefetch.AT_ONCE];
    private final int[] tags = new int[Prefetch.AT_ONCE];
    private final long[] pairs = new long[Prefetch.AT_ONCE];

    // The sets that were added to tickets, and the indexes of those.
    private final int[] extras = new int[Prefetch.AT_ONCE];
    private final int[] extraIndexes = new int[Prefetch.AT_ONCE];
    private int extraCount;
    private int size;

    /** Receives the interned set that a ticket stood for, with the tag of the call that gave it out. */
    @FunctionalInterface
    public interface Results {
        void accept(int tag, int set);
    }

    public UnionBatch(LabelledSets labelled) {
        this.labelled = labelled;
        sets = labelled.store();
    }

    /** Returns an interned set, or a ticket for one, that adds as much to {@code known} as some set does. */
    public int intern(int set, int known, int tag) {
        int reduced = labelled.kind.reduce(set, known);
        return reduced != EMPTY ? reduced : putOff(known, set, tag);
    }

    /** Returns the interned union of an interned set or a ticket and a set that is not empty, or a ticket for it. */
    public int union(int one, int other, int tag) {
        if (isTicket(one)) {
            extras[extraCount] = other;
            extraIndexes[extraCount++] = one - FIRST_TICKET;
            return one;
        }
        int union = labelled.recallUnion(one, other);
        return union != EMPTY ? union : putOff(one, other, tag);
    }

    /** Tells a ticket from a set that is not empty. */
    public static boolean isTicket(int number) {
        return number < FIRST_TICKET + Prefetch.AT_ONCE;
    }

    /** Computes the unions of all tickets, which are void afterwards. */
    public void finish(Results results) {
        sets.prefetch(ones, size);
        labelled.kind.prefetchFits(others, ones, size);
        for (int index = 0; index < size; index++) {
            fitted[index] = ones[index] == EMPTY ? others[index] : labelled.kind.fit(others[index], ones[index]);
        }
        for (int extra = 0; extra < extraCount; extra++) {
            int index = extraIndexes[extra];
            int added = labelled.kind.fit(extras[extra], fitted[index]);
            fitted[index] = sets.union(labelled.kind.fit(fitted[index], added), added);
            others[index] = fitted[index];
        }
        for (int index = 0; index < size; index++) {
            int one = ones[index] == EMPTY ? EMPTY : labelled.kind.fit(ones[index], fitted[index]);
            pairs[index] = ClockSets.pair(one, fitted[index]);
        }
        sets.addAll(pairs, size, false);
        for (int index = 0; index < size; index++) {
            labelled.rememberUnion(ones[index], others[index], ClockSets.unionOf(pairs[index]));
            results.accept(tags[index], ClockSets.unionOf(pairs[index]));
        }
        size = 0;
        extraCount = 0;
    }

    private int putOff(int one, int other, int tag) {
        ones[size] = one;
        others[size] = other;

        tags[size] = tag;
        return FIRST_TICKET + size++;
    }
}
