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

    /** Zones gain from waiting longer, also where they repeat little. The figures are in {@code journal/zones.md}. */
    private static final double EBB_OF_ZONES = 0.1;

    private final boolean ofZones;
    private long admittedWork;
    private RoundWork total = RoundWork.NONE;

    public RoundAdmission(boolean ofZones) {
        this.ofZones = ofZones;
    }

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
        boolean admits = work.repeated() <= LEAST_WORK
                || (ofZones
                        ? work.repeated() <= EBB_OF_ZONES * admittedWork
                        : repeatsLittle(total) || hasEbbed(work.repeated(), admittedWork));
        admittedWork = admits ? 0 : admittedWork;
        return admits;
    }
}
