package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.List;
import org.reachline.task.CheckOptions;
import org.reachline.task.Progress;

/**
 * Gives idle cores to the attempts that are still running when nothing waits, by moving them to larger groups. A
 * speculative run gets none: it may be unbounded, and never needed.
 */
final class Growth {
    private static final long FIRST_MOVE_MILLIS = 300;

    /** The least age of an attempt that has been moved before, that composition may still overtake, or in a rush. */
    private static final long LATER_MOVE_MILLIS = 3_000;

    /** A move must promise to end this many times sooner. */
    private static final double MARGIN = 1.25;

    /** A group of n cores explores about as fast as this power of n would, each on its own. */
    private static final double SCALING = 0.75;

    /** A core explores this many states in the time that a checkpoint takes to be saved and opened elsewhere. */
    private static final long HANDOVER_STATES = 2_000_000;

    /** The nodes that hold a checkpoint serve it this many times as fast as they explored it. */
    private static final int SERVING_SPEED = 20;

    private static final int SMALLEST_GROUP = 4;
    private static final long LEAST_FRONTIER = 2_000;
    private static final long FRONTIER_PER_CORE = 200;

    /** With no more states than this for each new core, starting over is quicker than a checkpoint. */
    private static final long REDONE_STATES_PER_CORE = 250_000;

    /** Nodes often join together, and one move onto all of them is cheaper than several. */
    private static final long JOINING_MILLIS = 500;

    private final Attempts attempts;
    private final Arrivals arrivals;
    private long holdUntilMillis = Long.MIN_VALUE;

    Growth(Attempts attempts, Arrivals arrivals) {
        this.arrivals = arrivals;
        this.attempts = attempts;
    }

    void joined(long nowMillis) {
        holdUntilMillis = nowMillis + JOINING_MILLIS;
    }

    void grow(List<Host> usable, long nowMillis) {
        if (nowMillis < holdUntilMillis) {
            return;
        }
        int totalCores = usable.stream().mapToInt(Host::cores).sum();
        int freeCores = usable.stream().mapToInt(Host::freeCores).sum()
                - attempts.all().stream()
                        .mapToInt(attempt -> Math.max(0, attempt.run.promisedCores - attempt.cores))
                        .sum();
        double allRemaining = attempts.all().stream()
                .filter(attempt -> attempt.run.confirmed)
                .mapToDouble(Growth::weight)
                .sum();
        List<Attempt> ripe = attempts.all().stream()
                .filter(attempt -> ripe(attempt, nowMillis))
                .sorted(Comparator.comparingLong(Growth::weight).reversed())
                .toList();
        for (Attempt attempt : ripe) {
            int share = (int) Math.round(totalCores * (weight(attempt) / allRemaining));
            int cores = Math.min(
                    Math.min(Math.max(share, SMALLEST_GROUP * attempt.cores), attempt.cores + freeCores),
                    Math.min(usefulCores(attempt.progress), attempt.run.setbacks.mostCores(nowMillis)));
            if (pays(attempt, cores) && cores >= Math.min(SMALLEST_GROUP, totalCores)) {
                freeCores -= cores - attempt.cores;
                move(attempt, cores, nowMillis);
            }
        }
    }

    private void move(Attempt attempt, int cores, long nowMillis) {
        attempt.run.promisedCores = cores;
        if (startsOver(attempt, cores)) {
            attempts.requeue(attempt);
        } else {
            attempt.suspend(nowMillis);
        }
    }

    private boolean ripe(Attempt attempt, long nowMillis) {
        CheckOptions options = attempt.run.spec.options();
        boolean onlyExplores = !options.reuse() || options.method() == CheckOptions.Method.EXPLORE;
        long leastAgeMillis =
                attempt.cores == 1 && onlyExplores && !arrivals.rush(nowMillis) ? FIRST_MOVE_MILLIS : LATER_MOVE_MILLIS;
        return !attempt.suspended()
                && attempt.run.confirmed
                && attempt.run.spread() == 0
                && attempt.progress.frontier() >= LEAST_FRONTIER
                && nowMillis - attempt.startedMillis >= leastAgeMillis;
    }

    /** An attempt that has only just begun still has a share kept for it. */
    private static long weight(Attempt attempt) {
        return Math.max(Run.STATES_FOR_ONE_CORE, attempt.remainingStates());
    }

    /** A new group takes about as long to read the stored states as to explore them, so much must be left to gain. */
    private static boolean pays(Attempt attempt, int cores) {
        double remaining = (double) attempt.remainingStates();
        double stored = (double) attempt.progress.states();
        double handover = startsOver(attempt, cores) ? 0 : HANDOVER_STATES + stored / SERVING_SPEED / attempt.cores;
        return remaining / speed(attempt.cores) > MARGIN * (handover + (stored + remaining) / speed(cores));
    }

    private static boolean startsOver(Attempt attempt, int cores) {
        return attempt.progress.states() <= cores * REDONE_STATES_PER_CORE;
    }

    private static double speed(int cores) {
        return Math.pow(cores, SCALING);
    }

    /** A narrow graph cannot keep many cores busy, unless it is still widening. */
    private static int usefulCores(Progress progress) {
        return Outlook.widening(progress)
                ? Integer.MAX_VALUE
                : Math.clamp(progress.frontier() / FRONTIER_PER_CORE, 1, Integer.MAX_VALUE);
    }
}
