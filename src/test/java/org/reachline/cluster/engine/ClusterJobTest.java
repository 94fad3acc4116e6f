package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Failures;
import org.reachline.check.Result;
import org.reachline.check.job.DriverThreads;
import org.reachline.check.plan.Planner;
import org.reachline.cluster.Submission;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.FolderStore;
import org.reachline.testing.Models;

/** No task here is ever answered. */
class ClusterJobTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Set<String> asked = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> askedTwice = new CompletableFuture<>();
    private final DriverThreads threads = new DriverThreads(1);
    private final Stopwatch leaderless = Stopwatch.createUnstarted();
    private Runnable onAsking = () -> {};
    private Function<Consumer<Throwable>, Executor> steps = threads::forNextJob;
    private LargeModels models = new LargeModels(1 << 30);
    private Planner planner;

    @BeforeEach
    void openPlanner(@TempDir Path folder) {
        planner = new Planner(new FolderStore(folder, FolderStore.DEFAULT_LIMIT_BYTES), new MemoryPool(64 << 20));
    }

    @AfterEach
    void close() {
        threads.close();
        planner.close();
    }

    @Test
    void whatEarlierDriversHaveSpentCountsAgainstTheTimeLimit() {
        Engine.Driver driver = drive(ring(1), Duration.ofMillis(HOUR_MILLIS));

        assertThat(driver.ending()).succeedsWithin(Duration.ofMinutes(1));
        assertThat(((Result.Decided) driver.ending().join().result().unpack(Result.class)).error())
                .isEqualTo("the time limit of 3600 s has passed");
    }

    @Test
    void anOverdueJobEndsThoughItsNodeIsTooBusyToReadItAgain() {
        steps = _ -> _ -> {};

        Engine.Driver driver = drive(ring(1), Duration.ofMillis(HOUR_MILLIS));

        assertThat(driver.ending()).as("the overdue job's ending").succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void timeWithoutALeaderDoesNotCountAgainstTheTimeLimit() {
        leaderless.start();
        Engine.Driver driver = drive(ring(1).withAgainst(ring(2)), Duration.ofMillis(HOUR_MILLIS));

        assertThat(driver.ending()).failsWithin(Duration.ofSeconds(5)).withThrowableOfType(TimeoutException.class);
        synchronized (leaderless) {
            leaderless.stop();
        }
        assertThat(driver.ending()).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void underATimeLimitTheOldModelDoesNotWaitForTheNew() {
        Engine.Driver driver = drive(ring(1).withAgainst(ring(2)), Duration.ZERO);

        assertThat(askedTwice).succeedsWithin(Duration.ofMinutes(1));
        driver.cancel().run();
    }

    /** Only the constant gives the old model a task of its own. */
    @Test
    void theOldModelGetsTheConstantsOfTheJob() {
        String text =
                "constant n = 1  module M { place a = %s  transition t : a[1, 1] -> a }  configuration C { instance m : M }";
        Sources revision = Models.sources(text.formatted("1")).withConstants(Map.of("n", 2));

        Engine.Driver driver = drive(revision.withAgainst(Models.sources(text.formatted("n"))), Duration.ZERO);

        assertThat(askedTwice).succeedsWithin(Duration.ofMinutes(1));
        driver.cancel().run();
    }

    @ParameterizedTest
    @ValueSource(strings = {"unable to create native thread", "Java heap space"})
    void aDriverThatBreaksDownNamesWhatItLacked(String lack) {
        onAsking = () -> {
            throw new OutOfMemoryError(lack);
        };

        Engine.Driver driver = drive(ring(1), Duration.ZERO);

        assertThat(driver.ending()).failsWithin(Duration.ofMinutes(1));
        assertThat(Failures.describe(driver.ending().exceptionNow())).endsWith("out of memory: " + lack);
    }

    @Test
    void aModelIsWeighedAndTheNextIsReadOnlyOnceItsJobHasEnded() {
        models = new LargeModels(100);
        CompletableFuture<Void> askedOnce = new CompletableFuture<>();
        onAsking = () -> askedOnce.complete(null);
        Engine.Driver first = drive(ring(1), Duration.ZERO);
        assertThat(askedOnce).succeedsWithin(Duration.ofMinutes(1));

        CompletableFuture<Void> next = new CompletableFuture<>();
        models.seatFor("ann", (_, _) -> {}).guard(Runnable::run).execute(() -> next.complete(null));
        assertThat(next).isNotDone();

        first.cancel().run();
        assertThat(next).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void aJobThatWaitsForRoomCanBeCancelledAndEndsWhenItIsOverdue() {
        models = new LargeModels(0);
        Engine.Driver cancelled = drive(ring(1), Duration.ZERO);
        Engine.Driver overdue = drive(ring(2), Duration.ofMillis(HOUR_MILLIS));

        cancelled.cancel().run();

        assertThat(cancelled.ending()).succeedsWithin(Duration.ofMinutes(1));
        assertThat(overdue.ending()).succeedsWithin(Duration.ofMinutes(1));
    }

    private static Sources ring(int tokens) {
        return Models.sources(
                "module M { place a = %d  transition t : a[1, 1] -> a }  configuration C { instance m : M }"
                        .formatted(tokens));
    }

    private Engine.Driver drive(Sources sources, Duration spent) {
        CheckOptions limited =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000, false, 5_000, HOUR_MILLIS, false);
        JobSpec spec = JobSpec.of(new Submission("key", "ann", "model", sources, limited));
        ClusterRunner runner = new ClusterRunner(spec.id(), new Unanswered(), planner, Runnable::run);
        LargeModels.Seat seat = models.seatFor(spec.owner(), (_, _) -> {});
        return new ClusterJob(
                        spec, spent, runner, seat, onStuck -> seat.guard(steps.apply(onStuck)), threads::forNextJob)
                .start(Duration.ZERO);
    }

    private final class Unanswered implements Engine.TaskRequests {
        @Override
        public CompletableFuture<LeaderOrder.Reply> ask(TaskSpec task, boolean needed) {
            onAsking.run();
            if (asked.add(task.run()) && asked.size() == 2) {
                askedTwice.complete(null);
            }
            return new CompletableFuture<>();
        }

        @Override
        public long leaderlessMillis() {
            synchronized (leaderless) {
                return leaderless.elapsed().toMillis();
            }
        }

        @Override
        public void confirm(String run) {}

        @Override
        public void withdraw(String run) {}
    }
}
