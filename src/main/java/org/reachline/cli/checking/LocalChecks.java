package org.reachline.cli.checking;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Failures;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.comparison.RevisionComparer;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.memory.JobBudget;

/** Checks on this machine. The old model, if any, is checked once for all. */
final class LocalChecks implements Checks {
    private final LocalChecker checker;
    private final CheckOptions options;
    private final @Nullable Sources old;
    private final Supplier<CompletableFuture<Result>> oldResult;

    LocalChecks(LocalChecker checker, CheckOptions options, @Nullable Sources old) {
        this.checker = checker;
        this.options = options;
        this.old = old;
        oldResult = Suppliers.memoize(
                () -> checker.check("old", () -> ModelReader.parse(requireNonNull(old)), options.withoutFailFast())
                        .result());
    }

    @Override
    public Sources collect(Path model) {
        return Sources.collect(model);
    }

    @Override
    public Ticket start(String name, Supplier<Sources> files) {
        Supplier<Sources> sources = Suppliers.memoize(() -> files.get().withAgainst(old));
        Job job = checker.check(name, () -> ModelReader.parse(sources.get()), options);
        CompletableFuture<Result> result = old == null
                ? job.result()
                : job.result()
                        .thenCombineAsync(
                                oldResult.get(),
                                (own, earlier) ->
                                        RevisionComparer.appliesTo(own) ? compare(own, earlier, sources.get()) : own);
        return new Ticket(
                result.exceptionally(failure -> CommandFailures.asResult(name, "", failure)),
                job::progress,
                () -> ModelReader.read(sources.get()));
    }

    private Result compare(Result own, Result earlier, Sources sources) {
        try {
            return new JobBudget().call(() -> RevisionComparer.add(own, earlier, sources, options));
        } catch (OutOfMemoryError full) {
            return RevisionComparer.uncompared(own, Failures.describe(full));
        }
    }

    @Override
    public void close() {
        checker.close();
    }
}
