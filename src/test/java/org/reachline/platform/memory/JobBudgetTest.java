package org.reachline.platform.memory;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.reachline.platform.concurrent.Interruption;

class JobBudgetTest {
    /** More than any other work of this process can have spent. */
    private static final long VAST = 1L << 50;

    @Test
    void aJobMayMakeAnyNumberOfElementsThatFit() {
        assertThatCode(() -> new JobBudget(() -> false).run(() -> JobBudget.spend(VAST)))
                .doesNotThrowAnyException();
    }

    @Test
    void aSmallJobIsNotBlamedForAFullHeap() {
        assertThatCode(() -> new JobBudget(() -> true).run(() -> JobBudget.spend(JobBudget.LEAST_BLAMED - 1)))
                .doesNotThrowAnyException();
    }

    @Test
    void aLargeJobGivesWayAtAnyLaterPoll() {
        CompletableFuture<Void> full = new CompletableFuture<>();
        JobBudget budget = new JobBudget(full::isDone);
        budget.run(() -> JobBudget.spend(VAST));
        full.complete(null);

        assertThatThrownBy(() -> budget.run(Interruption::poll)).isInstanceOf(OutOfMemoryError.class);
    }

    @Test
    void aJobIsNotBlamedBesideAFarLargerOne() {
        Runnable smaller = () -> new JobBudget(() -> true).run(() -> JobBudget.spend(VAST / 3));

        assertThatCode(() -> new JobBudget(() -> false).run(() -> {
                    JobBudget.spend(VAST);
                    CompletableFuture.runAsync(smaller, Thread.ofPlatform()::start)
                            .join();
                }))
                .doesNotThrowAnyException();
        assertThatThrownBy(smaller::run).isInstanceOf(OutOfMemoryError.class);
    }
}
