package org.reachline.cluster.schedule;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.Environment;
import org.reachline.cluster.protocol.Order;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.explore.Assignment;
import org.reachline.task.NoVerdictException;
import org.reachline.transport.Peer;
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
    private static final long BRISK_MILLIS = 100;
    private static final int LOGGED_NAME_CHARACTERS = 8;

    private final Environment environment;
    private final Fleet fleet;
    private final Runs runs;
    private final Waiting waiting;
    private final CheckpointLedger checkpoints;
    private final MeterRegistry meters;
    private final Map<Long, Attempt> byNumber = new LinkedHashMap<>();
    private long lastNumber;

    Attempts(Lead lead, Fleet fleet, Runs runs, Waiting waiting) {
        this.environment = lead.environment();
        this.checkpoints = lead.checkpoints();
        this.meters = lead.meters();
        this.fleet = fleet;
        this.runs = runs;
        this.waiting = waiting;
        this.lastNumber = lead.firstNumber();
    }

    Collection<Attempt> all() {
        return byNumber.values();
    }

    Optional<Attempt> find(long number) {
        return Optional.ofNullable(byNumber.get(number));
    }

    /** Returns a run's attempt if it has this number. This is the fence that stale attempts do not pass. */
    Optional<Attempt> current(String run, long number) {
        return runs.find(run).map(found -> found.attempt).filter(attempt -> attempt.number == number);
    }

    void start(FairQueue.Claim claim, List<Seat> seats, boolean trial, List<Host> usable) {
        Run run = claim.run();
        Attempt attempt = seat(run, ++lastNumber, claim.job(), seats, trial);
        List<Assignment.Member> members = seats.stream().map(Seat::member).toList();
        // A run keeps its spares, so that its next attempt need not copy its checkpoint again.
        List<Peer> spares = fleet.spares(seats, usable, run.name().hashCode() + run.setbacks.turn());
        AttemptSpec spec =
                new AttemptSpec(claim.job().id(), run.spec, attempt.number, members, spares, run.setbacks.any());
        attempt.coordinator().send(new Order.Start(spec, checkpoints.entries(run.name())));
        meters.counter("reachline.attempts.started").increment();
        if (attempt.cores > 1) {
            LOG.info("{} starts, expecting {} states", describe(attempt), run.size());
        }
    }

    /** Takes over an attempt that an earlier leader started, unless it is stale or has lost a member. */
    boolean adopt(AttemptSpec spec, Job payer) {
        String name = spec.task().run();
        List<Seat> seats = spec.members().stream()
                .flatMap(member ->
                        fleet.find(member.peer().name()).map(host -> new Seat(host, member.threads())).stream())
                .toList();
        boolean taken = runs.find(name).filter(run -> run.attempt != null).isPresent();
        if (taken || seats.size() < spec.members().size() || checkpoints.superseded(name, spec.number())) {
            return false;
        }
        seat(runs.await(payer, spec.task(), environment.nowMillis()), spec.number(), payer, seats, false);
        return true;
    }

    void commit(Attempt attempt, Report.Commit commit) {
        attempt.run.setbacks.checkpointed();
        CheckpointLedger.Mark mark =
                new CheckpointLedger.Mark(attempt.number, attempt.cores, attempt.progress.states());
        environment.when(
                checkpoints.commit(attempt.run.name(), mark, commit.entry()),
                _ -> attempt.coordinator().send(new Order.Committed(attempt.number, commit.index())),
                failure -> LOG.debug("A write of a checkpoint failed", failure));
    }

    void ended(Attempt attempt, TaskEnding ending) {
        switch (ending) {
            case TaskEnding.Answered answered -> answered(attempt, answered);
            case TaskEnding.Interrupted _ when attempt.suspended() -> requeue(attempt);
            case TaskEnding.Interrupted(String cause) -> fail(attempt, Setbacks.Kind.INTERRUPTED, cause, ending);
            case TaskEnding.Crashed(String cause) -> fail(attempt, Setbacks.Kind.CRASHED, cause, ending);
            case TaskEnding.NoVerdict(NoVerdictException.Reason reason, String cause, var _) -> {
                switch (reason) {
                    case OUT_OF_MEMORY -> ranOutOfMemory(attempt, ending);
                    case DISK_FULL -> fail(attempt, Setbacks.Kind.DISK_FULL, cause, ending);
                    case CANCELLED -> fail(attempt, Setbacks.Kind.INTERRUPTED, cause, ending);
                    default -> finish(attempt, ending);
                }
            }
        }
    }

    /** Restarts, on the other nodes, all that ran on a node that is gone. */
    void lose(Host host) {
        String cause = "node " + host.peer().name() + " was lost";
        for (Attempt attempt : List.copyOf(host.attempts)) {
            fail(attempt, Setbacks.Kind.NODE_LOST, cause, new TaskEnding.Interrupted(cause));
        }
    }

    /** Ends an attempt at once. Its run waits for another, which starts from the last checkpoint. */
    void requeue(Attempt attempt) {
        stop(attempt);
        Run run = attempt.run;
        run.queuedMillis = environment.nowMillis();
        waiting.pause(run, run.setbacks.retryAtMillis());
    }

    /** Ends an attempt at once, on all its members. */
    void stop(Attempt attempt) {
        release(attempt, attempt.seats);
    }

    private void answered(Attempt attempt, TaskEnding.Answered answered) {
        Duration took = Duration.ofMillis(environment.nowMillis() - attempt.startedMillis);
        attempt.coordinator().brisk = took.toMillis() < BRISK_MILLIS;
        meters.timer("reachline.tasks.answered").record(took);
        meters.counter("reachline.states.answered").increment((double) answered.states());
        if (took.toSeconds() > 0) {
            LOG.info("{} found {} states in {} ms", describe(attempt), answered.states(), took.toMillis());
        }
        release(attempt, attempt.seats.subList(0, 1));
        runs.finish(attempt.run, attempt.payer, answered);
    }

    private void ranOutOfMemory(Attempt attempt, TaskEnding ending) {
        LOG.info("{} ran out of memory at {} states", describe(attempt), attempt.progress.states());
        if (attempt.run.setbacks.runOutOfMemory(attempt, fleet.largestGroup())) {
            requeue(attempt);
        } else {
            finish(attempt, ending);
        }
    }

    private void fail(Attempt attempt, Setbacks.Kind kind, String cause, TaskEnding ending) {
        LOG.warn("{} failed: {}", describe(attempt), cause);
        meters.counter("reachline.attempts.failed", "cause", kind.name().toLowerCase(Locale.ROOT))
                .increment();
        if (attempt.run.setbacks.fail(kind, attempt.cores, fleet.quietMillis(), environment.nowMillis())) {
            attempt.run.promisedCores = attempt.cores;
            requeue(attempt);
        } else {
            finish(attempt, ending);
        }
    }

    private void finish(Attempt attempt, TaskEnding ending) {
        stop(attempt);
        runs.finish(attempt.run, attempt.payer, ending);
    }

    private Attempt seat(Run run, long number, Job payer, List<Seat> seats, boolean trial) {
        waiting.remove(run);
        run.attempted = true;
        run.promisedCores = 0;
        Attempt attempt = new Attempt(run, number, payer, seats, trial, environment.nowMillis());
        attempt.takeSeats();
        byNumber.put(number, attempt);
        return attempt;
    }

    private void release(Attempt attempt, List<Seat> told) {
        byNumber.remove(attempt.number);
        attempt.leaveSeats();
        attempt.run.formerHosts = attempt.seats.stream().map(Seat::host).toList();
        attempt.run.seenStates = Math.max(attempt.run.seenStates, attempt.progress.states());
        told.forEach(seat -> seat.host().send(new Order.DropAttempt(attempt.run.name(), attempt.number)));
    }

    private static String describe(Attempt attempt) {
        return "Task %s of job %s on %s (nodes: %d, threads: %d)"
                .formatted(
                        attempt.run.name().substring(0, LOGGED_NAME_CHARACTERS),
                        attempt.payer.id(),
                        attempt.coordinator().peer().name(),
                        attempt.seats.size(),
                        attempt.cores);
    }
}
