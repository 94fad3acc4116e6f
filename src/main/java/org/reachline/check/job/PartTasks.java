package org.reachline.check.job;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.encoding.PackedGraphs;

/** Starts the tasks that a {@link TaskPlan} calls for, and enters their answers and failures in it. Only its job's steps change it. */
final class PartTasks {
    private final ParsedModel parsed;
    private final BuiltInProperties properties;
    private final CheckOptions options;
    private final TaskRunner runner;
    private final Executor steps;
    private final PartRuns underWay = new PartRuns();

    /** The errors of the tasks that have failed for another cause than a limit. */
    private final Set<String> errorsBeyondLimits = new HashSet<>();

    /** It is replaced if the model has to be counted without its claims. */
    private TaskPlan agenda;

    private volatile Work work = Work.NONE;
    private boolean tookInterim;

    /** @param steps runs an event as a step of the job */
    PartTasks(
            ParsedModel parsed,
            BuiltInProperties properties,
            TaskPlan agenda,
            CheckOptions options,
            TaskRunner runner,
            Executor steps) {
        this.parsed = parsed;
        this.properties = properties;
        this.agenda = agenda;
        this.options = options;
        this.runner = runner;
        this.steps = steps;
    }

    TaskPlan agenda() {
        return agenda;
    }

    PartRuns underWay() {
        return underWay;
    }

    Work work() {
        return work;
    }

    /** Whether it has taken a task's answer so far as it gave up, and may therefore know all counts. */
    boolean tookInterim() {
        return tookInterim;
    }

    /** Whether a job's error is that of a task which has failed for another cause than a limit. */
    boolean isBeyondLimits(String error) {
        return errorsBeyondLimits.stream().anyMatch(error::startsWith);
    }

    /** Takes all that another driver of the same job knows, and the answers of its tasks that lack nothing but paths. */
    void continueFrom(PartTasks other) {
        agenda = other.agenda.copy(properties);
        work = other.work;
        other.underWay
                .all()
                .forEach(task -> task.run().allButPaths().ifPresent(soFar -> takeAnswer(task.part(), soFar)));
    }

    /** See {@link PartRuns#pursue}. */
    void pursue(List<TaskPlan.Item> items, boolean speculative) {
        underWay.pursue(items, speculative, entries -> launch(agenda.cutter().cut(entries)));
    }

    /** Ends all tasks and keeps what they have. Completes once the paths to what they had met are found or out of time. */
    CompletableFuture<Void> giveUp(Duration allowance) {
        List<CompletableFuture<?>> traced = new ArrayList<>();
        for (PartRuns.PartRun task : underWay.all()) {
            Optional<Answer> interim = task.run().interim().filter(agenda::canTake);
            List<Sighting> sightings = withoutPaths(task.run().sightings(), interim);
            underWay.drop(task.part().entries());
            if (!sightings.isEmpty()) {
                traced.add(runner.trace(task.part().canonical().bytes(), sightings, allowance)
                        .whenComplete((found, failure) -> steps.execute(
                                () -> takeLast(task.part(), interim, failure == null ? found : List.of()))));
            } else if (interim.isPresent()) {
                takeLast(task.part(), interim, List.of());
            }
        }
        return CompletableFuture.allOf(traced.toArray(CompletableFuture<?>[]::new));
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
                options.failFast() ? options.passingOver(part.goals(properties::mayBeNoFinding)) : options,
                subjectOf(part),
                claimNames);
        underWay.add(part, run);
        var _ = run.answer()
                .whenComplete((answer, failure) -> steps.execute(() -> {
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
                .thenRun(() -> steps.execute(() -> {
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
}
