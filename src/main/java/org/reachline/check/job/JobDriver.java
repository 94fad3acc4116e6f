package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Counterexample;
import org.reachline.check.CoveringTask;
import org.reachline.check.Failures;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.encoding.PackedGraphs;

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

    /** Only steps change these two. */
    private final PartRuns underWay = new PartRuns();

    private TaskPlan agenda;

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

    /** The errors of the tasks that have failed for another cause than a limit. */
    private final Set<String> errorsBeyondLimits = new HashSet<>();

    /** Is null unless the job has failed at a limit, or has answered its focus. */
    private volatile @Nullable PartialCount partial;

    private volatile Work work = Work.NONE;
    private volatile boolean ranOutOfHeap;

    /** A step that ends the job is on its way, so no other need be finished. */
    private volatile boolean endQueued;

    /** Whether its count is to have only the cores and memory that no other job needs. */
    private boolean speculative;

    private volatile boolean cancelled;
    /** Tells whether the time limit and its grace have passed. */
    private volatile BooleanSupplier overdue = () -> false;

    /** Tells whether the time limit has passed, and so has the one allowance for all that follows it. */
    private volatile BooleanSupplier outOfTime = () -> false;

    /** It has ended its tasks, and waits only for the paths to what they had met. */
    private boolean givingUp;

    /** It has taken a task's answer so far as it gave up, and may therefore know all counts. */
    private boolean tookInterim;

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
        if (focus == null) {
            agenda = new TaskPlan(properties, Lists.transform(parsed.properties(), Property::claim), traces);
        } else {
            agenda = new TaskPlan(properties, focus.claims(), traces);
            agenda.narrowTo(focus.configurations());
        }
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
            boolean speculative) {
        JobDriver driver =
                new JobDriver(label, parsed, options, runner, executor, new TraceBudget(Witness.MAX_MOVES), focus);
        driver.speculative = speculative;
        return driver.begin();
    }

    /** Makes a speculative count one that its job needs. */
    void confirm() {
        step(() -> {
            speculative = false;
            underWay.confirmNeeded();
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
                                && (followUps == null ? underWay.awaitOnlyPaths() : followUps.awaitOnlyPaths())) {
                            startEarly(hasty);
                        }
                        lookPastTracesLater(hasty);
                    }
                }));
    }

    private void startEarly(VerdictsFirst hasty) {
        JobDriver second = new JobDriver(
                label, parsed, options, hasty, steps, agenda.traces().another(), null);
        second.agenda = agenda.copy(second.properties);
        second.work = work;
        underWay.all()
                .forEach(task -> task.run().allButPaths().ifPresent(soFar -> second.takeAnswer(task.part(), soFar)));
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
        if (followUps == null && !givingUp && agenda.plan().stream().noneMatch(TaskPlan.Item::needed)) {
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
        List<TaskPlan.Item> items = agenda.plan();
        boolean stuck = items.stream().noneMatch(TaskPlan.Item::needed);
        List<Witness> findings = failFast ? properties.findingsAmong(agenda.findings()) : List.of();
        Optional<String> error = agenda.error(stuck);
        Optional<List<PartAnswer>> cover = stuck ? agenda.cover() : Optional.empty();
        if (!findings.isEmpty()) {
            underWay.dropAll();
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
            underWay.pursue(
                    items, speculative, entries -> launch(agenda.cutter().cut(entries)));
        }
    }

    private boolean hasSoughtRoutesToFindings() {
        return hasSoughtRoutesTo(agenda.findings().stream()
                .filter(found -> !properties.mayBeNoFinding(found.goal()))
                .toList());
    }

    /** Asks again for the paths to exits that were crowded out on the way to some findings. Returns whether that is over. */
    private boolean hasSoughtRoutesTo(List<Witness> findings) {
        if (lastRoutes == null) {
            CrowdedPaths crowded = new CrowdedPaths(agenda, agenda.completeAnswers());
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

        agenda.explainUndecidedClaims(error);
        List<CompletableFuture<?>> traced = new ArrayList<>();
        for (PartRuns.PartRun task : underWay.all()) {
            Optional<Answer> interim = task.run().interim().filter(agenda::canTake);
            List<Sighting> sightings = withoutPaths(task.run().sightings(), interim);
            underWay.drop(task.part().entries());
            if (!sightings.isEmpty()) {
                traced.add(runner.trace(task.part().canonical().bytes(), sightings, allowance)
                        .whenComplete((found, failure) ->
                                step(() -> takeLast(task.part(), interim, failure == null ? found : List.of()))));
            } else if (interim.isPresent()) {
                takeLast(task.part(), interim, List.of());
            }
        }
        var _ = CompletableFuture.allOf(traced.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> step(() -> finishGivenUp(
                        givenUp(failure == null ? error : error + "; while tracing: " + Failures.describe(failure)),
                        error)));
    }

    private void finishGivenUp(Result own, String error) {
        JobDriver second = early;
        if (second == null || !error.equals(options.timeLimitError())) {
            finish(own);
        } else {
            var _ = second.result.thenAccept(
                    other -> step(() -> finish(VerdictsFirst.fuller(own, other, label.elapsed()))));
        }
    }

    private static List<Sighting> withoutPaths(List<Sighting> sightings, Optional<Answer> interim) {
        Set<Goal> traced = interim.stream()
                .flatMap(answer -> answer.outcome().witnesses().stream())
                .filter(witness -> !witness.traceLeftOut())
                .map(Witness::goal)
                .collect(Collectors.toSet());
        return sightings.stream()
                .filter(sighting -> !traced.contains(sighting.goal()))
                .toList();
    }

    private void takeLast(ModelPart part, Optional<Answer> interim, List<Witness> found) {
        if (interim.isPresent()) {
            Answer answer = interim.orElseThrow();
            tookInterim = true;
            takeAnswer(part, answer.withOutcome(answer.outcome().withWitnesses(found)));
        } else {
            agenda.found(part, found);
        }
    }

    /** Returns the first finding that has its path, if any has. */
    private static Witness stopAmong(List<Witness> findings) {
        return Collections.min(findings, Comparator.comparing(Witness::traceLeftOut));
    }

    private Result stopped(List<Witness> findings) {
        Witness finding = stopAmong(findings);
        Counterexample found = requireNonNull(Iterables.getOnlyElement(
                agenda.counterexamples(List.of(finding)).values()));
        return new Result.Stopped(label.model(), label.job(), found, label.timed(work));
    }

    private Result givenUp(String error) {
        List<Witness> findings = inGrace(this::lastFindings);
        if (failFast && !findings.isEmpty()) {
            return inTimeLeft(() -> stopped(findings));
        }
        if (tookInterim
                && inGrace(() -> Interruption.unlessInterrupted(this::concludesFromCover))
                        .orElse(false)) {
            Optional.ofNullable(conclusion).ifPresent(whole -> whole.addPaths(findings));
            requireNonNull(followUps).abandon(error);
            return inTimeLeft(this::complete);
        }
        Map<Goal, Counterexample> found = inTimeLeft(() -> agenda.counterexamples(findings));
        partial = errorsBeyondLimits.stream().anyMatch(error::startsWith)
                ? null
                : PartialCount.atLimit(agenda, properties, found);
        return new Result.Unanswered(label.model(), label.job(), Status.FAILED, error, List.copyOf(found.values()));
    }

    private boolean concludesFromCover() {
        agenda.confirmEntries();
        Optional<List<PartAnswer>> cover = agenda.cover();
        cover.ifPresent(this::conclude);
        return cover.isPresent();
    }

    /** An interruption costs only the findings that it would take a search to make or to judge. */
    private List<Witness> lastFindings() {
        Interruption.untilInterrupted(agenda::confirmEntries);
        List<Witness> met = new ArrayList<>(agenda.findings());
        met.addAll(agenda.searchUnanswered());
        List<Witness> findings = new ArrayList<>();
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
        underWay.dropAll();
        if (focus != null) {
            focusedConclusion = new FocusedConclusion(parsed, properties, focus, agenda, answers);
            followUps = ask(focusedConclusion::nextQuestions);
            return;
        }
        conclusion = new Conclusion(parsed, properties, agenda, answers);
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
        return requireNonNull(conclusion)
                .result(label, work.plus(requireNonNull(followUps).work()));
    }

    private void takeAnswer(ModelPart part, Answer answer) {
        work = work.plus(answer.outcome().work());
        agenda.answered(part, answer);
    }

    /**
     * Keeps what a task had when it failed. If it failed over a question without which its states may be counted, and
     * their paths found, it is asked again without that.
     */
    private void takeFailure(ModelPart part, Optional<Answer> soFar, Throwable failure) {
        if (soFar.filter(answer -> answer.outcome().undecidedClaims() == 0).isPresent()) {
            takeAnswer(part, soFar.orElseThrow());
            return;
        }
        if (Failures.hasReason(failure, NoVerdictException.Reason.TOO_MANY_PATHS)
                && agenda.cutter().dropStandstills(part)) {
            return;
        }
        String cause = describe(part, failure);
        if (!Failures.isLimit(failure)) {
            errorsBeyondLimits.add(cause);
        }
        agenda.explainUndecidedClaims(cause);
        if (soFar.isPresent()) {
            takeAnswer(part, soFar.orElseThrow());
        } else if (!(mayFitWithoutClaims(part, failure) && dropClaims(part))) {
            agenda.failed(part, cause, Failures.witnesses(failure));
        }
    }

    private boolean dropClaims(ModelPart part) {
        Optional<TaskPlan> plain = agenda.withoutClaims();
        agenda = plain.orElse(agenda);
        return plain.isPresent() || agenda.cutter().dropOwnClaims(part);
    }

    /** Without claims, the states of an untimed task are packed, and take several times less of the disk too. */
    private static boolean mayFitWithoutClaims(ModelPart part, Throwable failure) {
        return Failures.isOutOfMemory(failure)
                || (Failures.hasReason(failure, NoVerdictException.Reason.OVER_BUDGET)
                        && PackedGraphs.canPack(
                                CanonicalTask.decode(part.canonical().bytes())));
    }

    private TaskRun launch(ModelPart part) {
        List<Integer> judged = agenda.cutter().propertiesOf(part);
        List<String> claimNames = judged.isEmpty()
                ? List.of()
                : part.canonical()
                        .inOrderOfClaims(Lists.transform(
                                judged, index -> parsed.properties().get(index).title()));
        TaskRun run = runner.start(
                part.canonical().bytes(),
                failFast ? options.passingOver(part.goals(properties::mayBeNoFinding)) : options,
                subjectOf(part),
                claimNames);
        underWay.add(part, run);
        var _ = run.answer()
                .whenComplete((answer, failure) -> step(() -> {
                    if (!underWay.end(part, run)) {
                        return;
                    }
                    if (failure == null) {
                        takeAnswer(part, answer);
                    } else {
                        takeFailure(part, run.answerDespite(failure).filter(agenda::canTake), failure);
                    }
                }));
        var _ = run.missedStore()
                .thenRun(() -> step(() -> {
                    if (!run.answer().isDone()) {
                        agenda.awaits(part);
                    }
                }));
        return run;
    }

    private String describe(ModelPart part, Throwable failure) {
        return subjectOf(part) + ": " + part.canonical().restoreNames(Failures.describe(failure));
    }

    private String subjectOf(ModelPart part) {
        List<String> names = part.configurations().stream()
                .map(index -> parsed.model().configurations().get(index).name())
                .toList();
        return (names.size() == 1 ? "configuration " : "configurations ") + String.join(", ", names);
    }

    private void finish(Result last) {
        if (followUps != null) {
            followUps.cancel();
        }
        Optional.ofNullable(early).ifPresent(JobDriver::cancel);
        if (lastRoutes != null) {
            lastRoutes.cancel();
        }
        underWay.dropAll();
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
