package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.testing.Models;

@Timeout(60)
class JobThreadsTest {
    private static final Duration OLD = Duration.ofMinutes(1);

    private final AtomicLong nanos = new AtomicLong();
    private final JobThreads threads = new JobThreads(1, new Ticker() {
        @Override
        public long read() {
            return nanos.get();
        }
    });
    private final LargeModels.Seat seat = new LargeModels(1 << 30).seatFor("ada", (_, _) -> {});
    private final List<String> order = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        threads.abandon();
    }

    @Test
    void freshJobsPassABacklogNewestFirstAndEachStepRunsOnce() {
        CompletableFuture<Void> backlog = occupy(OLD);
        CompletableFuture<Void> night = occupy(Duration.ZERO);
        CompletableFuture<Void> old = step(OLD, () -> order.add("old"));
        CompletableFuture<Void> fresh = step(Duration.ZERO, () -> order.add("fresh"));
        CompletableFuture<Void> fresher = step(Duration.ZERO, () -> order.add("fresher"));

        night.complete(null);
        CompletableFuture.allOf(fresh, fresher).join();
        backlog.complete(null);
        CompletableFuture.allOf(old, step(OLD, () -> order.add("last"))).join();

        assertThat(order).containsExactly("fresher", "fresh", "old", "last");
    }

    @Test
    void aJobThatAChangeOfLeaderHasHeldUpStillPassesABacklog() {
        CompletableFuture<Void> backlog = occupy(OLD);
        try {
            assertThat(step(Duration.ofSeconds(6), () -> {})).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            backlog.complete(null);
        }
    }

    @Test
    void aJobThatWasOnItsNodeThroughAnElectionStillPassesABacklog() {
        CompletableFuture<Void> backlog = occupy(OLD);
        var _ = step(OLD, () -> order.add("old"));
        Executor steps = threads.forLargeModel(seat, Duration.ZERO).steps().apply(_ -> {});
        try {
            CompletableFuture.runAsync(() -> {}, steps).join();
            // The one free thread takes this only once that step is over.
            step(Duration.ZERO, () -> nanos.addAndGet(Duration.ofSeconds(9).toNanos()))
                    .join();

            CompletableFuture.runAsync(() -> order.add("fresh"), steps).join();
            assertThat(order).startsWith("fresh");
        } finally {
            backlog.complete(null);
        }
    }

    @Test
    void aFreshJobKeepsItsPlaceInTheUsualQueue() {
        CompletableFuture<Void> backlog = occupy(OLD);
        CompletableFuture<Void> night = occupy(Duration.ZERO);
        CompletableFuture<Void> fresh = step(Duration.ZERO, () -> order.add("fresh"));
        CompletableFuture<Void> later = step(OLD, () -> order.add("later"));

        backlog.complete(null);
        CompletableFuture.allOf(fresh, later).join();
        night.complete(null);

        assertThat(order).containsExactly("fresh", "later");
    }

    @Test
    void largeModelsInShortTextsLeaveTheThreadsOfSmallOnesFree() {
        String line = """
                module Cell { place p[1..20] = 1  transition t[k in 1..20] : p[k] -> p[k] }
                configuration Line[1..%d] { instance cell[1..30] : Cell }
                """;
        CompletableFuture<Void> night = new CompletableFuture<>();
        try {
            for (int revision = 0; revision < 100; revision++) {
                var _ = stepOf(line.formatted(160), night::join);
            }
            assertThat(stepOf(line.formatted(1), () -> {})).succeedsWithin(Duration.ofMinutes(1));
            assertThat(stepOf("no model", () -> {})).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            night.complete(null);
        }
    }

    private CompletableFuture<Void> stepOf(String model, Runnable action) {
        return CompletableFuture.runAsync(
                action,
                threads.forShortText(() -> Models.parse(model), seat, Duration.ZERO)
                        .steps()
                        .apply(_ -> {}));
    }

    /** Holds a thread with a job of this age, until the future is completed. */
    private CompletableFuture<Void> occupy(Duration age) {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        var _ = step(age, () -> {
            begun.complete(null);
            release.join();
        });
        begun.join();
        return release;
    }

    private CompletableFuture<Void> step(Duration age, Runnable action) {
        return CompletableFuture.runAsync(
                action, threads.forLargeModel(seat, age).steps().apply(_ -> {}));
    }
}
