package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Failures;
import org.reachline.check.Findings;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.TaskRunner;
import org.reachline.check.VerdictLog;
import org.reachline.check.deciding.QuickCounts;
import org.reachline.decide.Board;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.states.symbolic.ExactLoop;

/**
 * Takes one model to its result by the deciders and by a count, which a {@link JobDriver} takes. Its steps run one at a time on an
 * executor, and it holds no thread while it waits.
 *
 * <p>Where counts are asked for, the count starts at once. The deciders follow only if it lasts, and on cores that nothing else wants,
 * until the count has proved long or has met a limit. Unless it is likely out of reach, they first have only a trial, which ends once they
 * stop finding verdicts. Under a short time limit they go first instead. Where only verdicts are asked for,
 * the deciders start at once, and a count follows for what they leave open. A model that may be quick to count has both from the start.
 */
final class DecidingDriver implements Job {
    /** Most counts are over by then. */
    private static final long COUNTS_HEAD_START_MILLIS = 5_000;

    /** A trial waits for this part of the {@link #PATIENCE} more. It costs twice as much as the count of a line with 40 modes, which is over by then. */
    private static final int PATIENCE_PER_WAIT_FOR_TRIAL = 4;

    /** Beside a count that has lasted for so many times the {@link #PATIENCE}, even deciders that find nothing add little. */
    private static final int PATIENCES_OF_LONG_COUNT = 5;

    /** A count has this part of a time limit before the deciders compete with it. */
    private static final int TIME_LIMIT_PER_HEAD_START = 4;

    /** Within such a time limit, the deciders of a large line could not make up for a count's head start. */
    private static final long SHORT_LIMIT_MILLIS = 30_000;

    /**
     * How long the deciders work before a count joins them on spare cores, and how long a faulty model's other verdicts are waited for,
     * once no count is.
     */
    static final Duration PATIENCE = Duration.ofSeconds(60);

    /** A faulty model that has lately had that time gets only this long, in which a stored count can still answer. */
    private static final long SECOND_PATIENCE_MILLIS = 2_000;

    /** Deciders that have not been heard of by then are most likely waiting behind those of other jobs. */
    private static final long QUEUED_MILLIS = 2_000;

    /** A result that is ready waits no longer for the store. */
    private static final long STORE_PATIENCE_MILLIS = 5_000;

    /** Past the time limit, the replays of a result's traces have this long. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private final JobLabel label;
    private final ParsedModel parsed;
    private final CheckOptions options;
    private final TaskRunner runner;
    private final Executor executor;
    private final Executor steps;
    private final JobDeciders deciders;

    /** What the job's earlier drivers have shown. Its result must have that, however little time is left. */
    private final List<Decisions> shownEarlier;

    private final Duration patience;
    private final Stopwatch age = Stopwatch.createStarted();
    private final CompletableFuture<Result> result = new CompletableFuture<>();

    /** Null until it has started. */
    private volatile @Nullable JobDriver count;

    private volatile boolean ranOutOfHeap;

    /** Is true until the store has denied it. */
    private volatile boolean storeHasContradictions = true;

    // Only steps use the rest.
    private final Supplier<Board> board;

    /** What the count has ended with, if that does not end the job. */
    private @Nullable Result counted;

    /** What a focused count has established, once a whole count has taken its place. */
    private @Nullable PartialCount focused;

    private boolean soughtStoredProofs;
    private boolean outOfTime;

    /** Whether deciders that had ended their trial are at what the count has left undecided. */
    private boolean resumedAfterTrial;

    private boolean hasFocused;
    private boolean runningOutOfPatience;

    DecidingDriver(
            JobLabel label,
            ParsedModel parsed,
            CheckOptions options,
            TaskRunner runner,
            Executor executor,
            VerdictLog log,
            Duration patience) {
        this.label = label;
        this.parsed = parsed;
        this.options = options;
        this.runner = runner;
        this.patience = patience;
        this.executor = executor;
        steps = MoreExecutors.newSequentialExecutor(executor);
        board = Suppliers.memoize(() -> new Board(new ModelQuestions(parsed)));
        deciders = new JobDeciders(parsed, options, runner, board, this::step, log);
        shownEarlier = log.shownEarlier();
    }

    void start() {
        var _ = result.thenRun(deciders::withdraw);
        if (!mayDecide()) {
            startCount(false);
            return;
        }
        if (options.reuse()) {
            var _ = runner.knowsOfContradictions().thenAccept(any -> storeHasContradictions = any);
        }
        if (isResumed()) {
            step(() -> deciders.recall(shownEarlier));
        }
        deciders.whenFirstHeardOf(() -> after(patience.toMillis(), this::countBesideSlowDeciders));
        long limitMillis =
                options.timeLimitMillis() > 0 ? label.millisLeftOf(options.timeLimitMillis()) : Long.MAX_VALUE;
        if (options.verdictsOnly()) {
            step(() -> {
                deciders.need();
                if (QuickCounts.areLikely(parsed.model())) {
                    startCount(false);
                } else {
                    after(QUEUED_MILLIS, deciders::walkIfQueued);
                }
            });
        } else if (limitMillis <= SHORT_LIMIT_MILLIS && !QuickCounts.areLikely(parsed.model())) {
            step(() -> {
                deciders.need();
                startCount(true);
            });
            after(limitMillis / 2, () -> startCount(false));
        } else {
            startCount(false);
            after(Math.min(COUNTS_HEAD_START_MILLIS, limitMillis / TIME_LIMIT_PER_HEAD_START), this::joinCount);
        }
        if (options.timeLimitMillis() > 0) {
            after(limitMillis / TIME_LIMIT_PER_HEAD_START, deciders::need);
            after(limitMillis, () -> outOfTime = true);
        }
    }

    private boolean isResumed() {
        return !shownEarlier.isEmpty();
    }

    private void joinCount() {
        if (options.failFast()) {
            // Whoever waits for the first finding gets it sooner from a walk than from a count that has lasted so long.
            deciders.need();
        } else if (options.method() == CheckOptions.Method.AUTO && QuickCounts.areUnlikely(parsed.model())) {
            deciders.start();
        } else {
            after(patience.toMillis() / PATIENCE_PER_WAIT_FOR_TRIAL, deciders::startTrial);
            after(PATIENCES_OF_LONG_COUNT * patience.toMillis(), deciders::start);
        }
    }

    private boolean mayDecide() {
        return runner.hasDeciders()
                && !options.keepGraph()
                && parsed.properties().stream().noneMatch(Property::isQuery);
    }

    @Override
    public CompletableFuture<Result> result() {
        return result;
    }

    @Override
    public void cancel() {
        finish(label.cancelled());
    }

    boolean ranOutOfHeap() {
        return ranOutOfHeap
                || Optional.ofNullable(count).map(JobDriver::ranOutOfHeap).orElse(false);
    }

    private void after(long millis, Runnable event) {
        JobTimer.start(runner, millis, result, () -> step(event));
    }

    private void step(Runnable event) {
        steps.execute(() -> {
            try {
                if (!result.isDone()) {
                    Interruption.run(result::isDone, () -> {
                        event.run();
                        proceed();
                    });
                }
            } catch (RuntimeException | Error failure) {
                ranOutOfHeap |= failure instanceof OutOfMemoryError;
                if (!result.isDone()) {
                    finish(label.unanswered(Status.FAILED, Failures.describe(failure)));
                }
            }
        });
    }

    private void startCount(boolean speculative) {
        JobDriver earlier = count;
        if (earlier != null) {
            if (!speculative) {
                earlier.confirm();
            }
            return;
        }
        JobLabel timed = label.havingSpent(label.spent().plus(age.elapsed()));
        CountFocus focus = options.verdictsOnly() && deciders.areHeardOf() && !hasFocused
                ? CountFocus.onWhatIsOpen(board.get()).orElse(null)
                : null;
        hasFocused |= focus != null;
        JobDriver started =
                JobDriver.start(timed, parsed, options, runner, executor, focus, speculative, this::isProved);
        count = started;
        var _ = result.thenRun(started::cancel);
        var _ = started.result().thenAccept(ended -> {
            if (!mayDecide()
                    || (!deciders.haveStarted()
                            && !isResumed()
                            && started.partial().isEmpty()
                            && !mayContradictTheStore(ended))) {
                finish(ended);
            } else {
                step(() -> takeCount(ended));
            }
        });
    }

    /** Whoever names a method gets all its answers. Any thread may call this. */
    private boolean isProved(Question question) {
        return options.method() == CheckOptions.Method.AUTO
                && deciders.areHeardOf()
                && board.get().ruling(question).orElse(null) instanceof Ruling.Passed;
    }

    /** Only a finding can show that an earlier pass was false, so the count of a clean model is spared the look-up, unless a run may have refuted it. */
    private boolean mayContradictTheStore(Result ended) {
        return options.reuse()
                && ended instanceof Result.Complete
                && (!Findings.of(ended).isEmpty() || storeHasContradictions);
    }

    private void takeCount(Result ended) {
        counted = ended;
        if (ended instanceof Result.Complete) {
            requireNonNull(count).whole().rulings().postTo(board.get());
        }
        partial().ifPresent(part -> {
            Interruption.run(
                    part.metNoLimit() ? result::isDone : Interruption.after(GRACE), () -> part.postTo(board.get()));
            if (part.metNoLimit() && !outOfTime && decided().leavesQuestionsOpen()) {
                // A denied warning may be open, for one. A whole check finds the states stored.
                focused = part;
                deciders.show();
                counted = null;
                count = null;
                startCount(!deciders.haveEnded() || runningOutOfPatience);
            }
        });
    }

    private Optional<PartialCount> partial() {
        return counted == null ? Optional.empty() : requireNonNull(count).partial();
    }

    private Stream<PartialCount> allPartials() {
        return Stream.concat(Stream.ofNullable(focused), partial().stream());
    }

    /** Most such counts are hopeless. They must not hold up deciders, least of all those that wait for the machine's memory. */
    private void countBesideSlowDeciders() {
        if (!runner.hasWorkedFor(patience.dividedBy(2))) {
            after(patience.toMillis() / 2, this::countBesideSlowDeciders);
        } else if (!board.get().hasFinding() && !board.get().isDecided()) {
            startCount(true);
        }
    }

    private void proceed() {
        if (counted instanceof Result.Complete complete) {
            proceedFrom(complete);
        } else if (counted != null && partial().isEmpty()) {
            finish(counted);
        } else if (options.failFast() && hasFinding()) {
            finishJudged(decided().stoppedAtFirstFinding());
        } else if (counted != null || options.verdictsOnly()) {
            proceedWithoutCounts();
        } else if (deciders.haveEnded()) {
            startCount(false);
        }
    }

    private boolean hasFinding() {
        return (deciders.areHeardOf() || deciders.haveWalked() || isResumed() || counted != null || focused != null)
                && board.get().hasFinding();
    }

    private void proceedFrom(Result.Complete complete) {
        boolean leavesWork = !complete.undecided().isEmpty() && !deciders.haveEnded() && !outOfTime;
        if (leavesWork && deciders.haveEndedOnlyTheirTrial()) {
            // They get the time that they would have had beside the count.
            resumedAfterTrial = true;
            deciders.need();
            after(age.elapsed().toMillis(), () -> outOfTime = true);
        }
        if (leavesWork && !deciders.haveEnded() && (options.verdictsOnly() || resumedAfterTrial)) {
            return;
        }
        deciders.takeInterim();
        if (!deciders.areHeardOf() && !isResumed() && !soughtStoredProofs && mayContradictTheStore(complete)) {
            seekStoredProofs();
        } else {
            finishCounted(complete);
        }
    }

    private void seekStoredProofs() {
        soughtStoredProofs = true;
        var _ = runner.storedDecisions(parsed, options)
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), STORE_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .thenAccept(stored -> step(() -> stored.ifPresent(deciders::take)));
    }

    private void finishCounted(Result.Complete complete) {
        WholeCount whole = requireNonNull(count).whole();
        finishJudged(
                board.get().trustsCounts()
                        ? new CompleteResult(board.get(), new BuiltInProperties(parsed), whole)
                                .result(label, complete.work().after(label.elapsed()))
                        : new DecidedResult(label, board.get(), whole.evidence(), Map.of(), false, 0)
                                .result("a real run contradicts the count", null));
    }

    /** A proof or a count that this job has seen contradicted must not pass the same model in the next. */
    private void finishJudged(Result last) {
        if (board.get().contradiction().isPresent() && options.reuse()) {
            var _ = runner.noteContradiction(parsed, Decisions.of(board.get()).onlyRuns())
                    .completeOnTimeout(null, STORE_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .whenComplete((_, _) -> finish(last));
        } else {
            finish(last);
        }
    }

    private void proceedWithoutCounts() {
        if (outOfTime) {
            // A count that is under way ends by itself, with what it has found.
            if (count == null || counted != null) {
                finishDecided();
            }
            return;
        }
        deciders.need();
        // The time for the other verdicts does not run while a model that only the first walks have seen waits for its
        // turn.
        if (hasFinding()
                && !runningOutOfPatience
                && (deciders.areHeardOf() || deciders.haveEnded() || counted != null)) {
            runningOutOfPatience = true;
            after(patience.toMillis(), this::cutOff);
            recallCutOff();
        }
        boolean focusAnswered = partial().filter(PartialCount::metNoLimit).isPresent();
        if (focusAnswered
                || (deciders.haveEnded()
                        && (counted != null
                                || (deciders.areHeardOf() && !decided().leavesQuestionsOpen())))) {
            finishDecided();
        } else if (deciders.haveEnded()) {
            // A night's faulty revisions must not take the cores of those that have no verdict yet.
            startCount(runningOutOfPatience);
        }
    }

    private void recallCutOff() {
        if (options.reuse() && options.verdictsOnly()) {
            var _ = runner.earlierCutOff(parsed)
                    .thenAccept(earlier -> earlier.ifPresent(known -> step(() -> {
                        deciders.post(known);
                        after(SECOND_PATIENCE_MILLIS, this::finishDecided);
                    })));
        }
    }

    private void cutOff() {
        if (options.reuse() && options.verdictsOnly() && deciders.areHeardOf()) {
            deciders.takeInterim();
            var _ = runner.rememberCutOff(parsed, Decisions.of(board.get()))
                    .completeOnTimeout(null, STORE_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .whenComplete((_, _) -> step(this::finishDecided));
        } else {
            finishDecided();
        }
    }

    private void finishDecided() {
        deciders.takeInterim();
        if (counted instanceof Result.Complete complete) {
            finishCounted(complete);
        } else if (counted instanceof Result.Unanswered full
                && Failures.isFullHeap(full.error())
                && !board.get().isDecided()) {
            // The job may be tried again with more room.
            finish(full);
        } else {
            String limit = counted instanceof Result.Unanswered failed
                            && partial().filter(PartialCount::metNoLimit).isEmpty()
                    ? failed.error()
                    : null;
            BooleanSupplier late = outOfTime ? Interruption.after(GRACE) : () -> false;
            finishJudged(Interruption.call(
                    late,
                    () -> decided()
                            .result(
                                    whyOpen(limit)
                                            + deciders.failure()
                                                    .map(cause -> "; the proofs have failed: " + cause)
                                                    .orElse(""),
                                    options.verdictsOnly() || limit == null ? null : withAdvice(limit))));
        }
    }

    private String withAdvice(String limit) {
        return ExactLoop.adviceFor(board.get().questions().parsed().model())
                .map(advice -> limit + "; " + advice)
                .orElse(limit);
    }

    private String whyOpen(@Nullable String limit) {
        if (limit != null) {
            return limit;
        }
        return outOfTime
                ? options.timeLimitError()
                : "the model has a finding, so its other verdicts had only %d s".formatted(patience.toSeconds());
    }

    private DecidedResult decided() {
        Map<Goal, Counterexample> found = new HashMap<>();
        Map<Integer, Share> shares = new HashMap<>();
        allPartials().forEach(part -> {
            part.found().forEach(found::putIfAbsent);
            shares.putAll(part.shares());
        });
        return new DecidedResult(
                label,
                board.get(),
                CountEvidence.ofGoals(found),
                shares,
                deciders.answeredFromStore(),
                deciders.savedMillis());
    }

    private void finish(Result last) {
        var _ = Interruption.shielded(() -> result.complete(last));
    }
}
