package org.reachline.cluster.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Runs the tasks of short jobs at once, however busy the cores are. Nothing tells beforehand that a job is short, so each is
 * taken to be until one of its owner's jobs shows otherwise; see {@link JobOwner#expressJob}.
 *
 * <p>A task in the lane is a <em>guest</em>: it shares a core and holds none, and to the allocator it still waits. It goes on if
 * its turn comes during its trial. If it outstays that, it is stopped, and keeps its place in the queue. An owner has one job in the lane, and one failed trial
 * closes it to all jobs that the owner has then. So a backlog loses about one trial for each owner.
 */
final class ExpressLane {
    /** Longer than a second, since a node's first task of a kind also loads and compiles code. */
    private static final long TRIAL_WORK_MILLIS = 1_500;

    /** Ends the trial of a task that gets too little of its core to show what it is. */
    private static final long LONGEST_TRIAL_MILLIS = 8_000;

    private static final long SHORTEST_TRIAL_MILLIS = 1_000;

    /** A job lets the guests of newer jobs have this part of the cores, and then waits. */
    private static final int CORES_PER_GUEST = 4;

    /** A job that has been driven for longer is no short one, however short its tasks are. */
    private static final long HURRY_MILLIS = 3_000;

    private static final int MOST_GUESTS_OF_A_JOB = 8;

    private final Fleet fleet;
    private final Attempts attempts;

    ExpressLane(Fleet fleet, Attempts attempts) {
        this.fleet = fleet;
        this.attempts = attempts;
    }

    /**
     * Starts waiting tasks as guests. The newest job goes first, since an older one that is still here is likelier to be
     * part of a backlog.
     */
    void admit(Collection<JobOwner> owners, Predicate<Run> mayStart, List<WorkerHost> usable, long nowMillis) {
        guests().stream()
                .filter(guest -> guest.coordinator().barsGuests(nowMillis))
                .forEach(guest -> attempts.stop(guest, "gave way"));
        List<ScheduledJob> jobs = owners.stream()
                .flatMap(owner -> owner.expressJob().stream())
                .sorted(Comparator.comparingLong(ScheduledJob::sequence).reversed())
                .toList();
        int cores = WorkerHost.coresOf(usable);

        int ahead = 0;
        for (ScheduledJob job : jobs) {
            if (runsOf(job).stream().anyMatch(run -> run.task.confirmed && isLong(run))) {
                job.owner.closeExpressLane();
                continue;
            }
            long own = runsOf(job).stream()
                    .filter(run -> run.attempt != null && run.attempt.guest)
                    .count();
            while (ahead < Math.ceilDiv(cores, CORES_PER_GUEST)
                    && (own == 0 || (own < guestsEarned(job, nowMillis) && guests().size() < cores))
                    && startOne(job, mayStart, usable, nowMillis)) {
                own++;
            }
            ahead += own > 0 ? 1 : 0;
        }
    }

    /** Many tiny tasks in a row would each wait for a round trip and for a busy core. So each answer lets the job have one more at once. */
    private static int guestsEarned(ScheduledJob job, long nowMillis) {
        return nowMillis - job.drivenAtMillis < HURRY_MILLIS ? Math.min(MOST_GUESTS_OF_A_JOB, 1 + job.endedTasks) : 1;
    }

    /** Ends the trials that are over. */
    void review(long nowMillis) {
        for (Attempt guest : guests()) {
            if (guest.progress.cpuMillis() > TRIAL_WORK_MILLIS
                    || nowMillis - guest.startedMillis > LONGEST_TRIAL_MILLIS) {
                endTrial(guest);
            }
        }
    }

    private boolean startOne(ScheduledJob job, Predicate<Run> mayStart, List<WorkerHost> usable, long nowMillis) {
        for (Run run : runsOf(job)) {
            if (run.task.confirmed
                    && run.isDue()
                    && run.attempt == null
                    && fitsOneCore(run, nowMillis)
                    && mayStart.test(run)) {
                List<WorkerHost> allowed = run.allowedAmong(usable, fleet, nowMillis).stream()
                        .filter(host -> !host.barsGuests(nowMillis))
                        .toList();
                if (!allowed.isEmpty() && makeRoomFor(job, WorkerHost.coresOf(usable), nowMillis)) {
                    attempts.startAsGuest(run, quietest(allowed), usable);
                    return true;
                }
            }
        }
        return false;
    }

    /** The lane holds a guest for each core, and one more that is some job's first. When it is full, that of the oldest job gives way to a newer job. */
    private boolean makeRoomFor(ScheduledJob job, int cores, long nowMillis) {
        List<Attempt> guests = guests();
        if (guests.size() <= cores) {
            return true;
        }
        Optional<Attempt> oldest = guests.stream()
                .filter(guest -> guest.payer.sequence() < job.sequence()
                        && nowMillis - guest.startedMillis >= SHORTEST_TRIAL_MILLIS)
                .min(Comparator.comparingLong(guest -> guest.payer.sequence()));
        oldest.ifPresent(this::endTrial);
        return oldest.isPresent();
    }

    private void endTrial(Attempt guest) {
        guest.run.failedTrial = true;
        attempts.stop(guest, "stopped after its trial");
    }

    private static List<Run> runsOf(ScheduledJob job) {
        return job.awaited.stream().flatMap(task -> task.runs().stream()).toList();
    }

    private static WorkerHost quietest(List<WorkerHost> hosts) {
        return Collections.min(
                hosts,
                Comparator.comparing(WorkerHost::mostlyFull)
                        .thenComparingDouble(host -> (double) (host.heldCores + host.guests()) / host.cores())
                        .thenComparing(host -> host.catalogMember));
    }

    private List<Attempt> guests() {
        List<Attempt> guests = new ArrayList<>(attempts.all());
        guests.removeIf(attempt -> !attempt.guest || attempt.suspended());
        return guests;
    }

    private static boolean fitsOneCore(Run run, long nowMillis) {
        return run.spread() == 0 && !run.hasLackedMemory() && !run.retries.pausing(nowMillis);
    }

    private static boolean isLong(Run run) {
        return run.failedTrial
                || Math.max(run.estimate().cpuMillis(), run.history.progress().cpuMillis()) > TRIAL_WORK_MILLIS;
    }
}
