package org.reachline.states.encoding.hint;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.semantics.step.Nets;

/**
 * Says which steps of a state need not be emitted, given the step that first reached it. Immutable.
 *
 * <p>A step has the rank of the spontaneous transition that starts it, and gives its result the hint of that rank.
 * Suppose that s was first reached from p by firing a. A step b that leaves s may be skipped if it undoes a, so that
 * its result is p. It may also be skipped if rank(b) &lt; rank(a) and the two swap: b can fire in p, and then a leads
 * to the same state.
 *
 * <p>No state is lost, in whatever order the search runs. Claim: the result of every step b of every stored state s
 * gets stored. Induct on rank(b) from the top down, and within a rank on the time at which s was stored. If b is
 * emitted or undoes a, there is nothing to show. Otherwise p was stored before s, so the result q of b in p gets
 * stored, by the inner induction. The step a leaves q and has a higher rank, so its result gets stored, by the outer
 * one; and that is the result of b in s. Switches are never skipped and give the hint 0, which skips nothing. A step
 * that swaps is also a step of an earlier state, so each transition that is ever forced is in some step that is not
 * skipped.
 *
 * <p>Neighbouring ranks share a hint when bits are short; it skips what all of them allow.
 */
public final class Hints {
    /** Bounds the tables, which have a row for each hint. */
    private static final int MAX_BITS = 9;

    /** With fewer bits than these left in a word, the hint gets another word. */
    private static final int FEWEST_BITS = 3;

    private final int ranks;
    private final int hints;
    private final long[][] skipped;
    private final long[][] undoing;

    /**
     * Builds the tables.
     *
     * @param bothEnabled whether the caller skips only steps that it found enabled in the predecessor
     */
    public Hints(Ranking ranking, int hintBits, boolean bothEnabled) {
        ranks = ranking.size();
        hints = Math.min(ranks, 1 << hintBits);
        skipped = new long[ranking.maskWords()][1 << hintBits];
        undoing = new long[ranking.maskWords()][1 << hintBits];
        if (hints > 1) {
            findSwaps(ranking, bothEnabled);
        }
        if (hints == ranks) {
            findUndoing(ranking);
        }
    }

    private void findSwaps(Ranking ranking, boolean bothEnabled) {
        Map<Integer, Map<StepFootprint.Use, BitSet>> users = new HashMap<>();
        BitSet swapping = new BitSet();
        for (int rank = 0; rank < ranks; rank++) {
            if (rank > 0 && of(rank) != of(rank - 1)) {
                swapping.set(0, rank);
            }
            for (Map.Entry<Integer, StepFootprint.Use> use :
                    ranking.footprint(rank).uses().entrySet()) {
                Map<StepFootprint.Use, BitSet> lower = users.computeIfAbsent(use.getKey(), _ -> new HashMap<>());
                lower.forEach((other, otherRanks) -> {
                    if (!use.getValue().swapsWith(other, bothEnabled)) {
                        swapping.andNot(otherRanks);
                    }
                });
                lower.computeIfAbsent(use.getValue(), _ -> new BitSet()).set(rank);
            }
            if (of(rank) != of(rank + 1)) {
                long[] words = swapping.toLongArray();
                for (int word = 0; word < words.length; word++) {
                    skipped[word][of(rank)] = words[word];
                }
            }
        }
    }

    private void findUndoing(Ranking ranking) {
        Map<Map<Integer, Long>, List<Integer>> ranksByChanges = IntStream.range(0, ranks)
                .filter(rank -> ranking.footprint(rank).firesAlone())
                .boxed()
                .collect(Collectors.groupingBy(rank -> ranking.footprint(rank).changes()));
        for (int hint = 1; hint < ranks; hint++) {
            Map<Integer, Long> opposite = ranking.footprint(hint).changes();
            opposite.replaceAll((_, change) -> -change);
            if (ranking.footprint(hint).firesAlone()) {
                for (int rank : ranksByChanges.getOrDefault(opposite, List.of())) {
                    undoing[rank / Long.SIZE][hint] |= 1L << rank;
                    skipped[rank / Long.SIZE][hint] |= 1L << rank;
                }
            }
        }
    }

    /**
     * Returns the most bits, up to those that give each rank its own hint, that do not cost another word. Concurrent
     * steps get none.
     *
     * @param sizeWith the size of a packed state with so many bits of hint
     */
    public static int chooseBits(Nets nets, IntUnaryOperator sizeWith) {
        int ranks = 1;
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            ranks = Math.max(ranks, nets.get(configuration).spontaneous().length);
        }
        boolean single = !nets.get(0).concurrent();
        int wanted = single ? Math.min(MAX_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(ranks - 1)) : 0;
        int limit = Math.ceilDiv(sizeWith.applyAsInt(Math.min(wanted, FEWEST_BITS)), Long.SIZE) * Long.SIZE;
        int bits = wanted;
        while (sizeWith.applyAsInt(bits) > limit) {
            bits--;
        }
        return bits;
    }

    /** Returns the hint that the steps of a rank give their results. */
    public int of(int rank) {
        return (int) ((long) rank * hints / ranks);
    }

    /** Returns, for each hint, which of 64 ranks it skips. Callers do not change the array. */
    public long[] skipped(int maskWord) {
        return skipped[maskWord];
    }

    /** Returns those of {@link #skipped} that lead straight back to the predecessor. */
    public long[] undoing(int maskWord) {
        return undoing[maskWord];
    }
}
