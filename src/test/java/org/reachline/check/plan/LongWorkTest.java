package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.reachline.check.FakeExploration;
import org.reachline.check.RunRole;
import org.reachline.check.TaskRun;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;

/** One long piece of work shows as progress, so that its run is not ended as stuck. */
class LongWorkTest {
    private static final CheckOptions NO_REUSE = new CheckOptions(false, CheckOptions.Method.AUTO, 0, 100, false, 0);
    private static final long TELLING_MILLIS = 200;

    private final byte[] task = CanonicalTask.of(
                    Task.of(Models.parse("module M { place p }  configuration Main { instance m : M }")))
            .bytes();

    @Test
    void onThePlanningThread() {
        assertShowsWork(() -> {
            while (true) {
                Interruption.poll();
            }
        });
    }

    @Test
    void inTheSearch() {
        assertShowsWork(() -> new BusySearch(new FakeExploration(1)));
    }

    private void assertShowsWork(Supplier<Exploration> explorer) {
        try (Planner planner = new Planner(new MemoryStore(), new MemoryPool(1 << 20))) {
            TaskRun run = planner.start(task, NO_REUSE, RunRole.SEARCH, LocalExplorer.group(1), _ -> explorer.get());
            BooleanSupplier late = Interruption.after(Duration.ofMinutes(1));
            while (run.progress().cpuMillis() < TELLING_MILLIS && !late.getAsBoolean()) {
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
            Progress shown = run.progress();
            run.cancel();

            assertThat(shown.cpuMillis()).isGreaterThanOrEqualTo(TELLING_MILLIS);
        }
    }

    /** It works all the time, and never reports. */
    private record BusySearch(FakeExploration idle) implements Exploration {
        @Override
        public long workClockNanos() {
            return System.nanoTime();
        }

        @Override
        public CompletableFuture<Outcome> outcome() {
            return idle.outcome();
        }

        @Override
        public Progress progress() {
            return idle.progress();
        }

        @Override
        public void resize(List<Assignment.Member> members) {}

        @Override
        public void suspend() {}

        @Override
        public void cancel() {
            idle.cancel();
        }
    }
}
