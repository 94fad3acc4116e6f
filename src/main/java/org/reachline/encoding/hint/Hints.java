package org.reachline.encoding.hint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.reachline.encoding.step.Net;
import org.reachline.encoding.step.Nets;
import org.reachline.model.Rules;

/**
 * Says which steps of a state need not be emitted, given the step that first reached it. Immutable.
 *
 * <p>A step has the rank of the spontaneous transition that starts it, and gives its result the hint of that rank.
 * Suppose that s was first reached from p by waiting d and firing a. A step b that leaves s <em>with no wait</em> may be
 * skipped if rank(b) &lt; rank(a) and the two swap: b can also fire in p after waiting d, and then a, with no further
 * wait, leads to the same state.
 *
 * <p>No state is lost, in whatever order the search runs. Claim: the result of every step b of every stored state s gets
 * stored. Induct on rank(b) from the top down, and within a rank on the time at which s was stored. If b is emitted
 * there is nothing to show. Otherwise p was stored before s, so the result q of b in p gets stored, by the inner
 * induction. The step a leaves q and has a higher rank, so its result gets stored, by the outer one; and that is the
 * result of b in s. Switches are never skipped and give the hint 0, which skips nothing. Every skipped step is also a
 * step of an earlier state, so each set of transitions that fires is emitted somewhere.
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

    /**
     * Builds the tables.
     *
     * @param bothEnabled whether the caller skips only steps that it found enabled in the predecessor
     */
    public Hints(Net net, Ranking ranking, int hintBits, boolean bothEnabled) {
        ranks = ranking.size();
        boolean single = net.rules().firing() == Rules.Firing.SINGLE;
        hints = single ? Math.min(ranks, 1 << hintBits) : 1;
        skipped = new long[ranking.maskWords()][1 << hintBits];
        Map<Integer, List<User>> users = new HashMap<>();
        for (int rank = 0; hints > 1 && rank < ranks; rank++) {
            int hint = of(rank);
            if (rank > 0 && hint != of(rank - 1)) {
                skipAllBelow(hint, rank);
            }
            for (Map.Entry<Integer, Footprint.Use> use :
                    ranking.footprint(rank).uses().entrySet()) {
                List<User> lower = users.computeIfAbsent(use.getKey(), _ -> new ArrayList<>());
                for (User user : lower) {
                    if (!use.getValue().swapsWith(user.use(), bothEnabled)) {
                        skipped[user.rank() / Long.SIZE][hint] &= ~(1L << user.rank());
                    }
                }
                lower.add(new User(rank, use.getValue()));
            }
        }
    }

    private record User(int rank, Footprint.Use use) {}

    /**
     * Returns the most bits, up to those that give each rank its own hint, that do not cost another word.
     *
     * @param sizeWith the size of a packed state with so many bits of hint
     */
    public static int chooseBits(Nets nets, IntUnaryOperator sizeWith) {
        int ranks = 1;
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            ranks = Math.max(ranks, nets.get(configuration).spontaneous().length);
        }
        boolean single = nets.task().model().rules().firing() == Rules.Firing.SINGLE;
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

    private void skipAllBelow(int hint, int rank) {
        for (int word = 0; word < rank / Long.SIZE; word++) {
            skipped[word][hint] = -1;
        }
        skipped[rank / Long.SIZE][hint] = (1L << rank) - 1;
    }
}
