package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.check.job.DecidingDriverTest.ALL_BUT_PROPERTIES;
import static org.reachline.check.job.DecidingDriverTest.BOUND;
import static org.reachline.check.job.DecidingDriverTest.SOUND;
import static org.reachline.check.job.DecidingDriverTest.parse;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.check.Answer;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.VerdictLog;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.store.Store;
import org.reachline.testing.PlainExplorer;

/** A trial that finds nothing costs a job no verdict. Here a whole run of the deciders would find them all. */
@Timeout(120)
class DecidersTrialTest {
    private final CompletableFuture<Answer> countsAnswer = new CompletableFuture<>();
    private final CompletableFuture<Void> trialEnded = new CompletableFuture<>();
    private final CompletableFuture<Void> wholeRun = new CompletableFuture<>();

    @Test
    void theDecidersStartAgainBesideACountThatLasts() {
        DecidingDriver driver = start(Duration.ofMillis(100));

        assertThat(wholeRun).succeedsWithin(Duration.ofMinutes(1));
        assertThat(trialEnded).isDone();
        assertThat(driver.result()).isNotDone();
        driver.cancel();
    }

    @Test
    void theDecidersStartAgainForWhatTheCountLeavesUndecided() throws InterruptedException {
        DecidingDriver driver = start(DecidingDriver.PATIENCE);
        trialEnded.join();
        // The step that takes the trial's answer follows its start.
        Thread.sleep(500);
        countsAnswer.completeExceptionally(new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "no room"));

        Result.Complete result = (Result.Complete) driver.result().join();

        assertThat(result.undecided()).isEmpty();
        assertThat(result.properties().getLast().provedBy()).isEqualTo("by hand");
    }

    /** Returns a run that lacks memory once the states are counted. */
    private TaskRun countWithoutJudging(Task task) {
        Outcome whole = PlainExplorer.explore(task, 20_000);
        Outcome counted = new Outcome(
                true,
                whole.shares(),
                whole.witnesses(),
                whole.work(),
                Collections.nCopies(task.claims().size(), Verdict.UNDECIDED),
                true);
        return new TaskRun() {
            @Override
            public CompletableFuture<Answer> answer() {
                return countsAnswer;
            }

            @Override
            public Optional<Answer> interim() {
                return Optional.of(new Answer(counted, Source.EXPLORED, List.of()));
            }

            @Override
            public void cancel() {}
        };
    }

    private DecidingDriver start(Duration patience) {
        TaskRunner fruitless = DecidingDriverTest.runner(Store.NONE, new ScriptedRunner(1));
        TaskRunner whole = DecidingDriverTest.runner(Store.NONE, new ScriptedRunner(1), ALL_BUT_PROPERTIES, BOUND);
        TaskRunner runner = new TaskRunner() {
            @Override
            public TaskRun start(byte[] task, CheckOptions options) {
                return countWithoutJudging(CanonicalTask.decode(task));
            }

            @Override
            public boolean hasDeciders() {
                return true;
            }

            @Override
            public TaskRun tryDeciding(ParsedModel model, CheckOptions options) {
                TaskRun trial = fruitless.decide(model, options);
                var _ = trial.answer().join();
                trialEnded.complete(null);
                return trial;
            }

            @Override
            public TaskRun decide(ParsedModel model, CheckOptions options) {
                wholeRun.complete(null);
                return whole.decide(model, options);
            }
        };
        DecidingDriver driver = new DecidingDriver(
                JobLabel.of("model", "job", Duration.ZERO),
                parse(SOUND),
                CheckOptions.DEFAULT,
                runner,
                Runnable::run,
                VerdictLog.NONE,
                patience);
        driver.start();
        return driver;
    }
}
