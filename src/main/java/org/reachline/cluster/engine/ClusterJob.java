package org.reachline.cluster.engine;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.check.ConstantSettings;
import org.reachline.check.Failures;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.VerdictLog;
import org.reachline.check.comparison.RevisionComparer;
import org.reachline.check.job.LocalJob;
import org.reachline.check.job.ModelWeight;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.cluster.worker.UncomparedException;
import org.reachline.model.language.OldModel;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.failure.NoVerdictException;

/**
 * Takes a job to its ending on the node that drives it: checks its model, and the old model that it is compared
 * with, if any. That follows the first, or runs beside it if both must end within a time limit. Whatever the two have in common is answered once. Thread-safe.
 */
final class ClusterJob {
    private final JobSpec spec;
    private final Duration spent;
    private final ClusterRunner runner;
    private final LargeModels.Seat seat;
    private final OverdueSteps steps;
    private final Supplier<Sources> sources;
    private final CompletableFuture<Void> cancelled = new CompletableFuture<>();
    private final CompletableFuture<JobEnding> ending = new CompletableFuture<>();
    private final Supplier<CompletableFuture<Result>> oldResult = Suppliers.memoize(this::checkOld);

    /** Those that the job sets, once its sources are unpacked. */
    private volatile ConstantSettings settings = ConstantSettings.NONE;

    ClusterJob(
            JobSpec spec,
            Duration spent,
            ClusterRunner runner,
            LargeModels.Seat seat,
            Function<Consumer<Throwable>, Executor> threads,
            Function<Consumer<Throwable>, Executor> whenOverdue) {
        this.spec = spec;
        this.spent = spent;
        this.runner = runner;
        this.seat = seat;
        steps = new OverdueSteps(
                runner.metering(threads.apply(ending::completeExceptionally)),
                runner.metering(whenOverdue.apply(ending::completeExceptionally)));
        sources = Suppliers.memoize(() -> {
            Sources unpacked = spec.unpack().sources();
            settings = ConstantSettings.of(unpacked);
            return unpacked;
        });
    }

    Engine.Driver start(Duration age) {
        var _ = check(() -> read(sources.get()), age, spent, spec.options(), runner.verdictLog())
                .thenApply(own -> own.withSettings(settings))
                .thenCompose(this::compare)
                .thenApply(runner::endingOf)
                .thenApply(ending::complete)
                .exceptionally(ending::completeExceptionally);
        var _ = ending.whenComplete((_, _) -> {
            cancelled.complete(null);
            seat.leave();
        });
        if (spec.options().timeLimitMillis() > 0) {
            hurryAfter(spec.options().timeLimitMillis() - spent.toMillis());
            // If the sources cannot be read, the model's own check says so.
            var _ = CompletableFuture.supplyAsync(
                    () -> Optional.ofNullable(sources.get().against()).map(_ -> oldResult.get()), steps);
        }
        return new Engine.Driver(ending, () -> cancelled.complete(null));
    }

    /** The limit of a job that no driver has read yet has not begun. */
    private void hurryAfter(long millis) {
        if (spent.isPositive()) {
            CompletableFuture<Void> due =
                    new CompletableFuture<Void>().completeOnTimeout(null, millis, TimeUnit.MILLISECONDS);
            var _ = due.thenRun(steps::hurry);
            var _ = cancelled.thenRun(() -> due.cancel(false));
        }
    }

    private CompletableFuture<Result> compare(Result own) {
        Sources old = RevisionComparer.appliesTo(own) ? sources.get().against() : null;
        return old == null
                ? CompletableFuture.completedFuture(own)
                : oldResult
                        .get()
                        .thenCompose(earlier -> RevisionComparer.add(
                                own,
                                earlier,
                                sources.get(),
                                spec.options(),
                                this::checkFurther,
                                step -> steps.execute(() -> Interruption.run(cancelled::isDone, step))))
                        .exceptionally(failure -> {
                            if (cancelled.isDone()) {
                                throw Failures.cancelled();
                            }
                            String cause = Failures.describe(failure);
                            throw new UncomparedException(
                                    cause, runner.endingOf(RevisionComparer.uncompared(own, cause)));
                        });
    }

    private CompletableFuture<Result> checkOld() {
        return check(
                () -> read(OldModel.of(sources.get())),
                Duration.ZERO,
                spent,
                spec.options().withoutFailFast(),
                VerdictLog.NONE);
    }

    private CompletableFuture<Result> checkFurther(Supplier<ParsedModel> model, CheckOptions options) {
        return check(model, Duration.ZERO, Duration.ZERO, options, VerdictLog.NONE);
    }

    private ParsedModel read(Sources model) {
        return HeapNeed.requireRoom(
                ModelWeight.read(model, seat::weigh), Runtime.getRuntime().maxMemory());
    }

    /** Completes on the job's executor, unless that was too busy to begin it. A lack of heap or threads fails the future, since another node may have room. */
    private CompletableFuture<Result> check(
            Supplier<ParsedModel> model, Duration age, Duration used, CheckOptions options, VerdictLog log) {
        LocalJob job = new LocalJob(spec.model(), spec.id(), age, used, model, options);
        job.showVerdictsTo(log);
        job.begin(runner, steps);
        var _ = cancelled.thenRun(job::cancel);
        return job.result()
                .thenApplyAsync(
                        result -> {
                            if (result instanceof Result.Unanswered unanswered
                                    && result.status() == Status.FAILED
                                    && (job.ranOutOfHeap() || runner.ranOutOfHeap())) {
                                throw new NoVerdictException(
                                        NoVerdictException.Reason.OUT_OF_MEMORY, unanswered.error());
                            }
                            return result;
                        },
                        last -> (job.hasHadItsTurn() ? steps : ThreadPools.SHARED).execute(last));
    }
}
