package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;

final class LateTracingTest {
    private static final int ORDERS = 245_000;
    private static final int NEAR = 10_000;

    @Test
    void aPathFromALaterTrySharesTheLimitWithEarlierOnes() throws InterruptedException {
        Task task = Task.of(Models.parse("""
                module Order { place todo = %d, made  transition make : todo -> made }
                configuration Run { instance o : Order  invariant near : o.made < %d }
                """.formatted(ORDERS, NEAR)));
        List<Sighting> sightings = List.of(
                new Sighting(new Goal(Goal.Kind.INVARIANT, 0, 0), new int[] {ORDERS - NEAR, NEAR}),
                new Sighting(new Goal(Goal.Kind.DEADLOCK, 0, 0), new int[] {0, ORDERS}));
        // What is left suffices only for the near goal.
        MemoryPool memory = new MemoryPool(1 << 30);
        long held = memory.limitBytes() - (12 << 20);
        memory.reserve(held);

        CompletableFuture<List<Witness>> found = CompletableFuture.supplyAsync(
                () -> new LateTracing(memory, Duration.ofMinutes(5)).trace(task, sightings));
        while (memory.usedBytes() == held && !found.isDone()) {
            Thread.sleep(1);
        }
        while (memory.usedBytes() > held) {
            Thread.sleep(1);
        }
        memory.release(held);

        assertThat(found.join())
                .extracting(Witness::path)
                .containsExactly(Witness.Path.WHOLE, Witness.Path.CROWDED_OUT);
    }
}
