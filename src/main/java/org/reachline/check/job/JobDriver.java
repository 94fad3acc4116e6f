package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.CoveringTask;
import org.reachline.check.Failures;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.TaskRunner;
import org.reachline.decide.Question;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;

/**
 * Takes one model to its result. It keeps the tasks on its {@link TaskPlan} under way, side by side, and cancels those
 * that drop off it. Its steps run one at a time on an executor, and it holds no thread while it waits.
 */
final class JobDriver implements Job {
    /** A job that gives up seeks and replays paths for this long, or for a part of the time limit that it has reached. */
    private static final long LEAST_TRACING_MILLIS = 2_000;

    private static final int TIME_LIMIT_PER_TRACING = 10;
    /** Past the time limit, work that may still give verdicts has this long: the step at hand, and the conclusion. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    /** The tracing leaves this much of its time to the last replays. They have it however late a busy node begins them. */
    private static final Duration LEAST_FOR_REPLAYS = Duration.ofMillis(700);

    /** So often within its time limit a job looks whether a search for traces holds up its further questions. */
    private static final int LOOKS_PER_TIME_LIMIT = 20;

    private final JobLabel label;
    private final ParsedModel parsed;
    private final CheckOptions options;
    private final boolean failFast;
    private final TaskRunner runner;
    private final Executor steps;
    private final AtomicInteger queuedSteps = new AtomicInteger();
    private final BuiltInProperties properties;

    /** Is null if it is to check the whole model. */
    private final @Nullable CountFocus focus;

    private final CompletableFuture<Result> result = new CompletableFuture<>();

    private final PartTasks tasks;

    /** These are null until all states are counted. Only one of the two conclusions is made. */
    private @Nullable Conclusion conclusion;

    private @Nullable FocusedConclusion focusedConclusion;
    private volatile @Nullable FollowUps followUps;

    /** The second driver, of {@link VerdictsFirst}. Its steps take turns with these. */
    private volatile @Nullable JobDriver early;

    /** Is null unless the job is about to stop or to fail. */
    private @Nullable FollowUps lastRoutes;

    /** The result waits for it, so that whoever has the result finds the graph. */
    private CompletableFuture<Boolean> graphKept = CompletableFuture.completedFuture(true);

    /** It has its result, which waits only for {@link #graphKept}. */
    private boolean finished;

    /** Is null unless the job has failed at a limit, or has answered its focus. */
    private volatile @Nullable PartialCount partial;

    /** Is null unless all states are counted. */
    private volatile @Nullable WholeCount whole;

    private volatile boolean ranOutOfHeap;

    /** A step that ends the job is on its way, so no other need be finished. */
    private volatile boolean endQueued;

    /** Tells what the deciders have proved by now. */
    private Predicate<Question> proved = _ -> false;

    /** Whether its count is to have only the cores and memory that no other job needs. */
    private boolean speculative;

    private volatile boolean cancelled;
    /** Tells whether the time limit and its grace have passed. */
    private volatile BooleanSupplier overdue = () -> false;

    /** Tells whether the time limit has passed, and so has the one allowance for all that follows it. */
    private volatile BooleanSupplier outOfTime = () -> false;

    /** It has ended its tasks, and waits only for the paths to what they had met. */
    private boolean givingUp;

    private JobDriver(
            JobLabel label,
            ParsedModel parsed,
            CheckOptions options,
            TaskRunner runner,
            Executor executor,
            TraceBudget traces,
            @Nullable CountFocus focus) {
        this.focus = focus;
        this.label = label;
        this.parsed = parsed;
        this.runner = runner;
        steps = MoreExecutors.newSequentialExecutor(executor);
        properties = new BuiltInProperties(parsed);
        failFast = options.failFast();
        this.options = options;
        TaskPlan plan = new TaskPlan(
                properties,
                focus == null ? Lists.transform(parsed.properties(), Property::claim) : focus.claims(),
                traces);
        if (focus != null) {
            plan.narrowTo(focus.configurations());
        }
        tasks = new PartTasks(parsed, properties, plan, options, runner, this::step);
    }

    static JobDriver start(
            JobLabel label, ParsedModel parsed, CheckOptions options, TaskRunner runner, Executor executor) {
        return start(label, parsed, options, runner, executor, new TraceBudget(Witness.MAX_MOVES));
    }

    static JobDriver start(
            JobLabel label,
            ParsedModel parsed,
            CheckOptions options,
            TaskRunner runner,
            Executor executor,
            TraceBudget traces) {
        return new JobDriver(label, parsed, options, runner, executor, traces, null).begin();
    }

    /**
     * Starts a count beside the deciders. With a focus it always ends as failed, and leaves its verdicts in {@link #partial}.
     *
     * @param speculative whether its job can do without it
     */
    static JobDriver start(
            JobLabel label,
            ParsedModel parsed,
            CheckOptions options,
            TaskRunner runner,
            Executor executor,
            @Nullable CountFocus focus,
            boolean speculative,
            Predicate<Question> proved) {
        JobDriver driver =
                new JobDriver(label, parsed, options, runner, executor, new TraceBudget(Witness.MAX_MOVES), focus);
        driver.speculative = speculative;
        driver.proved = proved;
        return driver.begin();
    }

    /** Makes a speculative count one that its job needs. */
    void confirm() {
        step(() -> {
            speculative = false;
            tasks.underWay().confirmNeeded();
        });
    }

    private JobDriver begin() {
        step(() -> {});
        if (options.timeLimitMillis() > 0) {
            JobTimer.start(runner, label.millisLeftOf(options.timeLimitMillis()), result, this::reachTimeLimit);
            if (focus == null) {
                lookPastTracesLater(new VerdictsFirst(runner));
            }
        }
        return this;
    }

    @Override
    public CompletableFuture<Result> result() {
        return result;
    }

    @Override
    public void cancel() {
        cancelled = true;
        endBy(() -> finish(label.cancelled()));
    }

    boolean ranOutOfHeap() {
        return ranOutOfHeap;
    }

    /** Returns what it has established, if it has failed only for want of time, memory or disk, or at a limit on its work, or has had a focus. */
    Optional<PartialCount> partial() {
        return Optional.ofNullable(partial)
                .filter(_ -> result.getNow(null) instanceof Result.Unanswered ended && ended.status() == Status.FAILED);
    }

    /** Returns what its result rests on, which is {@link Result.Complete}. */
    WholeCount whole() {
        return requireNonNull(whole);
    }

    private void reachTimeLimit() {
        Duration forPaths = timeForPaths(options.timeLimitMillis());
        overdue = Interruption.after(GRACE);
        outOfTime = Interruption.after(forPaths);
        endBy(() -> {
            Interruption.untilInterrupted(this::concludeIfCounted);
            if (!result.isDone()) {
                giveUp(options.timeLimitError(), forPaths.minus(LEAST_FOR_REPLAYS));
            }
        });
        Optional.ofNullable(early).ifPresent(JobDriver::reachTimeLimit);
    }

    private void lookPastTracesLater(VerdictsFirst hasty) {
        JobTimer.start(
                runner,
                Math.ceilDiv(options.timeLimitMillis(), LOOKS_PER_TIME_LIMIT),
                result,
                () -> step(() -> {
                    if (!endQueued && !givingUp) {
                        hasty.endTracing();
                        if (early == null
                                && (followUps == null
                                        ? tasks.underWay().awaitOnlyPaths()
                                        : followUps.awaitOnlyPaths())) {
                            startEarly(hasty);
                        }
                        lookPastTracesLater(hasty);
                    }
                }));
    }

    private void startEarly(VerdictsFirst hasty) {
        JobDriver second = new JobDriver(
                label, parsed, options, hasty, steps, tasks.agenda().traces().another(), null);
        second.tasks.continueFrom(tasks);
        second.proved = proved;
        early = second;
        // The time limit may have come meanwhile, and missed it.
        if (endQueued) {
            second.cancel();
        } else {
            second.step(() -> {});
        }
    }

    private FollowUps ask(Supplier<List<FollowUps.Question>> rounds) {
        return new FollowUps(rounds, runner, options.forFollowUps(), this::step);
    }

    private static Duration timeForPaths(long limitMillis) {
        return Duration.ofMillis(Math.max(LEAST_TRACING_MILLIS, limitMillis / TIME_LIMIT_PER_TRACING));
    }

    /** The last answer may have been taken in without a plan, if it waited behind a long step. */
    private void concludeIfCounted() {
        if (followUps == null && !givingUp && tasks.agenda().plan().stream().noneMatch(TaskPlan.Item::needed)) {
            proceed();
        }
    }

    private void endBy(Runnable ending) {
        endQueued = true;
        step(ending);
    }

    /** Takes in an event. Only the last of those that queue up is followed by a new plan. */
    private void step(Runnable event) {
        queuedSteps.incrementAndGet();
        steps.execute(() -> {
            boolean last = queuedSteps.decrementAndGet() == 0;
            try {
                Interruption.run(() -> cancelled || (!givingUp && overdue.getAsBoolean()), () -> take(event, last));
            } catch (RuntimeException | Error failure) {
                if (failure instanceof CancellationException && (cancelled || (endQueued && !givingUp))) {
                    return;
                }
                ranOutOfHeap = failure instanceof OutOfMemoryError;
                finish(label.unanswered(Status.FAILED, Failures.describe(failure)));
            }
        });
    }

    private void take(Runnable event, boolean last) {
        if (!result.isDone() && !finished) {
            event.run();
        }
        if (last && !result.isDone() && !givingUp) {
            proceed();
        }
    }

    private void proceed() {
        if (followUps != null) {
            if (followUps.advance() && graphKept.isDone()) {
                finish(complete());
            }
            return;
        }
        List<TaskPlan.Item> items = tasks.agenda().plan();
        boolean stuck = items.stream().noneMatch(TaskPlan.Item::needed);
        List<Witness> findings =
                failFast ? properties.findingsAmong(tasks.agenda().findings()) : List.of();
        Optional<String> error = tasks.agenda().error(stuck);
        Optional<List<PartAnswer>> cover = stuck ? tasks.agenda().cover() : Optional.empty();
        if (!findings.isEmpty()) {
            tasks.underWay().dropAll();
            if (hasSoughtRoutesTo(List.of(stopAmong(findings)))) {
                finish(stopped(findings));
            }
        } else if (error.isPresent()) {
            if (hasSoughtRoutesToFindings()) {
                giveUp(error.orElseThrow(), timeForPaths(0));
            }
        } else if (cover.isPresent()) {
            if (focus == null || hasSoughtRoutesToFindings()) {
                conclude(cover.orElseThrow());
                proceed();
            }
        } else {
            tasks.pursue(items, speculative);
        }
    }

    private boolean hasSoughtRoutesToFindings() {
        return hasSoughtRoutesTo(tasks.agenda().findings().stream()
                .filter(found -> !properties.mayBeNoFinding(found.goal()))
                .toList());
    }

    /** Asks again for the paths to exits that were crowded out on the way to some findings. Returns whether that is over. */
    private boolean hasSoughtRoutesTo(List<Witness> findings) {
        if (lastRoutes == null) {
            CrowdedPaths crowded =
                    new CrowdedPaths(tasks.agenda(), tasks.agenda().completeAnswers());
            List<Integer> entries = Lists.transform(findings, Witness::entry);
            lastRoutes = ask(() -> crowded.questionsForRoutesTo(entries));
        }
        return lastRoutes.advance();
    }

    /** Ends the tasks under way, and then the job, once the paths to what they had met are found or out of time. */
    private void giveUp(String error, Duration allowance) {
        if (givingUp) {
            return;
        }
        givingUp = true;
        if (followUps != null) {
            followUps.takeInterims(error);
            followUps.abandon(error);
            finishGivenUp(inTimeLeft(this::complete), error);
            return;
        }

        tasks.agenda().explainUndecidedClaims(error);
        var _ = tasks.giveUp(allowance)
                .whenComplete((_, failure) -> step(() -> finishGivenUp(
                        givenUp(failure == null ? error : error + "; while tracing: " + Failures.describe(failure)),
                        error)));
    }

    private void finishGivenUp(Result own, String error) {
        JobDriver second = early;
        if (second == null || !error.equals(options.timeLimitError())) {
            finish(own);
        } else {
            var _ = second.result.thenAccept(other -> step(() -> {
                if (VerdictsFirst.decidesMore(other, own)) {
                    whole = second.whole;
                    finish(other.labelled(work -> work.after(label.elapsed()), other.against(), other.settings()));
                } else {
                    finish(own);
                }
            }));
        }
    }

    /** Returns the first finding that has its path, if any has. */
    private static Witness stopAmong(List<Witness> findings) {
        return Collections.min(findings, Comparator.comparing(Witness::traceLeftOut));
    }

    private Result stopped(List<Witness> findings) {
        Witness finding = stopAmong(findings);
        Counterexample found = requireNonNull(Iterables.getOnlyElement(
                tasks.agenda().counterexamples(List.of(finding)).values()));
        return new Result.Stopped(label.model(), label.job(), found, label.timed(tasks.work()));
    }

    private Result givenUp(String error) {
        List<Witness> findings = inGrace(this::lastFindings);
        if (failFast && !findings.isEmpty()) {
            return inTimeLeft(() -> stopped(findings));
        }
        if (tasks.tookInterim()
                && inGrace(() -> Interruption.unlessInterrupted(this::concludesFromCover))
                        .orElse(false)) {
            Optional.ofNullable(conclusion).ifPresent(whole -> whole.addPaths(findings));
            requireNonNull(followUps).abandon(error);
            return inTimeLeft(this::complete);
        }
        Map<Goal, Counterexample> found = inTimeLeft(() -> tasks.agenda().counterexamples(findings));
        partial =
                tasks.isBeyondLimits(error) ? null : PartialCount.atLimit(tasks.agenda(), properties, found, findings);
        return new Result.Unanswered(label.model(), label.job(), Status.FAILED, error, List.copyOf(found.values()));
    }

    private boolean concludesFromCover() {
        tasks.agenda().confirmEntries();
        Optional<List<PartAnswer>> cover = tasks.agenda().cover();
        cover.ifPresent(this::conclude);
        return cover.isPresent();
    }

    /** An interruption costs only the findings that it would take a search to make or to judge. */
    private List<Witness> lastFindings() {
        Interruption.untilInterrupted(tasks.agenda()::confirmEntries);
        List<Witness> met = new ArrayList<>(tasks.agenda().findings());
        met.addAll(tasks.agenda().searchUnanswered());
        List<Witness> findings = new ArrayList<>(tasks.agenda().timeLocks());
        met.forEach(witness ->
                Interruption.untilInterrupted(() -> findings.addAll(properties.findingsAmong(List.of(witness)))));
        return findings;
    }

    private <T> T inGrace(Supplier<T> work) {
        return until(overdue, GRACE, work);
    }

    private <T> T inTimeLeft(Supplier<T> replays) {
        return until(outOfTime, LEAST_FOR_REPLAYS, replays);
    }

    private static <T> T until(BooleanSupplier late, Duration least, Supplier<T> work) {
        BooleanSupplier over = Interruption.after(least);
        return Interruption.call(() -> late.getAsBoolean() && over.getAsBoolean(), work);
    }

    private void conclude(List<PartAnswer> answers) {
        tasks.underWay().dropAll();
        if (focus != null) {
            focusedConclusion = new FocusedConclusion(parsed, properties, focus, tasks.agenda(), answers);
            followUps = ask(focusedConclusion::nextQuestions);
            return;
        }
        conclusion = new Conclusion(parsed, properties, tasks.agenda(), answers, proved);
        followUps = ask(conclusion::nextQuestions);
        if (options.keepGraph()) {
            graphKept = runner.keepGraph(
                    parsed.model(),
                    answers.stream()
                            .map(PartAnswer::part)
                            .map(part -> new CoveringTask(part.canonical(), part.configurations()))
                            .toList());
            var _ = graphKept.thenRun(() -> step(() -> {}));
        }
    }

    private Result complete() {
        if (focusedConclusion != null) {
            partial = focusedConclusion.result();
            return label.unanswered(
                    Status.FAILED, focusedConclusion.limit().orElse("only a part of the model was counted"));
        }
        WholeCount count = requireNonNull(conclusion).count();
        whole = count;
        return CompleteResult.ofCountAlone(
                count,
                properties,
                label,
                label.timed(tasks.work().plus(requireNonNull(followUps).work())));
    }

    private void finish(Result last) {
        if (followUps != null) {
            followUps.cancel();
        }
        Optional.ofNullable(early).ifPresent(JobDriver::cancel);
        if (lastRoutes != null) {
            lastRoutes.cancel();
        }
        tasks.underWay().dropAll();
        finished = true;
        if (last instanceof Result.Complete complete && !cancelled) {
            var _ = graphKept
                    .completeOnTimeout(false, LEAST_TRACING_MILLIS, TimeUnit.MILLISECONDS)
                    .whenComplete((kept, failure) ->
                            result.complete(failure == null && kept ? complete : complete.withoutGraph()));
        } else {
            result.complete(cancelled ? label.cancelled() : last);
            graphKept.complete(false);
        }
    }
}
