package org.reachline.check.job;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.reachline.check.Failures;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.TaskRunner;
import org.reachline.check.VerdictLog;
import org.reachline.model.LeftOut;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.Interruption;

/** A job that waits its turn, reads its model, and then leaves the rest to a {@link DecidingDriver}. */
public final class LocalJob implements Job {
    /** A model that is read so soon after the time limit may still have a stored answer. */
    private static final long READING_GRACE_MILLIS = 2_000;

    private final JobLabel label;
    private final Supplier<ParsedModel> model;
    private final CheckOptions options;
    private final CompletableFuture<Result> result = new CompletableFuture<>();

    private final CompletableFuture<Void> read = new CompletableFuture<>();
    private volatile RememberingLog log = new RememberingLog(VerdictLog.NONE);
    private volatile boolean hadTurn;
    private volatile boolean ranOutOfHeap;

    /** Makes a job that was submitted {@code age} ago, and has {@code spent} a part of its time limit. */
    public LocalJob(
            String name, String id, Duration age, Duration spent, Supplier<ParsedModel> model, CheckOptions options) {
        label = JobLabel.of(name, id, age).havingSpent(spent);
        this.model = model;
        this.options = options;
    }

    /** Says, before it begins, who is to hear of each verdict that comes before the result. */
    public void showVerdictsTo(VerdictLog listener) {
        log = new RememberingLog(listener);
    }

    /** Has the executor read the model and start on its tasks. */
    public void begin(TaskRunner runner, Executor executor) {
        if (label.spent().isPositive()) {
            // Its time is already running.
            limitReading(runner);
        }
        executor.execute(() -> drive(runner, executor));
    }

    private void drive(TaskRunner runner, Executor executor) {
        hadTurn = true;
        try {
            limitReading(runner);
            Interruption.run(result::isDone, () -> startDriver(runner, executor));
        } catch (ModelException invalid) {
            end(label.unanswered(Status.INVALID, String.valueOf(invalid.getMessage())));
        } catch (RuntimeException | Error failure) {
            if (failure instanceof CancellationException && result.isDone()) {
                return;
            }
            ranOutOfHeap = failure instanceof OutOfMemoryError;
            fail(failure);
        } finally {
            read.complete(null);
        }
    }

    private void startDriver(TaskRunner runner, Executor executor) {
        ParsedModel parsed = model.get();
        DecidingDriver started =
                new DecidingDriver(label, parsed, options, runner, executor, log, DecidingDriver.PATIENCE);
        started.start();
        var _ = result.thenRun(started::cancel);
        var _ = started.result().thenAccept(last -> {
            ranOutOfHeap = started.ranOutOfHeap();
            var _ = runner.withoutRewiredModules(parsed, last).thenAccept(whole -> end(withLeftOut(whole, parsed)));
        });
    }

    private static Result withLeftOut(Result result, ParsedModel parsed) {
        LeftOut left = parsed.findingRules().leftOut();
        return left != null && result instanceof Result.Judged judged ? judged.leavingOut(left) : result;
    }

    /** What waits for the result goes on in this thread, and is not to be interrupted with the job's own work. */
    private void end(Result last) {
        var _ = Interruption.shielded(() -> result.complete(log.keptIn(last)));
    }

    /** Once the model is read, the driver watches the time limit. A job that has shown verdicts must be read, to end with them. */
    private void limitReading(TaskRunner runner) {
        if (options.timeLimitMillis() > 0 && log.shownEarlier().isEmpty()) {
            JobTimer.start(
                    runner,
                    label.millisLeftOf(options.timeLimitMillis()) + READING_GRACE_MILLIS,
                    CompletableFuture.anyOf(read, result),
                    () -> end(label.unanswered(Status.FAILED, options.timeLimitError())));
        }
    }

    /** Ends it as failed, whatever its steps are doing. */
    public void fail(Throwable cause) {
        end(label.unanswered(Status.FAILED, Failures.describe(cause)));
    }

    /** Tells whether its executor has found time for it. */
    public boolean hasHadItsTurn() {
        return hadTurn;
    }

    /** Tells whether it has failed because the heap was full while it read its model or joined its answers. */
    public boolean ranOutOfHeap() {
        return ranOutOfHeap;
    }

    @Override
    public CompletableFuture<Result> result() {
        return result;
    }

    @Override
    public void cancel() {
        end(label.cancelled());
    }
}
