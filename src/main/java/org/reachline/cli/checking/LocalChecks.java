package org.reachline.cli.checking;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Failures;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.Undecided;
import org.reachline.check.comparison.RevisionComparer;
import org.reachline.check.job.ModelWeight;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cluster.CredentialForms;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.Libraries;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.memory.JobBudget;

/** Checks on this machine. The old model, if any, is checked once for all. A model that meets a full heap beside others is tried again alone,
 * and one that has given way to others is read again for its next turn. */
final class LocalChecks implements Checks {
    private final LocalChecker checker;
    private final CheckOptions options;
    private final @Nullable Sources old;
    private final Supplier<CompletableFuture<Result>> oldResult = Suppliers.memoize(this::checkOld);
    private final OpenModels open;

    /** These compare and report. */
    private final ExecutorService finishers;

    /** The tries of one model, which share its time limit. */
    private final class Check {
        private final String name;
        private final Supplier<Sources> sources;
        private final CheckOptions wishes;
        private final @Nullable CompletableFuture<Result> before;
        private final CompletableFuture<Result> result = new CompletableFuture<>();
        private final Stopwatch age = Stopwatch.createStarted();
        private volatile Supplier<Progress> progress = () -> Progress.NONE;

        /** It spares the report a second reading if that follows at once, and holds no memory in a night. */
        private volatile WeakReference<ParsedModel> lastRead = new WeakReference<>(null);

        private volatile Duration ageAtReading = Duration.ZERO;

        Check(String name, Supplier<Sources> sources, CheckOptions wishes, @Nullable CompletableFuture<Result> before) {
            this.name = name;
            this.sources = sources;
            this.wishes = wishes;
            this.before = before;
        }

        Ticket start() {
            open.enter(seat -> attempt(seat, Duration.ZERO));
            return new Ticket(
                    result,
                    () -> progress.get(),
                    () -> requireNonNullElseGet(lastRead.get(), () -> ModelReader.parse(sources.get())));
        }

        private void attempt(OpenModels.Seat seat, Duration spent) {
            Supplier<ParsedModel> model = () -> {
                ageAtReading = age.elapsed();
                ParsedModel parsed = ModelWeight.read(sources.get(), seat::weigh);
                lastRead = new WeakReference<>(parsed);
                return parsed;
            };
            Job job = checker.check(name, age.elapsed(), spent, model, wishes);
            progress = job::progress;
            AtomicBoolean displaced = new AtomicBoolean();
            // The others wait for the old model's result in their seats.
            if (old == null || before != null) {
                job.watchStaleness(staleness -> seat.offer(staleness, () -> {
                    displaced.set(true);
                    finishers.execute(job::cancel);
                }));
            }
            var _ = job.result().thenAccept(own -> {
                if (displaced.get() && own.status() == Status.CANCELLED) {
                    Progress shown = job.progress();
                    progress = () -> shown;
                    seat.leaveForNow(next -> attempt(next, spent));
                } else {
                    conclude(own, seat);
                }
            });
        }

        private void conclude(Result found, OpenModels.Seat seat) {
            var _ = CompletableFuture.completedFuture(found)
                    .thenCompose(own -> compared(own, seat))
                    .exceptionally(failure -> CommandFailures.asResultWithoutJob(name, failure, before != null))
                    .thenAcceptAsync(outcome -> finish(outcome, seat), finishers)
                    .whenComplete((_, _) -> seat.leave());
        }

        private CompletableFuture<Result> compared(Result own, OpenModels.Seat seat) {
            if (before == null) {
                return CompletableFuture.completedFuture(own);
            }
            // Even a model that is to be tried again waits here, so that the old one is alone first.
            seat.restUntil(before);
            return before.thenCompose(earlier -> RevisionComparer.appliesTo(own) && !deservesMoreRoom(own, seat)
                    ? compare(own, earlier, sources.get())
                    : CompletableFuture.completedFuture(own));
        }

        private void finish(Result outcome, OpenModels.Seat seat) {
            if (deservesMoreRoom(outcome, seat)) {
                Duration spent = age.elapsed().minus(ageAtReading);
                open.enterAlone(next -> attempt(next, spent));
            } else {
                result.complete(UnknownNames.hiddenIn(outcome, CredentialForms::hiddenIn));
            }
        }
    }

    LocalChecks(LocalChecker checker, int threads, CheckOptions options, @Nullable Sources old) {
        this(
                checker,
                threads,
                options,
                old,
                new OpenModels(threads, Runtime.getRuntime().maxMemory()));
    }

    LocalChecks(LocalChecker checker, int threads, CheckOptions options, @Nullable Sources old, OpenModels open) {
        this.checker = checker;
        this.options = options;
        this.old = old;
        this.open = open;
        finishers = ThreadPools.queueing(
                "result-", ModelsAtOnce.of(threads, Runtime.getRuntime().maxMemory()));
    }

    @Override
    public Sources collect(Path model, Libraries libraries) {
        return Sources.collect(model, libraries);
    }

    @Override
    public Ticket start(String name, Supplier<Sources> files) {
        Supplier<Sources> sources = Suppliers.memoize(() -> files.get().withAgainst(old));
        // The old model goes first, since the others keep their seats while they wait for it.
        return new Check(name, sources, options, old == null ? null : oldResult.get()).start();
    }

    private CompletableFuture<Result> checkOld() {
        Sources model = requireNonNull(old);
        return new Check("old", () -> model, options.withoutFailFast(), null)
                .start()
                .result();
    }

    private static boolean deservesMoreRoom(Result result, OpenModels.Seat seat) {
        Stream<String> causes = switch (result) {
            case Result.Unanswered ended when ended.status() == Status.FAILED -> Stream.of(ended.error());
            case Result.Judged judged -> judged.undecided().stream().map(Undecided::message);
            default -> Stream.empty();
        };
        return seat.wasShared()
                && Stream.concat(
                                causes,
                                Stream.ofNullable(result.against())
                                        .flatMap(against -> against.whyUnfinished().stream()))
                        .anyMatch(Failures::isFullHeap);
    }

    private CompletableFuture<Result> compare(Result own, Result earlier, Sources sources) {
        return RevisionComparer.add(
                        own,
                        earlier,
                        sources,
                        options,
                        (model, further) ->
                                checker.check(own.model(), model, further).result(),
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
