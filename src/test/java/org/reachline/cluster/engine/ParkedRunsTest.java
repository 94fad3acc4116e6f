package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.check.Answer;
import org.reachline.check.RunRole;
import org.reachline.check.TaskRun;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.platform.concurrent.StopSignal;
import org.reachline.platform.memory.MemoryPool;

@Timeout(60)
class ParkedRunsTest {
    private static final long POOL_BYTES = 1_000;

    private final MemoryPool pool = new MemoryPool(POOL_BYTES);
    private final ParkedRuns parking = new ParkedRuns(pool, 1L << 30);
    private final TaskSpec task = TaskSpec.deciding(new byte[1], true, "", Estimate.UNKNOWN, true);

    /** Holds some memory until it is cancelled. */
    private final class Proof implements TaskRun {
        final StopSignal signal = new StopSignal();
        final CompletableFuture<Answer> answer = new CompletableFuture<>();
        boolean suspending;

        Proof(long bytes) {
            pool.reserve(bytes);
            Thread.ofPlatform().daemon().start(() -> {
                while (!signal.stopsHere()) {
                    LockSupport.parkNanos(1_000_000);
                }
                pool.release(bytes);
                answer.cancel(false);
            });
        }

        @Override
        public CompletableFuture<Answer> answer() {
            return answer;
        }

        @Override
        public Optional<StopSignal> stopSignal() {
            return Optional.of(signal);
        }

        @Override
        public void suspendComposing() {
            suspending = true;
        }

        @Override
        public void cancel() {
            signal.cancel();
        }
    }

    @Test
    void otherWorkGetsTheWholeMemory() {
        assertThat(parking.park(attempt(1), 1, new Proof(POOL_BYTES / 4))).isTrue();

        pool.reserve(POOL_BYTES);

        assertThat(parking.resume(attempt(2))).isEmpty();
    }

    @Test
    void nothingIsParkedInMemoryThatIsTightOrBeyondTheRoomInTheHeap() {
        Proof small = new Proof(1);
        assertThat(parking.park(attempt(1), 1 << 20, small)).isFalse();
        pool.reserve(POOL_BYTES / 2);
        assertThat(parking.park(attempt(1), 1, small)).isFalse();
        small.cancel();
    }

    @Test
    void aRunOutlastsTheEndOfItsAttemptButNotOneElsewhereNorItsTask() {
        Proof moved = new Proof(1);
        assertThat(parking.park(attempt(1), 1, moved)).isTrue();
        parking.abort(attempt(1).runName(), 1);
        assertThat(parking.tasks()).containsExactly(task.run());
        parking.abort(attempt(2).runName(), 2);
        assertThat(moved.signal.isCancelled()).isTrue();

        Proof unwanted = new Proof(1);
        assertThat(parking.park(attempt(3), 1, unwanted)).isTrue();
        parking.discard(task.run());
        assertThat(unwanted.signal.isCancelled()).isTrue();
    }

    @Test
    void aNodeThatLeavesKeepsNothingParked() {
        Proof early = new Proof(1);
        assertThat(parking.park(attempt(1), 1, early)).isTrue();

        parking.beginToLeave();

        assertThatThrownBy(early.answer::join).isInstanceOf(CancellationException.class);
        assertThat(pool.usedBytes()).isZero();
        Proof late = new Proof(1);
        assertThat(parking.park(attempt(2), 1, late)).isFalse();
        late.cancel();
    }

    @Test
    void aCompositionThatIsParkedThereGoesOnToSaveItsWork() {
        Proof run = new Proof(1);
        TaskSpec composed = TaskSpec.of(new byte[1], CheckOptions.DEFAULT, "", Estimate.UNKNOWN);
        AttemptSpec turn = new AttemptSpec("job", composed, 1, List.of(), List.of(), RunRole.COMPOSITION, false, false);
        assertThat(parking.park(turn, 1, run)).isTrue();

        parking.beginToLeave();

        assertThat(run.suspending).isTrue();
        assertThat(run.signal.stopsHere()).isFalse();
        run.cancel();
    }

    private AttemptSpec attempt(long number) {
        return new AttemptSpec("job", task, number, List.of(), List.of(), RunRole.COMPOSITION, false, false);
    }
}
