package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Failures;
import org.reachline.check.Status;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.JobNotes;
import org.reachline.cluster.jobs.JobRecord;
import org.reachline.cluster.jobs.LeadNumbering;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Report;
import org.reachline.model.task.CheckOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The unfinished jobs, and which worker drives each. Those that are past their time limits go first, then
 * the only jobs of their owners, then those that lost their drivers, and then the owner with the fewest jobs under way. */
final class Drivers {
    private static final Logger LOG = LoggerFactory.getLogger(Drivers.class);

    /** A driver mostly waits, but holds its parsed model. An owner's only job may go over this limit, up to twice. */
    private static final int JOBS_PER_CORE = 16;

    /** An express job finds a seat until a node has this many times its limit, and once more if its model takes little memory. */
    private static final int EXPRESS_OVERBOOKING = 3;

    /** A job that a new leader finds after this long is not short, or has waited so long that seconds do not matter. */
    private static final long OLDEST_EXPRESS_MILLIS = 15_000;

    /**
     * Jobs go to this many nodes while those have room: each new driver must compile the code and link to the store.
     */
    private static final int USUAL_DRIVERS = 48;

    /** A driver that has only waited for this long is not what has ended its node. */
    private static final long BLAMELESS_MILLIS = 180_000;

    /** One that has waited for this long was idle well before its node fell silent, so the loss says as little of it as one that hits many jobs. */
    private static final long IDLE_MILLIS = 15_000;

    /** A node that tries a failed job again gets no other for this long, so that the job can read its model alone. */
    private static final long RETRY_ALONE_MILLIS = 3_000;

    /** Past its time limit, a job that no node may drive waits for this long, or for a part of that limit. */
    private static final long LEAST_GRACE_MILLIS = 1_500;

    private static final int TIME_LIMIT_PER_GRACE = 12;

    /** One that has shown verdicts waits out a pause and the time in which lost nodes may return, so that one more driver can word them all. */
    private static final long GRACE_WITH_VERDICTS_MILLIS = 90_000;

    /** The leader holds a job's files until its node has them. With this much on its way, further jobs wait. */
    private static final long MOST_UNDELIVERED_BYTES = 48 << 20;

    /** A job that awaits no task ends only by its driver, so after this long a silence that is asked whether it is still there. */
    private static final long ROLL_CALL_MILLIS = 30_000;

    /** Most models are read within this. */
    private static final long UNREAD_MILLIS = 10_000;

    private static final Comparator<WorkerHost> LEAST_BUSY = Comparator.<WorkerHost>comparingDouble(
                    host -> (double) host.driven.size() / host.cores())
            .thenComparingInt(host -> -host.freeCores());

    private static final Comparator<ScheduledJob> IN_TURN = Comparator.<ScheduledJob, Boolean>comparing(
                    job -> job.drives == 0)
            .thenComparingInt(job -> job.owner.startedJobs())
            .thenComparingLong(ScheduledJob::sequence);

    private final JobLedger ledger;
    private final JobNotes notes;
    private final LeadNumbering numbering;
    private final Fleet fleet;
    private final WaitingJobs parking;
    private final ClusterEnvironment environment;
    private final Map<String, ScheduledJob> jobs = new LinkedHashMap<>();
    private final Map<String, JobOwner> owners = new LinkedHashMap<>();
    private final Map<ScheduledJob, DriverFailures> failures = new HashMap<>();
    private final Map<WorkerHost, Long> reservedUntilMillis = new HashMap<>();
    private int undriven;
    /** Is up to date during a dispatch. */
    private long undeliveredBytes;

    Drivers(Lead lead, Fleet fleet, KeptReplies replies) {
        this.fleet = fleet;
        parking = new WaitingJobs(replies, this::millisToTimeLimit);
        environment = lead.environment();
        ledger = lead.jobs();
        notes = lead.notes();
        numbering = lead.numbering();
    }

    Optional<ScheduledJob> find(String id) {
        return Optional.ofNullable(jobs.get(id));
    }

    Collection<ScheduledJob> all() {
        return jobs.values();
    }

    Collection<JobOwner> owners() {
        return owners.values();
    }

    int undriven() {
        return undriven;
    }

    int driven() {
        return jobs.size() - undriven;
    }

    /** Whether a job has a driver, or needs none just now. */
    boolean underWay(ScheduledJob job) {
        return job.driver != null || parking.holds(job);
    }

    ScheduledJob add(LedgerEntry entry) {
        JobOwner owner = owners.computeIfAbsent(entry.job().owner(), JobOwner::new);
        ScheduledJob job = new ScheduledJob(entry, owner);
        notes.verdicts(job.id()).ifPresent(job::recall);
        jobs.put(job.id(), job);
        owner.jobs++;
        owner.undriven.addLast(job);
        if (ledger.ageMillis(entry.job()) < OLDEST_EXPRESS_MILLIS) {
            owner.untried.add(job);
        }
        undriven++;
        return job;
    }

    void remove(ScheduledJob job) {
        if (job.driver != null) {
            drop(job);
        }
        endWait(job);
        jobs.remove(job.id());
        failures.remove(job);
        job.owner.untried.remove(job);
        if (--job.owner.jobs == 0) {
            owners.remove(job.entry.job().owner());
        }
    }

    /** Leaves a job with the worker that an earlier leader gave it to, unless it has ended, has another driver, or has shown verdicts that this one lacks. */
    void adopt(WorkerHost host, Report.Driving driving) {
        DriverId id = driving.driver();
        find(id.job())
                .filter(job -> job.driver == null && notes.partsOfOtherDrivers(id) == driving.inheritedParts())
                .ifPresentOrElse(job -> assign(job, host, id.number()), () -> host.send(new LeaderOrder.DropJob(id)));
    }

    /** Gives drivers to the jobs that need one and are {@code free} to have one. */
    void dispatch(Supplier<List<WorkerHost>> candidates, Predicate<ScheduledJob> free) {
        reservedUntilMillis.values().removeIf(untilMillis -> untilMillis <= environment.nowMillis());
        if (undriven == 0) {
            return;
        }
        List<WorkerHost> usable = new ArrayList<>(candidates.get());
        reservedUntilMillis.keySet().forEach(usable::remove);
        undeliveredBytes =
                fleet.all().stream().mapToLong(WorkerHost::undeliveredBytes).sum();
        seatInTurn(usable, free);
        seatExpressJobs(usable, free);
    }

    private void seatInTurn(List<WorkerHost> usable, Predicate<ScheduledJob> free) {
        Set<ScheduledJob> passedOver = new HashSet<>();
        Set<JobOwner> waitingOwners = new HashSet<>();
        for (ScheduledJob job;
                !usable.isEmpty()
                        && undeliveredBytes < MOST_UNDELIVERED_BYTES
                        && (job = next(free.and(one -> !passedOver.contains(one) && !waitingOwners.contains(one.owner)))
                                        .orElse(null))
                                != null; ) {
            List<WorkerHost> allowed = allowedFor(job, usable);
            WorkerHost host = allowed.isEmpty() ? null : seatFor(job, allowed).orElse(null);
            if (host == null && allowed.size() == usable.size()) {
                ScheduledJob first = job;
                // The heap that is kept for other owners may still be free.
                if (allowed.stream().allMatch(one -> hasHeapFor(first, one, _ -> true))) {
                    return;
                }
                waitingOwners.add(job.owner);
                continue;
            } else if (host == null) {
                passedOver.add(job);
                if (job.suspicion.endedANode()) {
                    // It may never be read to its end.
                    begin(job);
                }
                continue;
            }
            if (failures.containsKey(job)) {
                reservedUntilMillis.put(host, environment.nowMillis() + RETRY_ALONE_MILLIS);
                usable.remove(host);
            }
            drive(job, ledger.spec(job.entry.job()), host);
        }
    }

    /** Gives extra seats to the express jobs that have found none, newest first. One with a large model must be all that its owner has. */
    private void seatExpressJobs(List<WorkerHost> usable, Predicate<ScheduledJob> free) {
        List<ScheduledJob> express = owners.values().stream()
                .flatMap(owner -> owner.expressJob().stream())
                .filter(job -> !underWay(job) && !failures.containsKey(job) && free.test(job))
                .sorted(Comparator.comparingLong(ScheduledJob::sequence).reversed())
                .toList();
        for (ScheduledJob job : express) {
            Supplier<JobSpec> spec = Suppliers.memoize(() -> ledger.spec(job.entry.job()));
            if (job.small == null) {
                job.small = spec.get().sources().areSmall();
            }
            boolean small = job.small;
            if (!small && job.owner.jobs > 1) {
                continue;
            }
            List<WorkerHost> allowed = allowedFor(job, usable);
            Optional.of(allowed)
                    .filter(hosts -> !hosts.isEmpty())
                    .map(Drivers::leastBusy)
                    .filter(host -> host.driven.size() < (EXPRESS_OVERBOOKING + (small ? 1 : 0)) * mostJobs(host))
                    .filter(host -> small
                            || (undeliveredBytes < MOST_UNDELIVERED_BYTES
                                    && host.roomForFiles(EXPRESS_OVERBOOKING) > 0))
                    .ifPresent(host -> {
                        host.onExtraSeats.add(job);
                        drive(job, spec.get(), host);
                    });
        }
    }

    private List<WorkerHost> allowedFor(ScheduledJob job, List<WorkerHost> usable) {
        List<WorkerHost> allowed = safeFor(job, usable);
        return isOverdue(job) ? allowed : fleet.heapTrials.openToDriver(job, allowed);
    }

    /** Leaves out the nodes that the job must not put at risk. */
    private List<WorkerHost> safeFor(ScheduledJob job, List<WorkerHost> usable) {
        return job.suspicion.mayStartOn(usable, 1, 0, fleet, environment.nowMillis());
    }

    private void drive(ScheduledJob job, JobSpec spec, WorkerHost host) {
        job.wasDrivenOverdue |= isOverdue(job);
        boolean lostWithItsLeader = job.drives == 0 && notes.cost(job.id()).isPresent();
        assign(job, host, numbering.next());
        if (lostWithItsLeader) {
            job.account.noteRestart(false);
        }
        JobRecord record = job.entry.job();
        undeliveredBytes += spec.size();
        job.fileBytes = spec.size() + spec.sources().plainBytes();
        host.send(new LeaderOrder.Drive(
                job.driverId(), spec, ledger.ageMillis(record), spentMillis(job), notes.shownRulings(job.id())));
        job.tellCost();
    }

    /** Notes that a job's model has been read. Its time limit counts from the first time, whatever becomes of its drivers. */
    void begin(ScheduledJob job) {
        JobRecord record = job.entry.job();
        if (record.options().timeLimitMillis() > 0) {
            notes.begin(job.id(), ledger.ageMillis(record));
        }
    }

    void keepCost(ScheduledJob job) {
        job.keepCostIfDue(notes);
    }

    /** Takes in the passing of time, and the replies that jobs have had. */
    void review() {
        long nowMillis = environment.nowMillis();
        parking.takeDue(nowMillis).forEach(this::requeue);
        for (WorkerHost host : fleet.all()) {
            if (!fleet.local) {
                takeBackUnread(host, nowMillis);
            }
            for (ScheduledJob job : host.driven) {
                job.activeAtMillis = job.hasNews ? nowMillis : job.activeAtMillis;
                job.hasNews = false;
                job.suspicion.survived(nowMillis - job.drivenAtMillis);
                if (!job.awaited.isEmpty() && nowMillis - job.activeAtMillis > BLAMELESS_MILLIS) {
                    job.suspicion.progressed();
                }
                if (job.awaited.isEmpty()
                        && nowMillis - Math.max(job.activeAtMillis, job.calledAtMillis) > ROLL_CALL_MILLIS) {
                    job.calledAtMillis = nowMillis;
                    host.send(new LeaderOrder.RollCall(job.driverId()));
                }
            }
        }
    }

    /**
     * Ends the jobs that are past their time limits, and that no node may drive. One that only waits for a seat is left to
     * its next driver, which ends it with what its tasks have found. So is one that has shown verdicts, unless it may be what ends its nodes.
     */
    void endOverdue() {
        long nowMillis = environment.nowMillis();
        List<ScheduledJob> overdue = owners.values().stream()
                .flatMap(owner -> owner.undriven.stream())
                .filter(this::isOverdue)
                .filter(job -> job.suspicion.confined() || !notes.hasRulings(job.id()))
                .toList();
        List<WorkerHost> usable = overdue.isEmpty() ? List.of() : fleet.offCatalog(fleet.usable(nowMillis));
        for (ScheduledJob job : overdue) {
            if (!usable.isEmpty() && !safeFor(job, usable).isEmpty()) {
                job.overdueSinceMillis = OptionalLong.empty();
                continue;
            }
            job.overdueSinceMillis = OptionalLong.of(job.overdueSinceMillis.orElse(nowMillis));
            CheckOptions options = job.entry.job().options();
            boolean mayWait = notes.hasRulings(job.id()) && !job.suspicion.endedANode() && !job.wasDrivenOverdue;
            long graceMillis = Math.max(
                    mayWait ? GRACE_WITH_VERDICTS_MILLIS : LEAST_GRACE_MILLIS,
                    options.timeLimitMillis() / TIME_LIMIT_PER_GRACE);
            if (nowMillis - job.overdueSinceMillis.getAsLong() >= graceMillis) {
                giveUp(job, options.timeLimitError() + " while the job waited for a node");
            }
        }
    }

    /** Takes a job from a driver that has broken down, and has it driven again unless it keeps doing that. */
    void fail(ScheduledJob job, String cause, @Nullable JobEnding soFar) {
        WorkerHost host = requireNonNull(job.driver);
        LOG.warn("The driver of job {} on {} failed: {}", job.id(), host.peer().name(), cause);
        job.account.noteRestart(Failures.isFullHeap(cause));
        if (failures.computeIfAbsent(job, _ -> new DriverFailures())
                .add(
                        job,
                        host,
                        Failures.isFullHeap(cause) && millisToTimeLimit(job) > 0,
                        fleet,
                        environment.nowMillis())) {
            drop(job);
        } else if (soFar != null) {
            ledger.end(job.entry, soFar);
        } else {
            giveUp(job, "gave up after repeated failures; the last: " + cause);
        }
    }

    /** Puts the jobs of a node that is gone at the front of their owners' queues. */
    void lose(WorkerHost host, NodeLoss loss) {
        for (ScheduledJob job : List.copyOf(host.driven).reversed()) {
            unassign(job, host);
            job.account.noteRestart(false);
            boolean waited =
                    !job.awaited.isEmpty() && !job.hasNews && loss.atMillis() - job.activeAtMillis > IDLE_MILLIS;
            job.suspicion.blame(loss, loss.atMillis() - job.drivenAtMillis, !waited || loss.failed());
            // Tasks that are under way may yet bring it further.
            if (job.suspicion.exhausted() && job.awaited.stream().noneMatch(task -> task.confirmed)) {
                giveUp(
                        job,
                        "gave up after " + CrashAttribution.MOST_ENDED_NODES
                                + " nodes broke down while they ran this job");
            } else if (job.suspicion.confined()) {
                LOG.warn("Job {} may be what ends its nodes, and is kept from the catalog's members", job.id());
            }
        }
    }

    /** Takes the jobs from a node that is to have none but those {@code staying}. */
    void relieve(WorkerHost host, Predicate<ScheduledJob> staying) {
        List.copyOf(host.driven).reversed().stream().filter(staying.negate()).forEach(this::drop);
    }

    /**
     * Prefers the end of the list, since tasks prefer its start. It avoids the nodes of a group, since a node that reads a
     * model is slow, and the slowest member paces the whole group.
     */
    private static WorkerHost leastBusy(List<WorkerHost> usable) {
        List<WorkerHost> ungrouped = usable.stream()
                .filter(host -> host.largestGroup() <= 1 || host.freeCores() > 0)
                .toList();
        return ungrouped.stream()
                .skip(Math.max(0, ungrouped.size() - USUAL_DRIVERS))
                .min(LEAST_BUSY)
                .filter(host -> host.driven.size() < mostJobs(host))
                .orElseGet(() -> Collections.min(usable, LEAST_BUSY));
    }

    private static int mostJobs(WorkerHost host) {
        return JOBS_PER_CORE * host.cores();
    }

    private long spentMillis(ScheduledJob job) {
        return notes.spentMillis(job.id(), ledger.ageMillis(job.entry.job()));
    }

    boolean isOverdue(ScheduledJob job) {
        return millisToTimeLimit(job) <= 0;
    }

    private long millisToTimeLimit(ScheduledJob job) {
        long limitMillis = job.entry.job().options().timeLimitMillis();
        return limitMillis == 0 ? Long.MAX_VALUE : limitMillis - spentMillis(job);
    }

    private Optional<ScheduledJob> next(Predicate<ScheduledJob> eligible) {
        return owners.values().stream()
                .flatMap(owner -> owner.undriven.stream().filter(eligible).findFirst().stream())
                .min(Comparator.<ScheduledJob, Boolean>comparing(job -> millisToTimeLimit(job) > 0)
                        .thenComparing(job -> job.drives > 0 || job.owner.jobs > 1)
                        .thenComparing(IN_TURN));
    }

    /** Returns the one of these nodes that is to drive a job. If all are full, a job that only waits may make room. */
    private Optional<WorkerHost> seatFor(ScheduledJob job, List<WorkerHost> hosts) {
        DriverFailures failed = failures.get(job);
        int overbooking = overbookingFor(job);
        List<WorkerHost> roomy = hosts.stream()
                .filter(host -> host.roomForFiles(overbooking) > 0 && hasHeapFor(job, host, _ -> true))
                .toList();
        if (!roomy.isEmpty()) {
            WorkerHost best = failed == null ? leastBusy(roomy) : Collections.min(roomy, failed.bestFirst());
            if (best.driven.size() - best.onExtraSeats.size() < overbooking * mostJobs(best)) {
                return Optional.of(best);
            }
        }
        Stream<ScheduledJob> seated = hosts.stream().flatMap(host -> host.driven.stream());
        return parking.yielder(job, seated, other -> makesRoom(other, job), environment.nowMillis())
                .map(yielder -> {
                    WorkerHost host = drop(yielder);
                    dequeue(yielder);
                    parking.add(yielder, environment.nowMillis());
                    return host;
                });
    }

    private boolean makesRoom(ScheduledJob seated, ScheduledJob waiter) {
        WorkerHost host = requireNonNull(seated.driver);
        // Heavy models may be well over the room. One that takes the place of its like does not add to that.
        boolean isAlike = seated.owner.equals(waiter.owner) && seated.isRead;
        return host.roomForFiles(overbookingFor(waiter)) + seated.fileBytes > 0
                && (isAlike || hasHeapFor(waiter, host, other -> !other.equals(seated)));
    }

    private boolean hasHeapFor(ScheduledJob job, WorkerHost host, Predicate<ScheduledJob> staying) {
        return isOverdue(job) || host.hasRoomForModelOf(job, staying);
    }

    /** Takes back the jobs that a node keeps unread, since those before them have proved heavier than was guessed. Another may have room. */
    private void takeBackUnread(WorkerHost host, long nowMillis) {
        List<ScheduledJob> unread = host.driven.stream()
                .filter(job -> !job.isRead && nowMillis - job.drivenAtMillis > UNREAD_MILLIS)
                .filter(job -> !hasHeapFor(job, host, other -> other.isRead) && !host.onExtraSeats.contains(job))
                .toList();
        unread.reversed().forEach(this::drop);
    }

    /** Only a driver can end a job with what it has found, and one at its time limit needs its seat only briefly. */
    private int overbookingFor(ScheduledJob job) {
        if (isOverdue(job)) {
            return EXPRESS_OVERBOOKING;
        }
        return job.owner.startedJobs() == 0 ? 2 : 1;
    }

    private void giveUp(ScheduledJob job, String error) {
        ledger.abandon(job.entry, Status.FAILED, error, job.drives == 0 ? null : job.account.cost());
    }

    /** Stops a job's driver, and returns its node. */
    private WorkerHost drop(ScheduledJob job) {
        WorkerHost host = requireNonNull(job.driver);
        host.send(new LeaderOrder.DropJob(job.driverId()));
        unassign(job, host);
        return host;
    }

    private void assign(ScheduledJob job, WorkerHost host, long number) {
        endWait(job);
        job.owner.drivenJobs++;
        if (job.drives == 0) {
            job.account =
                    new JobAccount(notes.cost(job.id()).orElseGet(() -> JobCost.startedAt(environment.wallMillis())));
        }
        job.driveOn(host, number, environment.nowMillis());
        host.driven.add(job);
    }

    private void unassign(ScheduledJob job, WorkerHost host) {
        job.owner.drivenJobs--;
        job.driver = null;
        host.driven.remove(job);
        host.onExtraSeats.remove(job);
        requeue(job);
    }

    private void requeue(ScheduledJob job) {
        job.owner.undriven.addFirst(job);
        undriven++;
    }

    /** Takes a job without a driver from where it waits. */
    private void endWait(ScheduledJob job) {
        if (!parking.remove(job)) {
            dequeue(job);
        }
    }

    private void dequeue(ScheduledJob job) {
        job.owner.undriven.remove(job);
        undriven--;
    }
}
