package org.reachline.cluster.schedule;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.LeadNumbering;
import org.reachline.cluster.policy.Entitlement;
import org.reachline.cluster.policy.FailureBudget;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.explore.CheckpointLog;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The attempts under way, from their start to what follows their end.
 *
 * <p>A run has at most one attempt, and only that one is heard. Whatever an earlier attempt says, a checkpoint or an
 * answer, is ignored.
 */
final class Attempts {
    private static final Logger LOG = LoggerFactory.getLogger(Attempts.class);

    /** An attempt that takes longer than this to suspend is ended without its checkpoint. */
    private static final long SUSPENSION_MILLIS = 60_000;

    private static final long LEAST_REST_MILLIS = 3_000;

    private final ClusterEnvironment environment;
    private final Fleet fleet;
    private final Runs runs;
    private final ActivityLog log;
    private final MemoryShortages shortages;
    private final CheckpointLedger checkpoints;
    private final MeterRegistry meters;
    private final LeadNumbering numbering;
    private final Map<Long, Attempt> byNumber = new LinkedHashMap<>();

    Attempts(Lead lead, Fleet fleet, Runs runs, ActivityLog log) {
        this.environment = lead.environment();
        this.checkpoints = lead.checkpoints();
        this.meters = lead.meters();
        this.fleet = fleet;
        this.runs = runs;
        this.log = log;
        this.shortages = new MemoryShortages(fleet, byNumber.values(), environment::nowMillis);
        this.numbering = lead.numbering();
    }

    Collection<Attempt> all() {
        return byNumber.values();
    }

    Optional<Attempt> find(long number) {
        return Optional.ofNullable(byNumber.get(number));
    }

    /** Returns a task's attempt of this number, if that is under way. This is the fence that stale attempts do not pass. */
    Optional<Attempt> current(String run, long number) {
        return find(number).filter(attempt -> attempt.run.task.name().equals(run));
    }

    void start(Run run, List<AttemptSeat> seats, List<WorkerHost> usable) {
        start(run, seats, usable, false);
    }

    void startAsGuest(Run run, WorkerHost host, List<WorkerHost> usable) {
        start(run, List.of(new AttemptSeat(host, 1)), usable, true);
    }

    private void start(Run run, List<AttemptSeat> seats, List<WorkerHost> usable, boolean guest) {
        boolean hasTables = run.freeTablesOutside(seats, fleet);
        Attempt attempt = seat(run, numbering.next(), run.task.payer(), seats, guest);
        run.unpark(attempt, fleet);
        // A run keeps its spares, so that its next attempt need not copy its checkpoint again.
        List<Peer> spares = fleet.spares(seats, usable, run.task.name().hashCode() + run.retries.turn());
        attempt.narrowed = run.suspicion.narrowed(environment.nowMillis())
                && seats.size() < run.spread()
                && seats.size() < run.roomyAmong(fleet.offCatalog(usable)).size()
                && !run.retries.keepsBreaking();
        attempt.maySpill = shortages.maySpill(attempt);
        // A local check's first attempt may find what a killed process has left.
        boolean afterFailure = fleet.local ? run.formerHosts.isEmpty() : run.retries.any() || hasTables;
        List<byte[]> saved = run.composes() ? List.of() : checkpoints.entries(run.task.name());
        AttemptSpec spec = new AttemptSpec(
                run.task.payer().id(),
                run.task.spec,
                attempt.number,
                AttemptSeat.members(seats),
                spares,
                run.role(),
                afterFailure,
                attempt.maySpill,
                run.retries.isLastTry(),
                saved.isEmpty() ? Map.of() : fleet.absentMillis(environment.nowMillis()));
        shortages.reviewSpilling();
        attempt.coordinator().send(new LeaderOrder.Start(spec, saved));
        run.task.tellVerdicts(attempt);
        meters.counter("reachline.attempts.started").increment();
        log.announceIfNotable(attempt, environment.nowMillis());
    }

    void resize(Attempt attempt, List<AttemptSeat> seats) {
        if (!seats.equals(attempt.seats())) {
            log.announce(attempt, environment.nowMillis());
            attempt.moveTo(seats, environment.nowMillis());
            attempt.coordinator().send(new LeaderOrder.Resize(attempt.number, AttemptSeat.members(seats)));
            log.resized(attempt, environment.nowMillis());
        }
    }

    void suspend(Attempt attempt) {
        attempt.suspend(new LeaderOrder.Suspend(attempt.number), environment.nowMillis());
    }

    /** Takes its cores for other work, in the way that loses least of what it is doing. */
    void endTurn(Attempt attempt) {
        if (attempt.run.composes()) {
            attempt.run.parkedOn = attempt.coordinator();
            attempt.suspend(new LeaderOrder.YieldTurn(attempt.number), environment.nowMillis());
        } else if (attempt.progress.phase().compareTo(Progress.Phase.SEARCHING) > 0) {
            attempt.run.history.suspend();
            stop(attempt, "suspended");
        } else {
            suspend(attempt);
        }
    }

    /** Takes in each attempt's latest progress, and ends those that have missed a deadline. */
    void review() {
        long nowMillis = environment.nowMillis();
        shortages.reviewSpilling();
        for (Attempt attempt : all().stream().filter(one -> !one.guest).toList()) {
            Progress weighed = attempt.run.memory.weigh(attempt.progress, attempt.seats(), nowMillis);
            attempt.run.history.observe(weighed, nowMillis);
            if (weighed.phase() == Progress.Phase.SEARCHING) {
                attempt.unsavedSinceMillis = nowMillis;
            }
            if (attempt.run.retries.maySpill() || attempt.run.task.spec.decides()) {
                attempt.reviewNeighbours(nowMillis);
            }
            attempt.reviewCheckpointTime();
            runs.forecasts.noteProgress(attempt.run.task, attempt.progress.cpuMillis());
            attempt.run.noteProgress(attempt.progress, attempt.cores());
            attempt.run.suspicion.survived(nowMillis - attempt.startedMillis);
            if (nowMillis - attempt.suspendedMillis().orElse(nowMillis) > SUSPENSION_MILLIS) {
                stop(attempt, "stopped");
            } else if (attempt.run.history.stuck()) {
                String cause = attempt.run.history.stuckMessage();
                fail(attempt, FailureBudget.Failure.STUCK, cause, new TaskEnding.Interrupted(cause));
            }
        }
    }

    /** Takes over an attempt that an earlier leader started, unless it is stale or has lost a member. */
    boolean adopt(AttemptSpec spec, ScheduledJob payer) {
        String name = spec.task().run();
        List<AttemptSeat> seats = spec.members().stream()
                .flatMap(member ->
                        fleet.find(member.peer().name()).map(host -> new AttemptSeat(host, member.threads())).stream())
                .toList();
        long nowMillis = environment.nowMillis();
        int lane = spec.role().lane();
        boolean taken = runs.find(name)
                .filter(task -> task.hasRun(lane) && task.run(lane, nowMillis).attempt != null)
                .isPresent();
        if (taken
                || seats.size() < spec.members().size()
                || (!spec.role().composes() && checkpoints.superseded(name, spec.number()))) {
            return false;
        }
        Run run = runs.await(payer, spec.task(), nowMillis).run(lane, nowMillis);
        run.entitlement = Entitlement.DUE;
        Attempt attempt = seat(run, spec.number(), payer, seats, false);
        attempt.unheard = true;
        attempt.inheritLeavers(fleet);
        attempt.checkpointMillis = -1;
        return true;
    }

    void commit(Attempt attempt, Report.Commit commit) {
        attempt.savedMillis = environment.nowMillis();
        if (!CheckpointLog.givesUpEarlier(commit.entry())
                && attempt.run.retries.checkpointed(attempt.progress.states())) {
            attempt.run.suspicion.progressed();
        }
        CheckpointLedger.Mark mark =
                new CheckpointLedger.Mark(attempt.number, attempt.cores(), attempt.progress.states());
        acknowledge(attempt.coordinator(), commit, runs.commit(attempt.run, mark, commit.entry()));
    }

    void acknowledge(WorkerHost sender, Report.Commit commit, CompletableFuture<Void> durable) {
        environment.when(
                durable,
                _ -> sender.send(new LeaderOrder.Committed(commit.attempt(), commit.index())),
                failure -> LOG.debug("A write of a checkpoint failed", failure));
    }

    void ended(Attempt attempt, TaskEnding ending) {
        switch (ending) {
            case TaskEnding.Answered answered -> answered(attempt, answered);
            case TaskEnding.Interrupted _
            when attempt.suspended() && attempt.evacuated -> stopKeepingTables(attempt, "suspended");
            case TaskEnding.Interrupted _ when attempt.suspended() -> stop(attempt, "suspended");
            case TaskEnding.Interrupted(String cause, boolean ofFile) ->
                broke(
                        attempt,
                        ofFile ? FailureBudget.Failure.FILE_BROKEN : FailureBudget.Failure.INTERRUPTED,
                        cause,
                        ending);
            case TaskEnding.Overlapped _ -> throw new IllegalArgumentException("no attempt ends so");
            case TaskEnding.Crashed(String cause) -> crashed(attempt, cause, ending);
            case TaskEnding.NoVerdict(NoVerdictException.Reason reason, String cause, var _) -> {
                if (!attempt.run.composes()) {
                    attempt.run.task.searchFailed(reason);
                }
                switch (reason) {
                    case OUT_OF_MEMORY -> ranOutOfMemory(attempt, cause, ending);
                    case OVER_BUDGET -> {
                        if (shortages.wentToDiskTooSoon(attempt) || tracesCanHaveMoreNodes(attempt)) {
                            ranOutOfMemory(attempt, cause, ending);
                        } else {
                            finish(attempt, ending);
                        }
                    }
                    case DISK_FULL -> {
                        if (tracesCanHaveMoreNodes(attempt)) {
                            ranOutOfMemory(attempt, cause, ending);
                        } else {
                            ranOutOfDisk(attempt, cause, ending);
                        }
                    }
                    case CANCELLED -> broke(attempt, FailureBudget.Failure.INTERRUPTED, cause, ending);
                    default -> finish(attempt, ending);
                }
            }
        }
    }

    /** Tells whether a node has, or has just had, a part in a run under which another was lost before. */
    boolean ranSuspectsOn(WorkerHost host) {
        return runs.all().stream().anyMatch(run -> run.suspicion.any() && run.formerHosts.contains(host));
    }

    /** Restarts, on the other nodes, all that ran on a node that is gone. */
    void lose(WorkerHost host, NodeLoss loss) {
        long nowMillis = environment.nowMillis();
        String cause = "node " + host.peer().name() + " was lost";
        for (Run run : runs.all()) {
            if (runs.find(run.task.name()).isEmpty()) {
                // Its task has just been given up for the sake of another of its runs.
                continue;
            }
            run.parkedOn = host.equals(run.parkedOn) ? null : run.parkedOn;
            Attempt attempt = run.attempt;
            Run.Broken broken = run.brokeOn(host, nowMillis) ? run.broken : null;
            if (broken != null) {
                run.broken = null;
                run.retries.memberLost(nowMillis);
            }
            if (attempt != null && !host.attempts.containsKey(attempt)) {
                attempt.loseLeaver(host);
            }
            if (attempt != null && host.attempts.containsKey(attempt)) {
                boolean alone = attempt.seats().size() == 1;
                run.suspicion.blame(loss, nowMillis - attempt.startedMillis, alone);
                fail(attempt, FailureBudget.Failure.NODE_LOST, cause, new TaskEnding.Interrupted(cause));
                judge(run, cause);
            } else if (broken != null) {
                run.suspicion.blame(loss, broken.ageMillis(), false);
                judge(run, cause);
            }
        }
    }

    /** Restarts, on the other nodes, all that runs on a node whose disk hangs. */
    void relieve(WorkerHost host) {
        String cause = "the disk of node " + host.peer().name() + " does not answer";
        List.copyOf(host.attempts.keySet()).forEach(attempt -> interrupt(attempt, cause));
    }

    /** Ends an attempt as failed. The next starts from the last checkpoint, on nodes that are well. */
    void interrupt(Attempt attempt, String cause) {
        fail(attempt, FailureBudget.Failure.INTERRUPTED, cause, new TaskEnding.Interrupted(cause));
    }

    /** Ends an attempt at once, on all its members. Its run waits for another, which starts from the last checkpoint. */
    void stop(Attempt attempt, String how) {
        release(attempt, attempt.seats(), LeaderOrder.DropAttempt::new, how);
    }

    /** Does the same, but a search's members keep their tables. If the next attempt soon follows on them, it makes only the other shards again. */
    void stopKeepingTables(Attempt attempt, String how) {
        if (attempt.run.composes() || fleet.local) {
            stop(attempt, how);
            return;
        }
        attempt.run.keepTables(attempt);
        release(attempt, attempt.seats(), LeaderOrder.InterruptAttempt::new, how);
    }

    /** Ends an attempt, at a checkpoint if it can take one. It gets no idle cores for half as long as it has run. */
    void yieldCores(Attempt attempt) {
        if (attempt.suspended()) {
            return;
        }
        long nowMillis = environment.nowMillis();
        attempt.run.restsUntilMillis = nowMillis + Math.max(LEAST_REST_MILLIS, (nowMillis - attempt.startedMillis) / 2);
        if (attempt.progress.phase() == Progress.Phase.SEARCHING && !attempt.guest) {
            suspend(attempt);
        } else {
            stop(attempt, "gave way");
        }
    }

    /** Ends all attempts at a task, and tells its jobs. */
    void finish(AwaitedTask task, ScheduledJob payer, TaskEnding ending) {
        stopAll(task, ending instanceof TaskEnding.Answered ? "was outrun" : "ended without a verdict");
        runs.finish(task, payer, ending);
    }

    void stopAll(AwaitedTask task, String how) {
        task.runs().forEach(run -> Optional.ofNullable(run.attempt).ifPresent(attempt -> stop(attempt, how)));
    }

    /** Each further node takes a part of the states, in its memory or on its disk. */
    private boolean tracesCanHaveMoreNodes(Attempt attempt) {
        Run run = attempt.run;
        return run.task.tracesLackRoom()
                && run.mayTakeMoreNodes()
                && attempt.occupancy().hosts().size()
                        < run.roomyAmong(fleet.largestGroup()).size();
    }

    /** No verdict of an attempt with a defect may outlive it. A composition with one leaves the task to the search. */
    private void crashed(Attempt attempt, String cause, TaskEnding ending) {
        AwaitedTask task = attempt.run.task;
        task.distrust();
        for (Run other : task.runs()) {
            if (other.attempt != null && other.attempt.toldVerdicts && !other.equals(attempt.run)) {
                stop(other.attempt, "stopped");
            }
        }
        if (task.race != null && attempt.run.composes()) {
            LOG.warn("{} failed, so the task is explored: {}", ActivityLog.nameOf(attempt), cause);
            finish(attempt, ending);
        } else {
            fail(attempt, FailureBudget.Failure.CRASHED, cause, ending);
        }
    }

    private void answered(Attempt attempt, TaskEnding.Answered answered) {
        meters.timer("reachline.tasks.answered")
                .record(Duration.ofMillis(environment.nowMillis() - attempt.startedMillis));
        meters.counter("reachline.states.answered").increment((double) answered.states());
        release(attempt, attempt.seats().subList(0, 1), LeaderOrder.DropAttempt::new, "answered");
        endRun(attempt, answered);
    }

    private void judge(Run run, String lastCause) {
        if (run.suspicion.exhausted()) {
            finish(run.task, run.task.payer(), new TaskEnding.Interrupted(lastCause));
        } else if (run.suspicion.confined()) {
            LOG.warn(
                    "A task of job {} may be what ends its nodes, and is kept from the catalog's members",
                    run.task.payer().id());
        }
    }

    private void broke(Attempt attempt, FailureBudget.Failure kind, String cause, TaskEnding ending) {
        long nowMillis = environment.nowMillis();
        attempt.run.broken = new Run.Broken(attempt.hosts(), nowMillis - attempt.startedMillis, nowMillis);
        fail(attempt, fleet.local ? FailureBudget.Failure.INTERRUPTED_LOCALLY : kind, cause, ending);
    }

    /** The next attempts do without the member that has least room, if another node has twice as much. */
    private void ranOutOfDisk(Attempt attempt, String cause, TaskEnding ending) {
        if (fleet.local) {
            finish(attempt, ending);
            return;
        }
        Run run = attempt.run;
        WorkerHost fullest =
                Collections.min(attempt.hosts(), Comparator.comparingLong(host -> host.vitals.freeDiskBytes()));
        boolean elsewhere = fullest.hasDisk()
                && run.roomyAmong(fleet.largestGroup()).stream()
                        .anyMatch(host -> host.vitals.freeDiskBytes() / 2 > fullest.vitals.freeDiskBytes())
                && run.cramped.add(fullest.peer().name());
        fail(
                attempt,
                elsewhere ? FailureBudget.Failure.DISK_TOO_SMALL : FailureBudget.Failure.DISK_FULL,
                cause,
                ending);
    }

    private void ranOutOfMemory(Attempt attempt, String cause, TaskEnding ending) {
        boolean again = shortages.findsRemedy(attempt, cause);
        log.announce(attempt, environment.nowMillis());
        stop(attempt, "ran out of memory");
        if (again) {
            attempt.run.task.waiters.forEach(job -> job.account.noteRestart(true));
        } else {
            endRun(attempt, ending);
        }
    }

    private void fail(Attempt attempt, FailureBudget.Failure kind, String cause, TaskEnding ending) {
        LOG.warn("{} failed: {}", ActivityLog.nameOf(attempt), cause);
        meters.counter("reachline.attempts.failed", "cause", kind.label()).increment();
        attempt.run.task.waiters.forEach(job -> job.account.noteRestart(false));
        if (attempt.run.retries.fail(
                kind, attempt.cores(), fleet.local ? 0 : fleet.quietMillis(), environment.nowMillis())) {
            if (!attempt.suspended() && !attempt.guest) {
                attempt.run.history.interrupt();
            }
            if (kind == FailureBudget.Failure.NODE_LOST || kind == FailureBudget.Failure.INTERRUPTED) {
                if (!fleet.local && !attempt.guest && !attempt.suspended()) {
                    attempt.seats()
                            .forEach(seat ->
                                    attempt.run.threadsAtFault.put(seat.host().peer(), seat.threads()));
                }
                stopKeepingTables(attempt, "stopped");
            } else {
                stop(attempt, "stopped");
            }
        } else {
            finish(attempt, ending);
        }
    }

    private void finish(Attempt attempt, TaskEnding ending) {
        stop(attempt, "ended without a verdict");
        endRun(attempt, ending);
    }

    private void endRun(Attempt last, TaskEnding ending) {
        AwaitedTask task = last.run.task;
        task.after(last.run, ending).ifPresent(lastWord -> finish(task, last.payer, lastWord));
    }

    private Attempt seat(Run run, long number, ScheduledJob payer, List<AttemptSeat> seats, boolean guest) {
        Attempt attempt = new Attempt(run, number, payer, seats.getFirst().host(), environment.nowMillis());
        attempt.guest = guest;
        attempt.moveTo(seats, environment.nowMillis());
        run.attempt = attempt;
        run.lastAttempt = number;
        runs.begin(run.task, environment.nowMillis());
        run.meter.beginAttempt(environment.nowMillis());
        run.inheritsTurn = false;
        byNumber.put(number, attempt);
        return attempt;
    }

    private void release(
            Attempt attempt, List<AttemptSeat> told, BiFunction<String, Long, LeaderOrder> order, String how) {
        log.ended(attempt, how, environment.nowMillis());
        told.forEach(seat -> seat.host().send(order.apply(attempt.runName(), attempt.number)));
        attempt.run.formerHosts = attempt.hosts();
        attempt.run.attempt = null;
        attempt.moveTo(List.of(), environment.nowMillis());
        attempt.run.formerHosts.forEach(WorkerHost::noteEnded);
        byNumber.remove(attempt.number);
    }
}
