package org.reachline.explore.shard;

/**
 * Decides when the markings that were never expanded may join a round. One thread uses it at a time.
 *
 * <p>They wait until the others are near rest. They then start from full sets, where they would otherwise be expanded many
 * times with thin ones, at up to six times the cost. The figures are in {@code journal/spreading-sets.md}.
 */
public final class RoundAdmission {
    /** Rounds with less work, for the busiest owner, are mostly messages. */
    private static final long LEAST_WORK = 3_000;

    /** Waiting for full rest would take several times as many rounds, and save about a tenth of the work. */
    private static final double EBB = 0.5;

    /** While the work on old markings is at most this many times that on new ones, waiting has little to save. */
    private static final double FEW_REPEATS = 3;

    private long admittedWork;
    private RoundWork total = RoundWork.NONE;

    /** Whether a round's work on old markings is small against that of the last admission. */
    public static boolean hasEbbed(long repeatedWork, long admittedWork) {
        return repeatedWork <= EBB * admittedWork;
    }

    /** Whether so little work has been on old markings, in all, that new ones need not wait. */
    public static boolean repeatsLittle(RoundWork total) {
        return total.repeated() <= FEW_REPEATS * total.first();
    }

    /** Takes the most work that an owner did in the last round. */
    public boolean admitsAfter(RoundWork work) {
        total = total.plus(work);
        admittedWork = Math.max(admittedWork, work.first());
        boolean admits =
                repeatsLittle(total) || work.repeated() <= LEAST_WORK || hasEbbed(work.repeated(), admittedWork);
        admittedWork = admits ? 0 : admittedWork;
        return admits;
    }
}
