package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.reachline.check.plan.Planner;

/**
 * The jobs that have given their drivers' seats to others while they only wait. Their tasks run on, and they are read
 * again when one ends.
 *
 * <p>The leader holds the tasks of every job that has started. So a job that has not yet started gets a seat in this way
 * only if that is fair between owners, from a job that adds no task of its own, or from one of its owner's that is
 * {@linkplain ScheduledJob#isSetAside set aside}.
 */
final class WaitingJobs {
    /** A driver that has been silent for this long, for each time that its job was read, is taken to be waiting. */
    private static final long QUIET_MILLIS = 5_000;

    private static final long MOST_QUIET_MILLIS = 60_000;

    /** In case it was not, its job is read again after this long, which doubles each time. */
    private static final long FIRST_REST_MILLIS = 60_000;

    private static final int MOST_DOUBLINGS = 10;

    /** To find no job takes a look at all. */
    private static final long SEARCH_PAUSE_MILLIS = 500;

    private static final Comparator<ScheduledJob> BEST_LAST = Comparator.comparing(WaitingJobs::onlyShares)
            .thenComparing(ScheduledJob::isSetAside)
            .thenComparingInt(job -> job.owner.startedJobs())
            .thenComparingLong(ScheduledJob::sequence);

    private final KeptReplies replies;
    private final ToLongFunction<ScheduledJob> millisToTimeLimit;
    private final Map<ScheduledJob, Long> wakeAtMillis = new LinkedHashMap<>();
    private long searchAtMillis = Long.MIN_VALUE;

    WaitingJobs(KeptReplies replies, ToLongFunction<ScheduledJob> millisToTimeLimit) {
        this.replies = replies;
        this.millisToTimeLimit = millisToTimeLimit;
    }

    boolean holds(ScheduledJob job) {
        return wakeAtMillis.containsKey(job);
    }

    /** Chooses one of some jobs that can give its seat to a waiting one. */
    Optional<ScheduledJob> yielder(
            ScheduledJob waiter, Stream<ScheduledJob> seated, Predicate<ScheduledJob> makesRoom, long nowMillis) {
        if (nowMillis < searchAtMillis) {
            return Optional.empty();
        }
        int started = waiter.owner.startedJobs();
        // An owner who has nothing under way is worth an answer that must be found again.
        Optional<ScheduledJob> best = seated.filter(job -> onlyWaits(job, nowMillis))
                .filter(job -> keepsItsAnswers(job) || (started == 0 && waiter.drives == 0))
                .filter(job -> waiter.drives > 0
                        || started == 0
                        || job.owner.startedJobs() > started + 1
                        || onlyShares(job)
                        || (job.owner.equals(waiter.owner) && job.isSetAside()))
                .filter(makesRoom)
                .max(Comparator.comparing(this::keepsItsAnswers).thenComparing(BEST_LAST));
        if (best.isEmpty()) {
            searchAtMillis = nowMillis + SEARCH_PAUSE_MILLIS;
        }
        return best;
    }

    void add(ScheduledJob job, long nowMillis) {
        long restMillis = FIRST_REST_MILLIS << Math.min(MOST_DOUBLINGS, job.drives - 1);
        // Before its time limit, its driver must have heard what its tasks have met and counted.
        wakeAtMillis.put(job, nowMillis + Math.min(restMillis, millisToTimeLimit.applyAsLong(job) - QUIET_MILLIS));
        job.owner.parkedJobs++;
    }

    /** Tells whether the job was here. */
    boolean remove(ScheduledJob job) {
        boolean held = wakeAtMillis.remove(job) != null;
        job.owner.parkedJobs -= held ? 1 : 0;
        return held;
    }

    /** Takes out the jobs that need a driver again. */
    List<ScheduledJob> takeDue(long nowMillis) {
        List<ScheduledJob> due = wakeAtMillis.entrySet().stream()
                .filter(parked -> parked.getKey().hasNews
                        || (nowMillis >= parked.getValue() && !wouldHoldUpItsNight(parked.getKey())))
                .map(Map.Entry::getKey)
                .toList();
        due.forEach(this::remove);
        return due;
    }

    private static boolean wouldHoldUpItsNight(ScheduledJob job) {
        return !job.owner.undriven.isEmpty() && job.isSetAside();
    }

    private boolean onlyWaits(ScheduledJob job, long nowMillis) {
        return !job.hasNews
                && nowMillis - job.activeAtMillis >= Math.min(MOST_QUIET_MILLIS, QUIET_MILLIS * job.drives)
                && job.awaited.stream().anyMatch(task -> task.confirmed)
                && millisToTimeLimit.applyAsLong(job) > QUIET_MILLIS;
    }

    /** What the leader has no room for, a job's next driver finds in the store, if its options let it look there. */
    private boolean keepsItsAnswers(ScheduledJob job) {
        return replies.hasRoom() || Planner.mayShareResults(job.entry.job().options());
    }

    private static boolean onlyShares(ScheduledJob job) {
        return job.awaited.stream().noneMatch(task -> job.equals(task.payer()));
    }
}
