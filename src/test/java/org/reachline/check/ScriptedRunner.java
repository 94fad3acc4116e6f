package org.reachline.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.testing.PlainExplorer;

/** Answers tasks with the plain explorer or another engine, one at a time in a seeded order, on the test's thread. */
public final class ScriptedRunner implements TaskRunner {
    private static final int STATE_LIMIT = 20_000;

    private final List<Run> waiting = new ArrayList<>();
    private final List<Run> answered = new ArrayList<>();
    private final Random random;
    private final Function<Task, Outcome> engine;

    public record Run(Task task, CompletableFuture<Answer> answer, AtomicBoolean confirmed) implements TaskRun {
        @Override
        public Progress progress() {
            return Progress.NONE;
        }

        @Override
        public void confirm() {
            confirmed.set(true);
        }

        @Override
        public void cancel() {
            answer.completeExceptionally(Failures.cancelled());
        }
    }

    public ScriptedRunner(long seed) {
        this(seed, task -> PlainExplorer.explore(task, STATE_LIMIT));
    }

    public ScriptedRunner(long seed, Function<Task, Outcome> engine) {
        this.engine = engine;
        random = new Random(seed);
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options) {
        waiting.add(new Run(CanonicalTask.decode(task), new CompletableFuture<>(), new AtomicBoolean()));
        return waiting.getLast();
    }

    /** Answers runs that pass a filter until none is left. */
    public void answerAll(Predicate<Run> filter) {
        for (List<Run> ready = ready(filter); !ready.isEmpty(); ready = ready(filter)) {
            Run run = ready.get(random.nextInt(ready.size()));
            answered.add(run);
            try {
                run.answer().complete(new Answer(engine.apply(run.task()), Source.EXPLORED, List.of()));
            } catch (NoVerdictException e) {
                run.answer().completeExceptionally(e);
            }
        }
    }

    public List<Run> ready(Predicate<Run> filter) {
        return waiting.stream()
                .filter(run -> !run.answer().isDone())
                .filter(filter)
                .toList();
    }

    public List<Run> answered() {
        return answered;
    }
}
