package org.reachline.cluster.worker;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Sightings;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.explore.Assignment;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;

/**
 * An attempt that this worker coordinates, and all that the leader must be told of it. It lives on the environment's
 * thread.
 */
final class CoordinatedAttempt {
    /** Most attempts are over by then, and so never tell of their sightings. */
    private static final long SIGHTINGS_MILLIS = 500;

    /** Within a process it costs next to nothing to tell of them. */
    private static final long LOCAL_SIGHTINGS_MILLIS = 20;

    /** Most compositions that lose to a search are given up within this time. */
    private static final long TRIAL_MILLIS = 2_000;

    final ReportedCheckpoints checkpoints;
    private final ClusterEnvironment environment;
    private final Consumer<Report> reports;
    private final long startedMillis;
    private AttemptSpec spec;
    private int toldSightings;
    private Optional<Answer> toldInterim = Optional.empty();
    private long lookedAtMillis;
    private Optional<Engine.Coordinator> coordinator = Optional.empty();
    private Optional<Report> ended = Optional.empty();

    CoordinatedAttempt(LeaderOrder.Start order, ClusterEnvironment environment, Consumer<Report> reports) {
        this.spec = order.attempt();
        this.checkpoints =
                new ReportedCheckpoints(spec.task().run(), spec.number(), order.checkpoints(), environment, reports);
        this.environment = environment;
        this.reports = reports;
        startedMillis = environment.nowMillis();
        lookedAtMillis = startedMillis;
    }

    void start(TaskEngine engine) {
        try {
            Engine.Coordinator started = engine.start(spec, checkpoints);
            coordinator = Optional.of(started);
            environment.when(started.ending(), this::end, failure -> end(crash(failure)));
        } catch (RuntimeException | Error failure) {
            report(crash(failure));
        }
    }

    String task() {
        return spec.task().run();
    }

    Progress progress() {
        return coordinator.map(Engine.Coordinator::progress).orElse(Progress.NONE);
    }

    /** Tells of the goals that it has met and of its answer so far, if there is news and that is due. */
    void reportSightings() {
        if (ended.isEmpty()
                && environment.nowMillis() - lookedAtMillis
                        >= (environment.isLocal() ? LOCAL_SIGHTINGS_MILLIS : SIGHTINGS_MILLIS)) {
            reportNewSightings();
        }
    }

    private void reportNewSightings() {
        lookedAtMillis = environment.nowMillis();
        List<Sighting> sightings =
                coordinator.map(Engine.Coordinator::sightings).orElse(List.of());
        Optional<Answer> interim = coordinator.flatMap(Engine.Coordinator::interim);
        if (sightings.size() > toldSightings || !interim.equals(toldInterim)) {
            toldInterim = interim;
            toldSightings = sightings.size();
            Sightings told =
                    environment.isLocal() ? Sightings.holding(sightings, interim) : Sightings.of(sightings, interim);
            reports.accept(new Report.Sighted(spec.task().run(), spec.number(), told));
        }
    }

    void resize(List<Assignment.Member> members) {
        spec = spec.withMembers(members);
        coordinator.ifPresent(running -> running.resize(members));
    }

    void lose(Peer leaver) {
        coordinator.ifPresent(running -> running.lose(leaver));
    }

    void allowSpilling(boolean allowed) {
        coordinator.ifPresent(running -> running.allowSpilling(allowed));
    }

    void takeVerdicts(Packed interim) {
        coordinator.ifPresent(running -> running.takeVerdicts(interim));
    }

    boolean isOnTrial() {
        return spec.role().composes() && environment.nowMillis() - startedMillis < TRIAL_MILLIS;
    }

    void checkpointEvery(long millis) {
        coordinator.ifPresent(running -> running.checkpointEvery(millis));
    }

    void suspend() {
        coordinator.ifPresent(Engine.Coordinator::suspend);
    }

    void yieldTurn() {
        coordinator.ifPresent(Engine.Coordinator::yieldTurn);
    }

    /** Stops the attempt. Nothing that it says from now on is reported. */
    void drop() {
        if (ended.isEmpty()) {
            coordinator.ifPresent(Engine.Coordinator::cancel);
        }
        coordinator = Optional.empty();
        checkpoints.close();
    }

    /** Says it all again, in a new session. */
    void repeat() {
        reports.accept(new Report.Running(spec));
        toldSightings = 0;
        toldInterim = Optional.empty();
        checkpoints.repeat();
        ended.ifPresent(reports);
    }

    private void end(TaskEnding ending) {
        if (coordinator.isPresent()) {
            if (!(ending instanceof TaskEnding.Answered)) {
                // Its job may have to make do with those.
                reportNewSightings();
            }
            report(ending);
        }
    }

    private void report(TaskEnding ending) {
        ended = Optional.of(new Report.AttemptEnded(spec.task().run(), spec.number(), ending));
        ended.ifPresent(reports);
    }

    private static TaskEnding crash(Throwable failure) {
        return new TaskEnding.Crashed(Failures.describe(failure));
    }
}
