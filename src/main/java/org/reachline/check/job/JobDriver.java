package org.reachline.check.job;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.MoreExecutors;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.reachline.check.Counterexample;
import org.reachline.check.Failures;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.language.ParsedModel;
import org.reachline.task.CheckOptions;
import org.reachline.task.Goal;
import org.reachline.task.Progress;
import org.reachline.task.Witness;
import org.reachline.task.Work;

/**
 * Takes one model to its result. It keeps the tasks on its {@link Agenda} under way, side by side, and cancels those
 * that drop off it. Its steps run one at a time on an executor, and it holds no thread while it waits.
 */
final class JobDriver implements Job {
    private final JobLabel label;
    private final ParsedModel parsed;
    private final CheckOptions options;
    private final TaskRunner runner;
    private final Executor steps;
    private final AtomicInteger queuedSteps = new AtomicInteger();
    private final BuiltInProperties properties;
    private final Agenda agenda;
    private final Set<TaskRun> confirmed = Sets.newIdentityHashSet();

    private final CompletableFuture<Result> result = new CompletableFuture<>();

    /** By their entries. Only steps change these two. */
    private final Map<Set<Integer>, TaskRun> underWay = new ConcurrentHashMap<>();

    private volatile Work work = Work.NONE;
    private volatile boolean ranOutOfHeap;

    private JobDriver(
            JobLabel label,
            ParsedModel parsed,
            CheckOptions options,
            TaskRunner runner,
            Executor executor,
            TraceBudget traces) {
        this.label = label;
        this.parsed = parsed;
        this.options = options.forTasks();
        this.runner = runner;
        steps = MoreExecutors.newSequentialExecutor(executor);
        properties = new BuiltInProperties(parsed);
        agenda = new Agenda(properties, traces);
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
        JobDriver driver = new JobDriver(label, parsed, options, runner, executor, traces);
        driver.step(() -> {});
        if (options.timeLimitMillis() > 0) {
            driver.limitTime(options.timeLimitMillis());
        }
        return driver;
    }

    @Override
    public CompletableFuture<Result> result() {
        return result;
    }

    @Override
    public Progress progress() {
        return underWay.values().stream()
                .map(TaskRun::progress)
                .reduce(Progress.ofStates(work.exploredStates(), 0), Progress::plus);
    }

    @Override
    public void cancel() {
        step(() -> finish(label.cancelled()));
    }

    boolean ranOutOfHeap() {
        return ranOutOfHeap;
    }

    private void limitTime(long millis) {
        String error = "the time limit of "
                + BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString() + " s has passed";
        var _ = result.thenApply(_ -> false)
                .completeOnTimeout(true, millis, TimeUnit.MILLISECONDS)
                .thenAccept(late -> {
                    if (late) {
                        step(() -> finish(failed(error)));
                    }
                });
    }

    /** Takes in an event. Only the last of those that queue up is followed by a new plan. */
    private void step(Runnable event) {
        queuedSteps.incrementAndGet();
        steps.execute(() -> {
            boolean last = queuedSteps.decrementAndGet() == 0;
            try {
                if (!result.isDone()) {
                    event.run();
                }
                if (last && !result.isDone()) {
                    List<Agenda.Item> items = agenda.plan();
                    boolean stuck = items.stream().noneMatch(Agenda.Item::needed);
                    conclude(stuck).ifPresentOrElse(this::finish, () -> pursue(items));
                }
            } catch (RuntimeException | Error failure) {
                ranOutOfHeap = failure instanceof OutOfMemoryError;
                finish(label.unanswered(Status.FAILED, Failures.describe(failure)));
            }
        });
    }

    private Optional<Result> conclude(boolean stuck) {
        List<Witness> findings = options.failFast() ? agenda.findings() : List.of();
        if (!findings.isEmpty()) {
            return Optional.of(stopped(findings.getFirst()));
        }
        return agenda.error(stuck)
                .map(this::failed)
                .or(() -> stuck ? agenda.cover().map(this::complete) : Optional.empty());
    }

    private Result stopped(Witness finding) {
        Counterexample found = requireNonNull(Iterables.getOnlyElement(
                agenda.counterexamples(List.of(finding)).values()));
        return new Result.Stopped(label.model(), label.job(), found, label.timed(work));
    }

    private Result failed(String error) {
        List<Witness> findings = new ArrayList<>(agenda.findings());
        findings.addAll(agenda.searchUnanswered());
        if (options.failFast() && !findings.isEmpty()) {
            return stopped(findings.getFirst());
        }
        List<Counterexample> found =
                List.copyOf(agenda.counterexamples(findings).values());
        return new Result.Unanswered(label.model(), label.job(), Status.FAILED, error, found);
    }

    private Result complete(List<PartAnswer> answers) {
        Map<Goal, Counterexample> found = agenda.counterexamples(
                answers.stream().flatMap(PartAnswer::findings).toList());
        return new Verdicts(parsed, answers, found).result(label, work, properties.judge(found));
    }

    private void pursue(List<Agenda.Item> items) {
        checkState(items.stream().anyMatch(Agenda.Item::needed), "the job can neither end nor go on");
        Set<Set<Integer>> unwanted = new HashSet<>(underWay.keySet());
        items.forEach(item -> unwanted.remove(item.entries()));
        unwanted.forEach(this::drop);
        for (Agenda.Item item : items) {
            TaskRun run = underWay.get(item.entries());
            if (run == null) {
                run = launch(agenda.cut(item.entries()));
            }
            if (item.needed() && confirmed.add(run)) {
                run.confirm();
            }
        }
    }

    private TaskRun launch(ModelPart part) {
        TaskRun run = runner.start(part.canonical().bytes(), options);
        underWay.put(part.entries(), run);
        var _ = run.answer()
                .whenComplete((answer, failure) -> step(() -> {
                    if (!underWay.remove(part.entries(), run)) {
                        return;
                    }
                    confirmed.remove(run);
                    if (failure == null) {
                        work = work.plus(answer.outcome().work());
                        agenda.answered(part, answer);
                    } else {
                        agenda.failed(part, describe(part, failure), Failures.witnesses(failure));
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
        List<String> names = part.configurations().stream()
                .map(index -> parsed.model().configurations().get(index).name())
                .toList();
        return (names.size() == 1 ? "configuration " : "configurations ") + String.join(", ", names) + ": "
                + part.canonical().restoreNames(Failures.describe(failure));
    }

    private void finish(Result last) {
        List.copyOf(underWay.keySet()).forEach(this::drop);
        result.complete(last);
    }

    private void drop(Set<Integer> entries) {
        TaskRun run = requireNonNull(underWay.remove(entries));
        confirmed.remove(run);
        run.cancel();
    }
}
