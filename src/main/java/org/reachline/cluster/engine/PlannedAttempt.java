package org.reachline.cluster.engine;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskStarter;
import org.reachline.check.plan.Forecast;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.LongTraces;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.SessionMessage;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.PastFaults;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.transport.Peer;

/**
 * One attempt on its coordinator: the planner's run, whose exploration, if it needs one, is on the attempt's group.
 * Thread-safe.
 */
public final class PlannedAttempt implements Engine.Coordinator {
    /** A search starts narrow, so the forecast's cores count until a group has used this part of the forecast's time. */
    private static final double WIDENING_PART = 0.4;

    private final AttemptSpec attempt;
    private final BooleanSupplier storeIsDisturbed;
    private final CompletableFuture<Exploration> exploration = new CompletableFuture<>();
    private final CompletableFuture<TaskEnding> ending = new CompletableFuture<>();
    private final TaskRun run;
    private final boolean local;
    private final ParkedRuns parking;
    private final int taskBytes;

    /** What it had when its turn ended. Its run may then be parked or another attempt's, and is asked nothing more. */
    private volatile @Nullable LastWords lastWords;

    private volatile boolean maySpill;
    /** The latest order, since those that wait for the exploration reach it in any order. */
    private volatile long checkpointMillis;

    private record LastWords(Progress progress, Optional<Answer> interim) {}

    public PlannedAttempt(
            AttemptSpec attempt, TaskStarter planner, ParkedRuns parking, Function<Assignment, Exploration> explorer) {
        this(attempt, planner, parking, explorer, () -> false);
    }

    PlannedAttempt(
            AttemptSpec attempt,
            TaskStarter planner,
            ParkedRuns parking,
            Function<Assignment, Exploration> explorer,
            BooleanSupplier storeIsDisturbed) {
        this.parking = parking;
        this.storeIsDisturbed = storeIsDisturbed;
        this.attempt = attempt;
        TaskSpec spec = attempt.task();
        local = spec.task().held() != null;
        maySpill = attempt.maySpill();
        byte[] task = spec.task().unpack();
        taskBytes = task.length;
        run = parking.resume(attempt)
                .orElseGet(() -> planner.start(task, spec.options(), attempt.role(), attempt.members(), members -> {
                    exploration.complete(explorer.apply(new Assignment(
                            spec.run(),
                            attempt.number(),
                            task,
                            spec.options(),
                            members,
                            attempt.spares(),
                            () -> maySpill,
                            new PastFaults(
                                    attempt.afterFailure() && !local, attempt.lastTry(), attempt.absentMillis()))));
                    return exploration.join();
                }));
        if (attempt.afterFailure() && !local) {
            var _ = exploration.thenAccept(Exploration::expectFaults);
        }
        var _ = run.answer()
                .thenApply(this::answered)
                .exceptionally(this::failed)
                .thenAccept(ending::complete);
    }

    @Override
    public CompletableFuture<TaskEnding> ending() {
        return ending;
    }

    @Override
    public Progress progress() {
        LastWords last = lastWords;
        Progress progress = last == null ? run.progress() : last.progress();
        Estimate estimate = attempt.task().estimate(attempt.role().composes());
        return progress.phase() != Progress.Phase.TRACING && progress.cpuMillis() < WIDENING_PART * estimate.cpuMillis()
                ? progress.withUsefulCores(Math.max(estimate.usefulCores(), progress.usefulCores()))
                : progress;
    }

    @Override
    public void takeVerdicts(Packed interim) {
        Answer soFar = interim.unpack(Answer.class);
        run.takeVerdicts(soFar.outcome().verdicts());
        Optional.ofNullable(soFar.decisions()).ifPresent(run::takeDecisions);
    }

    @Override
    public List<Sighting> sightings() {
        return run.sightings();
    }

    @Override
    public Optional<Answer> interim() {
        LastWords last = lastWords;
        return last == null ? run.interim() : last.interim();
    }

    @Override
    public void resize(List<Assignment.Member> members) {
        run.resize(members);
    }

    /** A search that starts later has never had the node. */
    @Override
    public void lose(Peer leaver) {
        if (exploration.isDone()) {
            exploration.join().lose(leaver);
        }
    }

    @Override
    public void allowSpilling(boolean allowed) {
        maySpill = allowed;
    }

    @Override
    public void checkpointEvery(long millis) {
        checkpointMillis = millis;
        var _ = exploration.thenAccept(started -> started.checkpointEvery(checkpointMillis));
    }

    @Override
    public void suspend() {
        run.suspendComposing();
        var _ = exploration.thenAccept(Exploration::suspend);
    }

    @Override
    public void yieldTurn() {
        if (ending.isDone()) {
            return;
        }
        LastWords last = new LastWords(run.progress(), run.interim());
        boolean parked = parking.park(attempt, taskBytes, run);
        if (!parked && !attempt.task().decides()) {
            suspend();
            return;
        }
        lastWords = last;
        ending.complete(new TaskEnding.Interrupted("its turn is over"));
        if (!parked) {
            run.cancel();
        }
    }

    @Override
    public void cancel() {
        if (lastWords == null) {
            run.cancel();
        }
    }

    private TaskEnding answered(Answer answer) {
        Answer told = attempt.afterFailure() ? answer : withoutResumption(answer);
        Packed packed = local ? Packed.holding(told) : Packed.ofCargo(told);
        if (packed.size() > SessionMessage.MAX_CARGO_BYTES) {
            return LongTraces.fewer(answer)
                    .map(this::answered)
                    .orElseGet(() -> new TaskEnding.NoVerdict(
                            NoVerdictException.Reason.OVER_BUDGET,
                            "its answer is too large for the cluster to pass on"));
        }
        boolean whole = answer.source() != Source.STORED
                && answer.outcome().complete()
                && answer.restored().isEmpty();
        return new TaskEnding.Answered(
                answer.outcome().work().exploredStates(),
                packed,
                attempt.task().options().keepGraph() && !storeIsDisturbed.getAsBoolean(),
                run.leavesPathsToRival(),
                whole ? new Forecast(attempt.role().composes(), run.progress().cpuMillis(), 1) : null);
    }

    /** States that were only suspended do not count as resumed. */
    private static Answer withoutResumption(Answer answer) {
        Work work = answer.outcome().work();
        return answer.withWork(work.plus(new Work(0, 0, 0, 0, -work.resumedStates(), 0)));
    }

    private TaskEnding failed(Throwable failure) {
        return switch (Failures.cause(failure)) {
            case InterruptedAttemptException interrupted ->
                new TaskEnding.Interrupted(String.valueOf(interrupted.getMessage()), interrupted.ofFile());
            case NoVerdictException none -> TaskEnding.NoVerdict.of(none, local ? Packed::holding : Packed::ofValue);
            case Throwable other -> new TaskEnding.Crashed(Failures.describe(other));
        };
    }
}
