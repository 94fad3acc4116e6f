package org.reachline.cli.checking;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Failures;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.comparison.RevisionComparer;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.memory.JobBudget;

/** Checks on this machine. The old model, if any, is checked once for all. */
final class LocalChecks implements Checks {
    /** For a place, a transition, an instance, an invariant or a property, in all the copies that a check makes. */
    private static final long BYTES_PER_NAME = 1_000;

    /** For all that the reader counts, such as an arc, a signal or a term. */
    private static final long BYTES_PER_ELEMENT = 150;

    private final LocalChecker checker;
    private final CheckOptions options;
    private final @Nullable Sources old;
    private final Supplier<CompletableFuture<Result>> oldResult = Suppliers.memoize(this::checkOld);
    private final OpenModels open;

    /** These compare and report. */
    private final ExecutorService finishers;

    LocalChecks(LocalChecker checker, int threads, CheckOptions options, @Nullable Sources old) {
        this.checker = checker;
        this.options = options;
        this.old = old;
        long heapBytes = Runtime.getRuntime().maxMemory();
        open = new OpenModels(threads, heapBytes);
        finishers = ThreadPools.queueing("result-", ModelsAtOnce.of(threads, heapBytes));
    }

    @Override
    public Sources collect(Path model) {
        return Sources.collect(model);
    }

    @Override
    public Ticket start(String name, Supplier<Sources> files) {
        Supplier<Sources> sources = Suppliers.memoize(() -> files.get().withAgainst(old));
        if (old == null) {
            return check(name, sources, options, UnaryOperator.identity());
        }
        // The old model goes first, since the others keep their seats while they wait for it.
        CompletableFuture<Result> before = oldResult.get();
        return check(
                name,
                sources,
                options,
                checked -> checked.thenCompose(own -> before.thenCompose(earlier -> RevisionComparer.appliesTo(own)
                        ? compare(own, earlier, sources.get())
                        : CompletableFuture.completedFuture(own))));
    }

    private CompletableFuture<Result> checkOld() {
        return check("old", () -> requireNonNull(old), options.withoutFailFast(), UnaryOperator.identity())
                .result();
    }

    private Ticket check(
            String name,
            Supplier<Sources> sources,
            CheckOptions wishes,
            UnaryOperator<CompletableFuture<Result>> then) {
        CompletableFuture<Job> job = new CompletableFuture<>();
        CompletableFuture<Result> result = new CompletableFuture<>();
        Stopwatch age = Stopwatch.createStarted();
        open.enter(seat -> {
            job.complete(checker.check(name, age.elapsed(), Duration.ZERO, () -> read(sources.get(), seat), wishes));
            var _ = then.apply(job.join().result())
                    .exceptionally(failure -> CommandFailures.asResult(name, "", failure))
                    .thenAcceptAsync(result::complete, finishers)
                    .whenComplete((_, _) -> seat.leave());
        });
        return new Ticket(
                result,
                () -> job.isDone() ? job.join().progress() : Progress.NONE,
                () -> ModelReader.read(sources.get()));
    }

    private static ParsedModel read(Sources sources, OpenModels.Seat seat) {
        ParsedModel parsed = ModelReader.parse(sources);
        long names = parsed.properties().size()
                + parsed.model().configurations().stream()
                        .mapToLong(one -> (long) one.places().size()
                                + one.transitions().size()
                                + one.instances().size()
                                + one.invariants().size())
                        .sum();
        seat.weigh(sources.storedBytes() + names * BYTES_PER_NAME + JobBudget.spentSoFar() * BYTES_PER_ELEMENT);
        return parsed;
    }

    private CompletableFuture<Result> compare(Result own, Result earlier, Sources sources) {
        return RevisionComparer.add(
                        own,
                        earlier,
                        sources,
                        options,
                        (model, spent) -> checker.check(
                                        own.model(), Duration.ZERO, spent, model, options.forFollowUps())
                                .result(),
                        step -> finishers.execute(() -> new JobBudget().run(step)))
                .exceptionallyCompose(failure -> Completions.unwrap(failure) instanceof OutOfMemoryError full
                        ? CompletableFuture.completedFuture(RevisionComparer.uncompared(own, Failures.describe(full)))
                        : CompletableFuture.failedFuture(failure));
    }

    @Override
    public void close() {
        finishers.shutdownNow();
        checker.close();
    }
}
