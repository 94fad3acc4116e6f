package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.semantics.step.IndexedNet;

/**
 * Finds the spontaneous transitions of one mode that a packed marking enables. It looks only at those whose first place is marked, which are
 * few, since a station is in one phase of many. One thread uses it at a time.
 */
final class EnabledStarters {
    private final IndexedNet net;
    private final MarkingFields fields;
    private final SearchMeter meter;

    /** The bits of the places that are the first of some transition, and by such a bit, those transitions. */
    private final long[] firstBits;

    private final int[] @Nullable [] byFirstBit;
    private final long[] takingNothing;
    private final @Nullable PackedFormula[] enabling;

    EnabledStarters(IndexedNet net, MarkingFields fields, SearchMeter meter) {
        this.net = net;
        this.fields = fields;
        this.meter = meter;
        firstBits = new long[fields.words];
        byFirstBit = new int[fields.words * Long.SIZE][];
        takingNothing = setOf(starter -> net.transition(starter).takes().isEmpty());
        enabling = new PackedFormula[net.transitionCount()];
        for (int starter : net.spontaneous()) {
            if (!net.transition(starter).takes().isEmpty()) {
                int place = net.transition(starter).takes().getFirst().place();
                addFirstPlace(starter, fields.wordOf(place), fields.maskOf(place));
            }
        }
    }

    private void addFirstPlace(int starter, int word, long mask) {
        firstBits[word] |= mask;
        for (long left = mask; left != 0; left &= left - 1) {
            int bit = word * Long.SIZE + Long.numberOfTrailingZeros(left);
            int[] known = byFirstBit[bit];
            int[] more = known == null ? new int[1] : Arrays.copyOf(known, known.length + 1);
            more[more.length - 1] = starter;
            byFirstBit[bit] = more;
        }
    }

    /** Returns some of the spontaneous transitions, with one bit for each of the net's. */
    long[] setOf(IntPredicate some) {
        long[] set = new long[Math.ceilDiv(net.transitionCount(), Long.SIZE)];
        IntStream.of(net.spontaneous()).filter(some).forEach(starter -> set[starter >>> 6] |= 1L << starter);
        return set;
    }

    /** Makes a set hold just the enabled ones. */
    void find(long[] marking, long[] enabled) {
        for (int word = 0; word < enabled.length; word++) {
            enabled[word] = 0;
            for (long left = takingNothing[word]; left != 0; left &= left - 1) {
                addIfEnabled(word * Long.SIZE + Long.numberOfTrailingZeros(left), marking, enabled);
            }
        }
        for (int word = 0; word < firstBits.length; word++) {
            for (long left = marking[word] & firstBits[word]; left != 0; left &= left - 1) {
                for (int starter : requireNonNull(byFirstBit[word * Long.SIZE + Long.numberOfTrailingZeros(left)])) {
                    addIfEnabled(starter, marking, enabled);
                }
            }
        }
    }

    private void addIfEnabled(int starter, long[] marking, long[] enabled) {
        PackedFormula test = enabling[starter];
        if (test == null) {
            test = fields.compile(net.transition(starter).enabling(), meter);
            enabling[starter] = test;
        }
        if (test.holds(marking)) {
            enabled[starter >>> 6] |= 1L << starter;
        }
    }
}
