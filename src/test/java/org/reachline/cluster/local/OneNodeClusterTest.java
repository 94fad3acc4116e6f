package org.reachline.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.FakeExploration;
import org.reachline.check.FakeRun;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.plan.Planner;
import org.reachline.cluster.engine.ClusterRunner;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.Assignment;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Progress.Phase;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;

@Timeout(60)
final class OneNodeClusterTest {
    private static final Answer ANSWER =
            new Answer(new Outcome(true, List.of(), List.of(), Work.NONE), Source.EXPLORED, List.of());
    private static final CheckOptions OPTIONS =
            new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000);
    private static final Progress LONG_SEARCH = new Progress(1, 1, Phase.SEARCHING, 100_000, 64, 0);

    private final NoVerdictException full = new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "full");
    private final List<BlockingQueue<FakeRun>> attempts =
            List.of(new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>());
    private final BlockingQueue<Integer> discarded = new LinkedBlockingQueue<>();
    private final AtomicLong clockMillis = new AtomicLong();

    private final BlockingQueue<Assignment> assignments = new LinkedBlockingQueue<>();
    private final AtomicReference<Progress> shown = new AtomicReference<>(Progress.NONE);

    /** How far the clock moves at each tick. */
    private volatile long stepMillis;

    @Test
    void aTaskThatRanOutOfMemoryBesideAnotherRunsAgainAlone() throws InterruptedException {
        try (TwoJobs runner = runner(2)) {
            TaskRun victim = startNeeded(runner, 0);
            TaskRun glutton = startNeeded(runner, 1);
            FakeRun first = attempts.get(0).take();
            FakeRun second = attempts.get(1).take();

            fail(first, full);
            answer(second, ANSWER);
            FakeRun alone = attempts.get(0).take();
            answer(alone, ANSWER);

            assertThat(alone.exploration().threads()).isEqualTo(2);
            assertThat(victim.answer().join()).isEqualTo(ANSWER);
            assertThat(glutton.answer().join()).isEqualTo(ANSWER);
        }
    }

    @Test
    void aTaskRunsAgainIfItsLackOfMemoryArrivesJustAfterItsNeighbourEnded() throws InterruptedException {
        try (TwoJobs runner = runner(2)) {
            TaskRun victim = startNeeded(runner, 0);
            TaskRun glutton = startNeeded(runner, 1);
            FakeRun first = attempts.get(0).take();
            answer(attempts.get(1).take(), ANSWER);
            glutton.answer().join();

            fail(first, full);
            answer(attempts.get(0).take(), ANSWER);

            assertThat(victim.answer().join()).isEqualTo(ANSWER);
        }
    }

    @Test
    void aTaskThatRunsOutOfMemoryAloneFails() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            TaskRun run = startNeeded(runner, 0);
            fail(attempts.get(0).take(), full);
            assertThatThrownBy(run.answer()::join)
                    .matches(Failures::isOutOfMemory)
                    .hasRootCauseMessage("full");
        }
    }

    @Test
    void aSearchMayGoToDiskOnlyWhileItIsAlone() throws InterruptedException {
        try (TwoJobs runner = runner(2)) {
            startNeeded(runner, 0);
            BooleanSupplier maySpill = assignments.take().maySpill();
            assertThat(maySpill.getAsBoolean()).isTrue();
            TaskRun neighbour = startNeeded(runner, 1);
            assertThat(assignments.take().maySpill().getAsBoolean()).isFalse();
            answer(attempts.get(1).take(), ANSWER);
            neighbour.answer().join();
            assertThat(maySpill.getAsBoolean()).isFalse();
            stepMillis = 2_000;
            while (!maySpill.getAsBoolean()) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void aJobIsShownTheProgressOfItsTasks() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            startNeeded(runner, 0);
            attempts.get(0).take().shown().set(Progress.ofStates(70, 7));
            while (shown.get().states() == 0) {
                Thread.sleep(10);
            }
            assertThat(shown.get())
                    .extracting(Progress::states, Progress::frontier)
                    .containsExactly(70L, 7L);
        }
    }

    @Test
    void theProgressNamesThePropertyAtHand() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            runner.tasks
                    .start(new byte[] {0}, OPTIONS, "a task", List.of("quick", "slow"))
                    .confirm();
            attempts.get(0).take().shown().set(Progress.ofStates(70, 0).withJudging(new ClaimAtHand(2, 2, null)));
            while (shown.get().states() == 0) {
                Thread.sleep(10);
            }
            assertThat(shown.get().activity()).isEqualTo("judging slow (2 of 2)");
        }
    }

    @Test
    void aTaskThatMeetsALimitJustAfterItsCountLeavesItsJobTheCounts() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            TaskRun run = startNeeded(runner, 0);
            FakeRun attempt = attempts.get(0).take();

            attempt.counted().complete(ANSWER);
            fail(attempt, full);

            assertThatThrownBy(run.answer()::join).matches(Failures::isOutOfMemory);
            assertThat(run.interim()).contains(ANSWER);
        }
    }

    @Test
    void theCountsOfATaskThatEndsInADefectAreNotUsed() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            TaskRun run = startNeeded(runner, 0);

            for (int tries = 0; tries < 3; tries++) {
                FakeRun attempt = attempts.get(0).take();
                attempt.counted().complete(ANSWER);
                fail(attempt, new IllegalStateException("a path does not replay"));
            }

            assertThatThrownBy(run.answer()::join).hasMessageContaining("a path does not replay");
            assertThat(run.interim()).isEmpty();
        }
    }

    @Test
    void aTaskThatLostAFileRunsAgain() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            TaskRun run = startNeeded(runner, 0);
            fail(attempts.get(0).take(), new InterruptedAttemptException("a file is damaged"));
            answer(attempts.get(0).take(), ANSWER);
            assertThat(run.answer().join()).isEqualTo(ANSWER);
        }
    }

    @Test
    void aTaskThatKeepsLosingFilesFailsWithTheCauseAndLeavesNone() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            TaskRun run = startNeeded(runner, 0);
            for (int attempt = 0; attempt < 3; attempt++) {
                fail(attempts.get(0).take(), new InterruptedAttemptException("a file is damaged"));
            }
            assertThatThrownBy(run.answer()::join)
                    .hasCauseInstanceOf(NoVerdictException.class)
                    .hasRootCauseMessage("gave up after repeated failures; the last: a file is damaged");
            assertThat(discarded.take()).isZero();
        }
    }

    @Test
    void aSpeculativeTaskGivesWayToANeededOneAndRunsAgainAfterIt() throws InterruptedException {
        stepMillis = 200;
        try (TwoJobs runner = runner(1)) {
            TaskRun speculative = runner.start(new byte[] {0}, OPTIONS);
            FakeRun early = attempts.get(0).take();
            early.shown().set(LONG_SEARCH);

            startNeeded(runner, 1);
            FakeRun needed = attempts.get(1).take();
            endAtCheckpoint(early);
            answer(needed, ANSWER);

            answer(attempts.get(0).take(), ANSWER);
            assertThat(speculative.answer().join()).isEqualTo(ANSWER);
        }
    }

    @Test
    void aLongSearchGrowsInPlaceAndShrinksForAnother() throws InterruptedException {
        stepMillis = 200;
        try (TwoJobs runner = runner(8)) {
            startNeeded(runner, 0);
            FakeRun first = attempts.get(0).take();
            assertThat(first.exploration().threads()).isEqualTo(1);
            first.shown().set(LONG_SEARCH);
            assertThat(first.sizes().take()).isEqualTo(8);

            startNeeded(runner, 1);
            answer(attempts.get(1).take(), ANSWER);
            assertThat(first.sizes().take()).isLessThan(8);
            assertThat(first.exploration().suspended()).isNotDone();
            answer(first, ANSWER);
        }
    }

    @Test
    void anEndlessSearchLetsAWaitingTaskRunAndThenResumes() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            TaskRun endless = suspendedForAnother(runner);
            answer(attempts.get(1).take(), ANSWER);

            answer(attempts.get(0).take(), ANSWER.withWork(new Work(100, 0, 0, 0, 30, 0)));
            assertThat(endless.answer().join().outcome().work()).isEqualTo(new Work(100, 0, 0, 0, 0, 0));
        }
    }

    @Test
    void theCheckpointOfASuspendedTaskIsDeletedWhenTheTaskIsNoLongerWanted() throws InterruptedException {
        try (TwoJobs runner = runner(1)) {
            suspendedForAnother(runner).cancel();
            assertThat(discarded.take()).isZero();
            answer(attempts.get(1).take(), ANSWER);
        }
    }

    @Test
    void closingWaitsUntilASearchThatLostToCompositionHasClearedAway() throws InterruptedException {
        TwoJobs runner = runner(1);
        TaskRun run = startNeeded(runner, 0);
        FakeRun attempt = attempts.get(0).take();
        attempt.answer().complete(ANSWER);
        assertThat(run.answer().join()).isEqualTo(ANSWER);

        Thread closing = Thread.ofPlatform().start(runner::close);
        assertThat(closing.join(Duration.ofMillis(300))).isFalse();
        attempt.exploration().cancel();
        closing.join();
    }

    @Test
    void aTaskThatMakesNoProgressFails() throws InterruptedException {
        stepMillis = 2_000;
        try (TwoJobs runner = runner(1)) {
            TaskRun run = startNeeded(runner, 0);
            assertThatThrownBy(run.answer()::join)
                    .hasRootCauseMessage(
                            "gave up after repeated failures; the last: no progress for 480 s while preparing");
            assertThat(attempts.get(0)).hasSize(3);
            assertThatThrownBy(attempts.get(0).take().answer()::join).hasRootCauseMessage("cancelled");
        }
    }

    @Test
    void aTaskWhoseDiskStandsStillForMinutesStillGetsItsAnswer() throws InterruptedException {
        stepMillis = 2_000;
        try (TwoJobs runner = runner(1)) {
            TaskRun run = startNeeded(runner, 0);

            while (!run.answer().isDone() && clockMillis.get() < 600_000) {
                Thread.sleep(10);
            }
            attempts.get(0).forEach(waiting -> answer(waiting, ANSWER));

            assertThat(run.answer()).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(ANSWER);
        }
    }

    private TaskRun suspendedForAnother(TwoJobs runner) throws InterruptedException {
        stepMillis = 200;
        TaskRun endless = startNeeded(runner, 0);
        FakeRun firstTurn = attempts.get(0).take();
        firstTurn.shown().set(LONG_SEARCH);
        var _ = runner.requests
                .join()
                .ask(TaskSpec.of(new byte[] {1}, OPTIONS, "", new Estimate(5_000, 1), true), true);
        endAtCheckpoint(firstTurn);
        return endless;
    }

    /** The tasks are those of one job. The other keeps a lone task from starting on all threads. */
    private final class TwoJobs implements AutoCloseable {
        private final LocalEngine engine = new LocalEngine(
                (task, _, _, members, explorer) -> {
                    FakeRun run = new FakeRun(explorer.apply(members));
                    attempts.get(task[0]).add(run);
                    return run;
                },
                (assignment, _, _) -> {
                    assignments.add(assignment);
                    return new FakeExploration(assignment.members().getFirst().threads());
                },
                task -> discarded.add((int) task[0]),
                new MemoryPool(1 << 30));
        private final CompletableFuture<Engine.TaskRequests> requests = new CompletableFuture<>();
        private final OneNodeCluster cluster;
        private final TaskRunner tasks;

        TwoJobs(int threads) {
            cluster = new OneNodeCluster(engine, threads, 1 << 30, clockMillis::get);
            cluster.execute(() -> {
                cluster.drive("idle", OPTIONS, _ -> {}, _ -> clockMillis.addAndGet(stepMillis), _ -> {});
                cluster.drive("job", OPTIONS, requests::complete, shown::set, _ -> {});
            });
            tasks = new ClusterRunner(
                    "job", requests.join(), new Planner(Store.NONE, new MemoryPool(0)), Runnable::run);
        }

        TaskRun start(byte[] task, CheckOptions options) {
            return tasks.start(task, options);
        }

        @Override
        public void close() {
            cluster.close();
            engine.clearAway();
        }
    }

    private TwoJobs runner(int threads) {
        return new TwoJobs(threads);
    }

    private static TaskRun startNeeded(TwoJobs runner, int task) {
        TaskRun run = runner.start(new byte[] {(byte) task}, OPTIONS);
        run.confirm();
        return run;
    }

    private static void answer(FakeRun attempt, Answer answer) {
        attempt.exploration().outcome().complete(answer.outcome());
        attempt.answer().complete(answer);
    }

    private static void fail(FakeRun attempt, RuntimeException failure) {
        attempt.exploration().outcome().completeExceptionally(failure);
        attempt.answer().completeExceptionally(failure);
    }

    private static void endAtCheckpoint(FakeRun attempt) {
        attempt.exploration().suspended().join();
        fail(attempt, new InterruptedAttemptException("suspended"));
    }
}
