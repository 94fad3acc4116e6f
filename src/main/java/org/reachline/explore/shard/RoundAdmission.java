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

    /**
     * A round's messages take as long as a quarter of this much work. So an admission of the busiest owner pays for one more round of waiting
     * with each such amount. A wide search thus comes near the order of one owner alone, which waits for full rest.
     */
    private static final long WORK_PER_WAITING_ROUND = 100_000;

    /** With less work on old markings than this part of that on new ones, a marking's sets arrive together anyway. Waiting would part them. */
    private static final double REPEATS_WORTH_WAITING = 0.5;

    /** Which of the markings that were never expanded are let in. */
    public enum Newcomers {
        NONE,
        /** Those that wait as the round begins. */
        WAITING,
        /** Also those that are found during the round. That saves rounds, but they start from thin sets. */
        ALL
    }

    private int waitingRounds;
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
    public Newcomers next(RoundWork work) {
        total = total.plus(work);
        admittedWork = Math.max(admittedWork, work.first());
        long paidRounds = total.repeated() > REPEATS_WORTH_WAITING * total.first() ? admittedWork / WORK_PER_WAITING_ROUND : 0;
        boolean nearRest = repeatsLittle(total) || hasEbbed(work.repeated(), admittedWork);
        if (work.repeated() > LEAST_WORK && (!nearRest || waitingRounds++ < paidRounds)) {
            return Newcomers.NONE;
        }
        admittedWork = 0;
        waitingRounds = 0;
        return paidRounds > 0 ? Newcomers.WAITING : Newcomers.ALL;
    }
}
