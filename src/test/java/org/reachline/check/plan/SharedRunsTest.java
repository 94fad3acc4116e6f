package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.TaskRun;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.model.task.Work;
import org.reachline.testing.Models;

final class SharedRunsTest {
    private static final byte[] TASK =
            CanonicalTask.of(Task.of(Models.parse(Models.PUSHER))).bytes();

    private final ScriptedRunner runner = new ScriptedRunner(0);
    private final SharedRuns shared = new SharedRuns(runner);

    @Test
    void identicalTasksRunOnceAndTheWorkIsCreditedToOneThatStayed() {
        TaskRun leaves = shared.start(TASK, CheckOptions.DEFAULT);
        TaskRun first = shared.start(TASK.clone(), CheckOptions.DEFAULT);
        TaskRun second = shared.start(TASK.clone(), CheckOptions.DEFAULT);

        leaves.cancel();
        runner.answerAll(_ -> true);

        assertThat(runner.answered()).hasSize(1);
        assertThat(first.answer().resultNow().outcome().work().exploredStates()).isEqualTo(8);
        assertThat(second.answer().resultNow().outcome().work()).isEqualTo(new Work(0, 0, 0, 2, 0, 0));
    }

    @Test
    void aRunThatNobodyWantsIsCancelled() {
        List.of(shared.start(TASK, CheckOptions.DEFAULT), shared.start(TASK, CheckOptions.DEFAULT))
                .forEach(TaskRun::cancel);
        assertThat(runner.ready(_ -> true)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false,AUTO,0", "true,EXPLORE,0", "true,COMPOSE,0", "true,AUTO,2"})
    void nothingIsSharedWithoutReuseOrUnderAForcedMethod(boolean reuse, CheckOptions.Method method, int spread) {
        CheckOptions options = new CheckOptions(reuse, method, spread, Long.MAX_VALUE, false, 5_000);
        shared.start(TASK, options);
        shared.start(TASK, options);
        assertThat(runner.ready(_ -> true)).hasSize(2);
    }
}
