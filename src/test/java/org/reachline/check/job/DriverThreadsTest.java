package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class DriverThreadsTest {
    @Test
    void theStepOfAnOlderJobOvertakesThoseOfNewerOnes() {
        List<String> order = new ArrayList<>();
        try (DriverThreads threads = new DriverThreads(1)) {
            Executor oldest = threads.forNextJob(_ -> {});
            Executor middle = threads.forNextJob(_ -> {});
            Executor newest = threads.forNextJob(_ -> {});
            CompletableFuture<Void> queued = new CompletableFuture<>();
            oldest.execute(queued::join);
            newest.execute(() -> order.add("newest"));
            middle.execute(() -> order.add("middle"));
            oldest.execute(() -> order.add("oldest"));
            queued.complete(null);
        }

        assertThat(order).containsExactly("oldest", "middle", "newest");
    }

    @Test
    void aStepThatHangsHoldsUpNoOtherJobAndItsOwnIsTold() {
        CompletableFuture<Void> never = new CompletableFuture<>();
        CompletableFuture<Throwable> told = new CompletableFuture<>();
        try (DriverThreads threads = new DriverThreads(1, Duration.ofMillis(1))) {
            threads.forNextJob(told::complete).execute(never::join);

            assertThat(CompletableFuture.runAsync(() -> {}, threads.forNextJob(_ -> {})))
                    .succeedsWithin(Duration.ofMinutes(1));
            assertThat(told).succeedsWithin(Duration.ofMinutes(1)).asString().contains("no progress for 120 s");
        } finally {
            never.complete(null);
        }
    }
}
