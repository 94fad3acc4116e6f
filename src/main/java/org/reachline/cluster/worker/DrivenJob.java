package org.reachline.cluster.worker;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.VerdictLog;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Sightings;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.explore.shard.Sighting;

/** A job that this worker drives, and all that the leader must be told of it. It lives on the environment's thread. */
final class DrivenJob implements Engine.TaskRequests {
    private record Request(TaskSpec task, CompletableFuture<LeaderOrder.Reply> reply) {}

    private final DriverId id;
    private final ClusterEnvironment environment;
    private final Consumer<Report> reports;
    private final LongSupplier leaderlessMillis;
    private final ReportedVerdicts verdicts;
    private final Map<String, Request> open = new LinkedHashMap<>();
    private final Set<String> confirmed = new LinkedHashSet<>();

    /** By the open request's run. Any thread may read it. */
    private final Map<String, Sightings> sighted = new ConcurrentHashMap<>();

    private Optional<Engine.Driver> driver = Optional.empty();
    private Optional<Report> ended = Optional.empty();
    private Optional<Report> weighed = Optional.empty();
    private volatile JobCost cost;

    DrivenJob(
            DriverId id,
            List<Packed> shown,
            ClusterEnvironment environment,
            Consumer<Report> reports,
            LongSupplier leaderlessMillis) {
        this.leaderlessMillis = leaderlessMillis;
        this.id = id;
        this.environment = environment;
        this.reports = reports;
        verdicts = new ReportedVerdicts(id, shown, environment.isLocal(), this::whileDriven, reports);
        cost = JobCost.startedAt(environment.wallMillis());
    }

    DriverId id() {
        return id;
    }

    void start(Supplier<Engine.Driver> engine) {
        try {
            watch(engine.get());
        } catch (RuntimeException | Error failure) {
            watch(new Engine.Driver(CompletableFuture.failedFuture(failure), () -> {}));
        }
    }

    private void watch(Engine.Driver started) {
        driver = Optional.of(started);
        var _ = started.ending()
                .whenComplete((ending, failure) -> whileDriven(() -> {
                    ended = Optional.of(
                            failure == null
                                    ? new Report.JobEnded(id, ending)
                                    : new Report.DriverFailed(
                                            id,
                                            Failures.describe(failure),
                                            Failures.cause(failure) instanceof UncomparedException uncompared
                                                    ? uncompared.ending()
                                                    : null));
                    ended.ifPresent(reports);
                }));
    }

    /** Stops the driver. Nothing that it says from now on is reported. */
    void drop() {
        driver.ifPresent(started -> started.cancel().run());
        driver = Optional.empty();
    }

    /** What a task without an answer has shown is kept, since the driver may fall back on it. */
    void deliver(LeaderOrder.Reply reply) {
        if (reply.ending() instanceof TaskEnding.Answered) {
            sighted.remove(reply.run());
        }
        close(reply.run()).ifPresent(request -> request.reply().complete(reply));
    }

    void deliver(LeaderOrder.Sighted order) {
        if (open.containsKey(order.run())) {
            sighted.merge(
                    order.run(), order.sightings(), (known, told) -> order.retracted() ? told : known.orMore(told));
        }
    }

    void deliver(LeaderOrder.Charged order) {
        cost = order.cost();
    }

    @Override
    public JobCost cost() {
        return cost;
    }

    /** Says it all again, in a new session. */
    void repeat() {
        reports.accept(new Report.Driving(id, verdicts.inheritedParts()));
        reports.accept(new Report.RecallCost(id, cost));
        weighed.ifPresent(reports);
        open.values().forEach(request -> reports.accept(new Report.Ask(id, request.task())));
        sighted.forEach((run, sightings) -> {
            if (open.containsKey(run)) {
                reports.accept(new Report.Recall(id, run, sightings));
            }
        });
        confirmed.forEach(run -> reports.accept(new Report.Confirm(id, run)));
        verdicts.repeat();
        ended.ifPresent(reports);
    }

    @Override
    public CompletableFuture<LeaderOrder.Reply> ask(TaskSpec task, boolean needed) {
        Request request = new Request(task, new CompletableFuture<>());
        whileDriven(() -> {
            open.put(task.run(), request);
            reports.accept(new Report.Ask(id, task));
        });
        if (needed) {
            confirm(task.run());
        }
        return request.reply();
    }

    @Override
    public List<Sighting> sightings(String run) {
        return Optional.ofNullable(sighted.get(run)).map(Sightings::unpack).orElse(List.of());
    }

    @Override
    public Optional<Answer> interim(String run) {
        return Optional.ofNullable(sighted.get(run)).flatMap(Sightings::unpackInterim);
    }

    @Override
    public VerdictLog verdictLog() {
        return verdicts;
    }

    @Override
    public boolean isLocal() {
        return environment.isLocal();
    }

    @Override
    public long leaderlessMillis() {
        return leaderlessMillis.getAsLong();
    }

    @Override
    public void weigh(long modelBytes, long roomBytes) {
        whileDriven(() -> {
            weighed = Optional.of(new Report.Weighed(id, modelBytes, roomBytes));
            weighed.ifPresent(reports);
        });
    }

    @Override
    public void confirm(String run) {
        whileDriven(() -> {
            if (open.containsKey(run) && confirmed.add(run)) {
                reports.accept(new Report.Confirm(id, run));
            }
        });
    }

    @Override
    public void withdraw(String run) {
        whileDriven(() -> {
            sighted.remove(run);
            close(run).ifPresent(_ -> reports.accept(new Report.Withdraw(id, run)));
        });
    }

    private Optional<Request> close(String run) {
        confirmed.remove(run);
        return Optional.ofNullable(open.remove(run));
    }

    private void whileDriven(Runnable action) {
        environment.execute(() -> driver.ifPresent(_ -> action.run()));
    }
}
