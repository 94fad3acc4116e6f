package org.reachline.states.encoding.field;

import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.encoding.hint.Hints;
import org.reachline.states.encoding.hint.Ranking;
import org.reachline.states.encoding.kernel.MaskTable;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.Slot;

/**
 * A place/transition net as tables. Firing a transition adds a constant to each word of a packed state. Immutable;
 * callers do not change its arrays.
 */
final class NetTables {
    private final FieldLayout layout;
    private final Ranking ranking;
    private final int words;
    private final ImpliedWords implied;
    private final boolean looksBack;
    private final long[] deltas;
    private final Bank[] banks;

    /**
     * The transitions of 64 neighbouring ranks.
     *
     * @param possible those that no test rules out for good
     * @param moving those that change the state
     * @param runStarts those whose effect differs from that of the rank before
     * @param room allows those whose results fit
     * @param skipped for each hint, those that it skips
     * @param undoing for each hint, those that it skips whatever was enabled in the predecessor
     */
    record Bank(
            int firstRank,
            long possible,
            long moving,
            long runStarts,
            MaskTable[] enabling,
            MaskTable[] room,
            long[] skipped,
            long[] undoing) {
        /**
         * Keeps the lowest bit of each run of equal effects: a carry from its start passes the zeros and stops there.
         */
        long withoutTwins(long mask) {
            long runEnds = runStarts >>> 1;
            return mask & ((~mask & ~runEnds) + runStarts);
        }
    }

    NetTables(Packing packing, int configuration, Ranking ranking) {
        this.ranking = ranking;
        IndexedNet net = packing.nets().get(configuration);
        layout = (FieldLayout) packing.layout(configuration);
        words = packing.words();
        implied = new ImpliedWords(layout, words);
        int hintBits = packing.frame().hintBits();
        looksBack = ranking.size() > 1
                && ranking.size() <= 1 << hintBits
                && IntStream.range(0, net.placeCount())
                        .anyMatch(
                                place -> layout.fieldOf(place) instanceof TokenField.Count count && count.width() > 1);
        Hints hints = new Hints(ranking, hintBits, looksBack);
        deltas = findDeltas(hints);
        banks = new Bank[ranking.maskWords()];
        Arrays.setAll(banks, word -> bank(net, word, hints));
    }

    Ranking ranking() {
        return ranking;
    }

    ImpliedWords implied() {
        return implied;
    }

    /**
     * Whether a hint skips only what was enabled in the predecessor. That pays where places hold several tokens, since
     * the transition that put one there is then seldom what enabled the next. Each rank is then its own hint.
     */
    boolean looksBack() {
        return looksBack;
    }

    /** Returns, for each rank, the words that turn a state with the hint 0 into its successor with its hint. */
    long[] deltas() {
        return deltas;
    }

    Bank[] banks() {
        return banks;
    }

    private long[] findDeltas(Hints hints) {
        long[] sums = new long[ranking.size() * words];
        for (int rank = 0; rank < ranking.size(); rank++) {
            int start = rank * words;
            sums[start] = hints.of(rank);
            ranking.footprint(rank).changes().forEach((place, change) -> {
                Slot slot = layout.slotOf(place);
                sums[start + slot.word()] += (change * layout.valueOfToken(place)) << slot.shift();
            });
        }
        return sums;
    }

    private Bank bank(IndexedNet net, int word, Hints hints) {
        Demands enabling = new Demands(layout, implied);
        Demands room = new Demands(layout, implied);
        long possible = 0;
        long moving = 0;
        long runStarts = 0;
        Map<Integer, Long> previousChanges = Map.of();
        int firstRank = word * Long.SIZE;
        for (int rank = firstRank; rank < Math.min(firstRank + Long.SIZE, ranking.size()); rank++) {
            long bit = 1L << rank;
            possible |= net.mayPassTests(ranking.starter(rank)) ? bit : 0;
            Map<Integer, Long> changes = ranking.footprint(rank).changes();
            moving |= changes.isEmpty() ? 0 : bit;
            runStarts |= rank > firstRank && changes.equals(previousChanges) ? 0 : bit;
            previousChanges = changes;
            ranking.footprint(rank).uses().forEach((place, use) -> enabling.add(bit, place, use.least(), use.most()));
            changes.forEach((place, change) -> {
                if (change > 0 && layout.fieldOf(place) instanceof TokenField.Count count && !count.proven()) {
                    room.add(bit, place, 0, layout.slotOf(place).mask() - change);
                }
            });
        }
        return new Bank(
                firstRank,
                possible,
                moving,
                runStarts,
                enabling.tables(),
                room.tables(),
                hints.skipped(word),
                hints.undoing(word));
    }
}
