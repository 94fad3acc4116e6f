package org.reachline.cluster.worker;

import com.google.common.collect.Sets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.Heartbeats;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.Report;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.transport.Peer;

/** The jobs that a node drives, the attempts that it coordinates and the checkpoints that it keeps, each until it is told to drop it. It lives on the environment's thread. */
public final class HeldWork {
    private static final long TRIAL_REPORTING_MILLIS = 100;

    private final TaskEngine engine;
    private final ClusterEnvironment environment;
    private final Consumer<Report> reports;
    private final LongSupplier leaderlessMillis;
    private final Map<String, DrivenJob> jobs = new LinkedHashMap<>();
    private final Map<Long, CoordinatedAttempt> attempts = new LinkedHashMap<>();
    private final Map<Long, ReportedCheckpoints> kept = new LinkedHashMap<>();

    public HeldWork(
            TaskEngine engine,
            ClusterEnvironment environment,
            Consumer<Report> reports,
            LongSupplier leaderlessMillis) {
        this.leaderlessMillis = leaderlessMillis;
        this.engine = engine;
        this.environment = environment;
        this.reports = reports;
    }

    public void drive(DriverId id, List<Packed> shown, Function<Engine.TaskRequests, Engine.Driver> driver) {
        DrivenJob job = new DrivenJob(id, shown, environment, reports, leaderlessMillis);
        Optional.ofNullable(jobs.put(id.job(), job)).ifPresent(DrivenJob::drop);
        job.start(() -> driver.apply(job));
    }

    public void obey(LeaderOrder.OnWork order) {
        switch (order) {
            case LeaderOrder.Reply reply ->
                Optional.ofNullable(jobs.get(reply.job())).ifPresent(job -> job.deliver(reply));
            case LeaderOrder.Sighted sighted ->
                Optional.ofNullable(jobs.get(sighted.job())).ifPresent(job -> job.deliver(sighted));
            case LeaderOrder.Charged charged ->
                Optional.ofNullable(jobs.get(charged.job())).ifPresent(job -> job.deliver(charged));
            case LeaderOrder.DropJob(DriverId id) ->
                driver(id).ifPresent(job -> {
                    jobs.remove(id.job());
                    job.drop();
                });
            case LeaderOrder.RollCall(DriverId id) -> {
                if (driver(id).isEmpty()) {
                    reports.accept(new Report.DriverFailed(id, "its node no longer drives the job", null));
                }
            }
            case LeaderOrder.Start start -> {
                CoordinatedAttempt attempt = new CoordinatedAttempt(start, environment, reports);
                attempts.put(start.attempt().number(), attempt);
                attempt.start(engine);
            }
            case LeaderOrder.Keep keep -> {
                ReportedCheckpoints log =
                        new ReportedCheckpoints(keep.run(), keep.number(), keep.checkpoints(), environment, reports);
                kept.put(keep.number(), log);
                var _ = OptionalWork.run("the care of a checkpoint", () -> engine.keep(keep, log));
            }
            case LeaderOrder.Resize resize ->
                attempt(resize.attempt()).ifPresent(attempt -> attempt.resize(resize.members()));
            case LeaderOrder.LeaverLost(long number, Peer node) ->
                attempt(number).ifPresent(attempt -> attempt.lose(node));
            case LeaderOrder.AllowSpilling(long number, boolean allowed) ->
                attempt(number).ifPresent(attempt -> attempt.allowSpilling(allowed));
            case LeaderOrder.Settled(long number, Packed interim) ->
                attempt(number).ifPresent(attempt -> attempt.takeVerdicts(interim));
            case LeaderOrder.CheckpointEvery(long number, long millis) ->
                attempt(number).ifPresent(attempt -> attempt.checkpointEvery(millis));
            case LeaderOrder.Suspend(long number) -> attempt(number).ifPresent(CoordinatedAttempt::suspend);
            case LeaderOrder.YieldTurn(long number) -> attempt(number).ifPresent(CoordinatedAttempt::yieldTurn);
            case LeaderOrder.Committed(long number, int index) ->
                attempt(number)
                        .map(attempt -> attempt.checkpoints)
                        .or(() -> Optional.ofNullable(kept.get(number)))
                        .ifPresent(log -> log.committed(index));
            case LeaderOrder.DropAttempt(String run, long number) -> {
                Optional.ofNullable(attempts.remove(number)).ifPresent(CoordinatedAttempt::drop);
                Optional.ofNullable(kept.remove(number)).ifPresent(ReportedCheckpoints::close);
                engine.abort(run, number);
            }
            case LeaderOrder.InterruptAttempt(String run, long number) -> {
                // A coordinator that was cancelled first would dismiss its workers.
                engine.interrupt(run, number);
                Optional.ofNullable(attempts.remove(number)).ifPresent(CoordinatedAttempt::drop);
            }
            case LeaderOrder.Discard(List<String> runs) -> runs.forEach(engine::discard);
        }
    }

    /** Tells what the attempts have met, as far as that is due. */
    public void reportSightings() {
        attempts.values().forEach(CoordinatedAttempt::reportSightings);
    }

    /** Tells which runs have files here or are parked, so that the leader can have them deleted. */
    public void reportFiles() {
        List<String> runs = Sets.union(engine.storedRuns(), engine.parkedRuns()).stream()
                .sorted()
                .toList();
        if (!runs.isEmpty()) {
            reports.accept(new Report.Holding(runs));
        }
    }

    /** Returns that of each attempt, by its number. */
    public Map<Long, Progress> progress() {
        Map<Long, Progress> progress = new TreeMap<>();
        attempts.forEach((number, attempt) -> progress.put(number, attempt.progress()));
        return progress;
    }

    /** Returns the longest time between two reports. The leader steers attempts by their progress, and a trial most closely. */
    long reportingMillis() {
        if (attempts.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return attempts.values().stream().anyMatch(CoordinatedAttempt::isOnTrial)
                ? TRIAL_REPORTING_MILLIS
                : Heartbeats.BRISK.workerMillis();
    }

    /** Returns those of its jobs, and of its attempts' tasks. */
    List<String> names() {
        return Stream.concat(jobs.keySet().stream(), attempts.values().stream().map(CoordinatedAttempt::task))
                .toList();
    }

    /** Says it all again, in a new session. That one's leader appoints its own keepers. */
    void repeat() {
        List.copyOf(kept.entrySet())
                .forEach(one -> obey(new LeaderOrder.DropAttempt(one.getValue().run, one.getKey())));
        jobs.values().forEach(DrivenJob::repeat);
        attempts.values().forEach(CoordinatedAttempt::repeat);
    }

    private Optional<DrivenJob> driver(DriverId id) {
        return Optional.ofNullable(jobs.get(id.job())).filter(job -> job.id().equals(id));
    }

    private Optional<CoordinatedAttempt> attempt(long number) {
        return Optional.ofNullable(attempts.get(number));
    }
}
