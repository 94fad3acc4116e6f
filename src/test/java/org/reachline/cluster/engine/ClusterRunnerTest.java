package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.CoveringTask;
import org.reachline.check.RunRole;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.plan.Planner;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.Folders;
import org.reachline.platform.store.Store;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

final class ClusterRunnerTest {
    private static final CheckOptions KEEPING =
            new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000, false, 5_000, 0, true);

    private final byte[] task =
            CanonicalTask.of(Task.of(Models.parse(Models.PUSHER))).bytes();
    private final Planner planner = new Planner(Store.NONE, new MemoryPool(0));
    private final List<String> runs = new ArrayList<>();
    private final List<String> confirmed = new ArrayList<>();
    private final List<String> withdrawn = new ArrayList<>();
    private final List<CompletableFuture<LeaderOrder.Reply>> replies = new ArrayList<>();
    private final CompletableFuture<String> firstWithdrawn = new CompletableFuture<>();

    private Runnable onAsking = () -> {};

    private final Engine.TaskRequests leader = new Engine.TaskRequests() {
        @Override
        public CompletableFuture<LeaderOrder.Reply> ask(TaskSpec spec, boolean needed) {
            runs.add(spec.run());
            replies.add(new CompletableFuture<>());
            onAsking.run();
            return replies.getLast();
        }

        @Override
        public void confirm(String run) {
            confirmed.add(run);
        }

        @Override
        public void withdraw(String run) {
            withdrawn.add(run);
            firstWithdrawn.complete(run);
        }
    };

    private final ClusterRunner oneJob = new ClusterRunner("job", leader, planner, Runnable::run);

    @AfterEach
    void stop() {
        planner.close();
    }

    @Test
    void jobsShareARunWhateverTheyCheckpointOrKeep() {
        start(5_000, false);
        start(10_000, false);
        start(5_000, true);

        assertThat(runs).hasSize(3).containsOnly(runs.getFirst());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobThatWantsTheGraphAsksAgainIfTheRunThatItJoinedKeptNone(boolean firstJobStayed) {
        TaskRun run = start(5_000, true);

        reply(firstJobStayed, false);
        assertThat(run.answer()).isNotDone();
        reply(false, true);

        assertThat(runs).hasSize(2).doesNotHaveDuplicates();
        assertThat(run.answer()).isCompleted();
    }

    @Test
    void theAnswerOfTheJoinedRunStandsWhateverBecomesOfTheSecond() {
        TaskRun run = start(5_000, true);
        reply(true, false);
        Answer shared = run.interim().orElseThrow();

        replies.getLast()
                .complete(new LeaderOrder.Reply(
                        "job", runs.getLast(), new TaskEnding.Interrupted("a link broke"), false));

        assertThat(run.answer().join().outcome().shares())
                .isEqualTo(shared.outcome().shares())
                .isNotEmpty();
    }

    /** The old model's task keeps its graph, and the same task as a follow-up of the new model does not. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoTasksOfAJobThatNameOneRunAreBothAnswered(boolean firstKeepsGraph) {
        TaskRun first = startInOneJob(firstKeepsGraph);
        TaskRun second = startInOneJob(!firstKeepsGraph);

        reply(false, firstKeepsGraph);
        if (!firstKeepsGraph) {
            assertThat(second.answer()).isNotDone();
            reply(false, true);
        }

        assertThat(runs).doesNotHaveDuplicates();
        assertThat(first.answer()).isCompleted();
        assertThat(second.answer()).isCompleted();
    }

    @Test
    void aRunIsWithdrawnOnlyByTheLastTaskOfAJobThatWantsIt() {
        TaskRun first = startInOneJob(true);
        TaskRun second = startInOneJob(false);

        first.cancel();
        assertThat(withdrawn).isEmpty();
        second.confirm();
        second.cancel();

        assertThat(confirmed).isEqualTo(runs);
        assertThat(withdrawn).isEqualTo(runs);
        startInOneJob(false);
        assertThat(runs).hasSize(2);
    }

    @Test
    void aJobMayAskAgainForARunThatWasAnswered() {
        startInOneJob(false);
        reply(false, false);

        assertThat(startInOneJob(false).answer()).isNotDone();
        assertThat(runs).hasSize(2);
    }

    @Test
    void aGraphThatAFaultHasCostIsAskedForAgainButNotForEver() {
        AtomicInteger asked = new AtomicInteger();
        onAsking = () -> {
            asked.incrementAndGet();
            reply(false, true);
        };

        ClusterRunner runner = disturbed(Duration.ZERO);
        TaskRun run =
                runner.start(task, new CheckOptions(false, CheckOptions.Method.AUTO, 0, 1_000, false, 5_000, 0, true));

        assertThat(run.answer()).succeedsWithin(Duration.ofMinutes(1));
        assertThat(keepGraph(runner)).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(false);
        assertThat(asked).hasValueGreaterThan(GraphRetries.MOST);
        assertThat(runs).doesNotHaveDuplicates();
    }

    @Test
    @KnownIssue(because = "the result waits for the graph, so the tries are few", failsWith = "the tries for the graph")
    void aGraphIsAskedForOnceMoreWhenTenFaultsInARowHaveCostIt() {
        AtomicInteger asked = new AtomicInteger();
        onAsking = () -> reply(false, asked.incrementAndGet() > 10);

        ClusterRunner runner = disturbed(Duration.ZERO);
        assertThat(runner.start(task, KEEPING).answer()).succeedsWithin(Duration.ofMinutes(1));
        assertThat(keepGraph(runner)).succeedsWithin(Duration.ofMinutes(1));

        assertThat(asked).as("the tries for the graph").hasValueGreaterThan(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAnswerDoesNotWaitForTheRetriesOfItsGraph(boolean workerSawFault) {
        TaskRun run = disturbed(Duration.ofHours(1)).start(task, KEEPING);

        reply(false, !workerSawFault);

        assertThat(run.answer()).isCompleted();
    }

    @Test
    void aRetryIsWithdrawnOnceTheJobNoLongerWaitsForItsGraph() {
        ClusterRunner runner = disturbed(Duration.ZERO);
        runner.start(task, KEEPING);
        reply(false, true);
        CompletableFuture<Boolean> askedAgain = new CompletableFuture<>();
        onAsking = () -> askedAgain.complete(true);
        CompletableFuture<Boolean> kept = keepGraph(runner);
        assertThat(askedAgain).succeedsWithin(Duration.ofMinutes(1));

        kept.complete(false);

        assertThat(firstWithdrawn).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(runs.getLast());
    }

    private ClusterRunner disturbed(Duration pause) {
        return new ClusterRunner("job", leader, planner, Runnable::run, new GraphRetries(() -> true, pause));
    }

    private static CompletableFuture<Boolean> keepGraph(ClusterRunner runner) {
        Model model = Models.parse(Models.PUSHER);
        List<Integer> all =
                IntStream.range(0, model.configurations().size()).boxed().toList();
        return runner.keepGraph(model, List.of(new CoveringTask(CanonicalTask.of(Task.of(model)), all)));
    }

    @Test
    void aRunThatCouldNotKeepItsGraphIsNotRepeated() {
        TaskRun run = start(5_000, true);

        reply(true, true);

        assertThat(runs).hasSize(1);
        assertThat(run.answer()).isCompleted();
    }

    @Test
    @KnownIssue(because = "a run is named by the options that can end it early", failsWith = "the runs of both jobs")
    void jobsShareARunWhateverTheirLimitsOfStates() {
        assertSharesARun(2_000, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGraphThatLeavesTheStoreBeforeItsJobEndsIsAskedForAgain(boolean reused, @TempDir Path folder)
            throws IOException {
        assertAsksAgain(reused, !reused, folder);
    }

    @Test
    @KnownIssue(
            because = "a sound store that evicts a new graph is taken to lack the room",
            failsWith = "the graph is kept")
    void soIsAGraphThatTheJobComputedInASoundStore(@TempDir Path folder) throws IOException {
        assertAsksAgain(false, false, folder);
    }

    private void assertAsksAgain(boolean reused, boolean storeFailed, Path folder) throws IOException {
        Store store = new FolderStore(folder.resolve("store"), FolderStore.DEFAULT_LIMIT_BYTES);
        MemoryPool memory = new MemoryPool(1 << 28);
        Runnable compose = () -> {
            try (Planner worker = new Planner(store, memory)) {
                CheckOptions options = KEEPING.keepingGraph(CheckOptions.Method.COMPOSE);
                worker.start(task, options, RunRole.forcedBy(options), LocalExplorer.group(1), _ -> {
                            throw new AssertionError("a search");
                        })
                        .answer()
                        .join();
            }
        };
        onAsking = () -> {
            compose.run();
            reply(false, true);
        };
        if (reused) {
            compose.run();
        }
        try (Planner driver = new Planner(store, memory)) {
            ClusterRunner runner = new ClusterRunner(
                    "job", leader, driver, Runnable::run, new GraphRetries(() -> storeFailed, Duration.ZERO));
            assertThat(runner.start(task, KEEPING).answer()).succeedsWithin(Duration.ofMinutes(1));
            assertThat(runs).hasSize(reused ? 0 : 1);

            Folders.deleteIfExists(folder.resolve("store"));

            assertThat(keepGraph(runner))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .as("the graph is kept")
                    .isEqualTo(true);
            assertThat(runs).hasSize(reused ? 1 : 2);
        }
    }

    @Test
    @KnownIssue(because = "a run is named by the options that can end it early", failsWith = "the runs of both jobs")
    void jobsShareARunWhetherOrNotTheyFailFast() {
        assertSharesARun(1_000, true);
    }

    @ParameterizedTest
    @CsvSource({"false,AUTO,0", "true,EXPLORE,0", "true,COMPOSE,0", "true,AUTO,2"})
    void nothingIsSharedWithoutReuseOrUnderAForcedMethod(boolean reuse, CheckOptions.Method method, int spread) {
        CheckOptions options = new CheckOptions(reuse, method, spread, Long.MAX_VALUE, false, 5_000);
        oneJob.start(task, options);
        oneJob.start(task, options);
        new ClusterRunner("another", leader, planner, Runnable::run).start(task, options);

        assertThat(runs).hasSize(3).doesNotHaveDuplicates();
    }

    private void assertSharesARun(long maxStates, boolean failFast) {
        start(5_000, false);
        start(new CheckOptions(true, CheckOptions.Method.AUTO, 0, maxStates, failFast, 5_000));

        assertThat(runs).as("the runs of both jobs").containsExactly(runs.getFirst(), runs.getFirst());
    }

    private TaskRun start(long checkpointMillis, boolean keepGraph) {
        return start(new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000, false, checkpointMillis, 0, keepGraph));
    }

    private TaskRun startInOneJob(boolean keepGraph) {
        return oneJob.start(
                task, new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000, false, 5_000, 0, keepGraph));
    }

    private TaskRun start(CheckOptions options) {
        return new ClusterRunner("job", leader, planner, Runnable::run).start(task, options);
    }

    private void reply(boolean shared, boolean askedForGraph) {
        Answer answer = new Answer(PlainExplorer.explore(CanonicalTask.decode(task)), Source.EXPLORED, List.of());
        replies.getLast()
                .complete(new LeaderOrder.Reply(
                        "job",
                        runs.getLast(),
                        new TaskEnding.Answered(1, Packed.ofCargo(answer), askedForGraph, false, null),
                        shared));
    }
}
