package org.reachline.check.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.check.FakeExploration;
import org.reachline.check.TaskRun;
import org.reachline.check.plan.Planner;
import org.reachline.check.plan.Savings;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.store.Store;
import org.reachline.task.CheckOptions;
import org.reachline.task.MemoryPool;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Outcome;
import org.reachline.task.Work;

@Timeout(60)
final class LocalRunnerTest {
    private static final CheckOptions NO_REUSE =
            new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000);
    private static final Outcome OUTCOME = new Outcome(true, List.of(), List.of(), Work.NONE);
    private final NoVerdictException full = new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "full");

    private final List<BlockingQueue<FakeExploration>> attempts =
            List.of(new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>());

    @Test
    void aTaskThatRanOutOfMemoryBesideAnotherRunsAgainAlone() throws InterruptedException {
        try (LocalRunner runner = runner(2)) {
            TaskRun victim = startNeeded(runner, 0);
            TaskRun glutton = startNeeded(runner, 1);
            FakeExploration first = attempts.get(0).take();
            FakeExploration second = attempts.get(1).take();

            first.outcome().completeExceptionally(full);
            second.outcome().complete(OUTCOME);
            attempts.get(0).take().outcome().complete(OUTCOME);

            assertThat(victim.answer().join().outcome()).isEqualTo(OUTCOME);
            assertThat(glutton.answer().join().outcome()).isEqualTo(OUTCOME);
        }
    }

    @Test
    void aTaskRunsAgainIfItsLackOfMemoryArrivesJustAfterItsNeighbourEnded() throws InterruptedException {
        try (LocalRunner runner = runner(2)) {
            TaskRun victim = startNeeded(runner, 0);
            TaskRun glutton = startNeeded(runner, 1);
            FakeExploration first = attempts.get(0).take();
            attempts.get(1).take().outcome().complete(OUTCOME);
            glutton.answer().join();

            first.outcome().completeExceptionally(full);
            attempts.get(0).take().outcome().complete(OUTCOME);

            assertThat(victim.answer().join().outcome()).isEqualTo(OUTCOME);
        }
    }

    @Test
    void aTaskThatRunsOutOfMemoryAloneFails() throws InterruptedException {
        try (LocalRunner runner = runner(1)) {
            TaskRun run = startNeeded(runner, 0);
            attempts.get(0).take().outcome().completeExceptionally(full);
            assertThatThrownBy(run.answer()::join).hasCause(full);
        }
    }

    @Test
    void aSpeculativeTaskGivesWayToANeededOneAndRunsAgainOnceConfirmed() throws InterruptedException {
        try (LocalRunner runner = runner(1)) {
            TaskRun speculative = runner.start(new byte[] {0}, NO_REUSE);
            FakeExploration early = attempts.get(0).take();

            startNeeded(runner, 1);
            FakeExploration needed = attempts.get(1).take();
            assertThat(early.outcome()).isCompletedExceptionally();

            speculative.confirm();
            needed.outcome().complete(OUTCOME);
            attempts.get(0).take().outcome().complete(OUTCOME);
            assertThat(speculative.answer().join().outcome()).isEqualTo(OUTCOME);
        }
    }

    @Test
    void aLongExplorationGrowsIntoIdleThreadsAndReportsNoResumption() throws InterruptedException {
        try (LocalRunner runner = runner(8)) {
            TaskRun run = startNeeded(runner, 0);
            FakeExploration small = attempts.get(0).take();
            assertThat(small.threads()).isEqualTo(1);
            small.suspended().join();
            small.outcome().completeExceptionally(new InterruptedAttemptException("suspended"));

            FakeExploration grown = attempts.get(0).take();
            grown.outcome().complete(new Outcome(true, List.of(), List.of(), new Work(70, 0, 0, 0, 30, 0)));

            assertThat(grown.threads()).isEqualTo(8);
            assertThat(run.answer().join().outcome().work()).isEqualTo(new Work(100, 0, 0, 0, 0, 0));
        }
    }

    @Test
    void anEndlessExplorationLetsAWaitingTaskRunAndThenResumes() throws InterruptedException {
        try (LocalRunner runner = runner(1)) {
            TaskRun endless = startNeeded(runner, 0);
            TaskRun brief = startNeeded(runner, 1);
            FakeExploration firstTurn = attempts.get(0).take();
            firstTurn.suspended().join();
            firstTurn.outcome().completeExceptionally(new InterruptedAttemptException("suspended"));

            attempts.get(1).take().outcome().complete(OUTCOME);
            assertThat(brief.answer().join().outcome()).isEqualTo(OUTCOME);

            attempts.get(0)
                    .take()
                    .outcome()
                    .complete(new Outcome(true, List.of(), List.of(), new Work(70, 0, 0, 0, 30, 0)));
            assertThat(endless.answer().join().outcome().work()).isEqualTo(new Work(100, 0, 0, 0, 0, 0));
        }
    }

    private LocalRunner runner(int threads) {
        LocalEngine engine = (task, _, count) -> {
            FakeExploration exploration = new FakeExploration(count);
            attempts.get(task[0]).add(exploration);
            return exploration;
        };
        return new LocalRunner(
                new Planner(Store.NONE, new MemoryPool(0), Savings.forCommand(threads)), engine, threads, () -> true);
    }

    private static TaskRun startNeeded(LocalRunner runner, int task) {
        TaskRun run = runner.start(new byte[] {(byte) task}, NO_REUSE);
        run.confirm();
        return run;
    }
}
