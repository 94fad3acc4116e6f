package org.reachline.check.job;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.concurrent.Interruption;

/** Runs the tasks by which a job decides what its count has left open. Only the job's steps change it. */
final class FollowUps {
    /** Limits the tasks and the replies that one job has others hold for it. */
    private static final int MOST_UNDER_WAY = 64;

    private final TaskRunner runner;
    private final CheckOptions options;
    private final Executor steps;
    private final Supplier<List<Question>> rounds;
    private final Queue<Question> waiting = new ArrayDeque<>();
    private final Map<TaskRun, Question> underWay = new ConcurrentHashMap<>();
    private boolean lastRoundOver;
    private volatile Work work = Work.NONE;

    /**
     * A task, and who hears of its answer or of why there is none. One of the two is called, once; or both
     * in turn, if the answer leaves claims undecided.
     *
     * @param titles the property that each claim serves, or none at all
     * @param mostStates turns the job's limit on states into the task's
     */
    record Question(
            Supplier<ModelPart> cut,
            Consumer<PartAnswer> answered,
            Consumer<String> unanswered,
            List<String> titles,
            LongUnaryOperator mostStates) {
        Question(
                Supplier<ModelPart> cut,
                Consumer<PartAnswer> answered,
                Consumer<String> unanswered,
                List<String> titles) {
            this(cut, answered, unanswered, titles, LongUnaryOperator.identity());
        }

        Question(Supplier<ModelPart> cut, Consumer<PartAnswer> answered, Consumer<String> unanswered) {
            this(cut, answered, unanswered, List.of());
        }

        Question {
            cut = Suppliers.memoize(cut::get);
        }

        /** It is cut when it is first needed, which can be interrupted. */
        ModelPart part() {
            return cut.get();
        }

        List<String> claimNames() {
            return titles.isEmpty() ? titles : part().canonical().inOrderOfClaims(titles);
        }
    }

    /**
     * @param rounds is asked for more whenever all questions have ended, until it has none
     * @param steps runs an event as a step of the job
     */
    FollowUps(Supplier<List<Question>> rounds, TaskRunner runner, CheckOptions options, Executor steps) {
        this.runner = runner;
        this.options = options;
        this.steps = steps;
        this.rounds = rounds;
    }

    /** Starts the tasks that have room, and returns whether all have ended. */
    boolean advance() {
        refill();
        while (!waiting.isEmpty() && underWay.size() < MOST_UNDER_WAY) {
            Question question = waiting.element();
            TaskRun run = runner.start(
                    question.part().canonical().bytes(),
                    options.withMaxStates(question.mostStates().applyAsLong(options.maxStates())),
                    TaskRunner.FURTHER_QUESTION,
                    question.claimNames());
            underWay.put(run, waiting.remove());
            run.confirm();
            var _ = run.answer()
                    .whenComplete((answer, failure) -> steps.execute(() -> end(
                            run,
                            failure == null ? Optional.of(answer) : run.answerDespite(failure),
                            () -> Failures.describe(failure))));
        }
        return underWay.isEmpty();
    }

    private void refill() {
        if (waiting.isEmpty() && underWay.isEmpty() && !lastRoundOver) {
            waiting.addAll(Interruption.shielded(rounds));
            lastRoundOver = waiting.isEmpty();
        }
    }

    /** Whether some are under way, and all those lack nothing but paths. */
    boolean awaitOnlyPaths() {
        return !underWay.isEmpty()
                && underWay.keySet().stream().allMatch(run -> run.allButPaths().isPresent());
    }

    Work work() {
        return work;
    }

    /** Takes the answers so far of the tasks that have their counts, and ends those. */
    void takeInterims(String cause) {
        for (TaskRun run : List.copyOf(underWay.keySet())) {
            run.interim().ifPresent(answer -> {
                end(run, Optional.of(answer), () -> cause);
                run.cancel();
            });
        }
    }

    /** Ends all that remain, and those that would follow. */
    void abandon(String cause) {
        waiting.addAll(underWay.values());
        cancel();
        for (refill(); !waiting.isEmpty(); refill()) {
            waiting.remove().unanswered().accept(cause);
        }
    }

    /** Ends the tasks under way, and tells nobody. */
    void cancel() {
        List<TaskRun> runs = List.copyOf(underWay.keySet());
        underWay.clear();
        runs.forEach(TaskRun::cancel);
    }

    /** The cause is asked for only if the answer leaves something open. */
    private void end(TaskRun run, Optional<Answer> answer, Supplier<String> cause) {
        Question question = underWay.get(run);
        if (question == null) {
            return;
        }
        ModelPart part = question.part();
        answer.ifPresent(best -> {
            question.answered().accept(part.lift(best, new TraceBudget(Witness.MAX_MOVES)::admitFromAnswer));
            work = work.plus(best.outcome().work());
        });
        if (answer.filter(best -> best.outcome().undecidedClaims() == 0).isEmpty()) {
            question.unanswered().accept(part.canonical().restoreNames(cause.get()));
        }
        underWay.remove(run);
    }
}
