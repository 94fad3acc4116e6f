package org.reachline.cluster.engine;

import java.util.concurrent.CompletableFuture;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.check.plan.Planner;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.Message;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.Explorer;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Progress;
import org.reachline.task.Work;

/** One attempt on its coordinator: the planner's run, whose exploration, if it needs one, is on the attempt's group. */
final class PlannedAttempt implements Engine.Coordinator {
    private final AttemptSpec attempt;
    private final CompletableFuture<Exploration> exploration = new CompletableFuture<>();
    private final TaskRun run;
    private final CompletableFuture<TaskEnding> ending;

    PlannedAttempt(AttemptSpec attempt, CheckpointLog checkpoints, Planner planner, Explorer explorer) {
        this.attempt = attempt;
        TaskSpec spec = attempt.task();
        byte[] task = spec.task().unpack();
        run = planner.start(task, spec.options(), attempt.members(), members -> {
            Assignment assignment =
                    new Assignment(spec.run(), attempt.number(), task, spec.options(), members, attempt.spares());
            exploration.complete(explorer.start(assignment, checkpoints));
            return exploration.join();
        });
        ending = run.answer().thenApply(this::answered).exceptionally(PlannedAttempt::failed);
    }

    @Override
    public CompletableFuture<TaskEnding> ending() {
        return ending;
    }

    @Override
    public Progress progress() {
        return run.progress();
    }

    @Override
    public void suspend() {
        var _ = exploration.thenAccept(Exploration::suspend);
    }

    @Override
    public void cancel() {
        run.cancel();
    }

    private TaskEnding answered(Answer answer) {
        Packed packed = Packed.ofValue(attempt.afterFailure() ? answer : withoutResumption(answer));
        if (packed.size() > Message.MAX_CARGO_BYTES) {
            return new TaskEnding.NoVerdict(
                    NoVerdictException.Reason.OVER_BUDGET, "its counterexamples are too long for the cluster to store");
        }
        return new TaskEnding.Answered(answer.outcome().work().exploredStates(), packed);
    }

    /** States that only moved to another group do not count as resumed. */
    private static Answer withoutResumption(Answer answer) {
        Work work = answer.outcome().work();
        return answer.withWork(work.plus(new Work(0, 0, 0, 0, -work.resumedStates(), 0)));
    }

    private static TaskEnding failed(Throwable failure) {
        return switch (Failures.cause(failure)) {
            case InterruptedAttemptException interrupted ->
                new TaskEnding.Interrupted(String.valueOf(interrupted.getMessage()));
            case NoVerdictException none -> TaskEnding.NoVerdict.of(none);
            case Throwable other -> new TaskEnding.Crashed(Failures.describe(other));
        };
    }
}
