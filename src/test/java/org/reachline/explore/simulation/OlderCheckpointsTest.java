package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Failures;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.PastFaults;
import org.reachline.explore.message.CheckpointId;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** The count fits the memory, and the search for its trace must go to a disk that the count's checkpoints have filled. */
final class OlderCheckpointsTest {
    private final Task task = Task.of(Models.parse("""
            module Plant {
              place left = 3000, done, a = 1, b
              transition count : left[1, inf] -> done
              transition one : a[1, inf] -> b }
            configuration Line { instance plant : Plant }
            """));
    private final long states = PlainExplorer.explore(task).work().exploredStates();
    private final SearchSimulation world =
            new SearchSimulation(3, task, SimulatedSearchNode.MEMORY_BYTES * 3 / 4 / states, 2);
    private final MemoryAccount ballast =
            new MemoryAccount(world.node(world.peers.getFirst()).memory());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyGiveWayToTheSearchForATrace(boolean inNextAttempt) {
        Exploration exploration = countAndFillDisk();
        if (inNextAttempt) {
            exploration.cancel();
            world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));
            exploration = start();
        }
        finishWithRoomFor(1, exploration);

        Outcome outcome = world.awaitRightOutcome(exploration);
        assertThat(outcome.missingPaths()).isZero();
        assertThat(outcome.work().resumedStates()).isPositive();
    }

    @Test
    void theAttemptEndsAndTheNewestStaysIfThatIsNotEnough() {
        Exploration exploration = countAndFillDisk();
        finishWithRoomFor(0, exploration);

        assertThat(exploration.outcome().exceptionNow())
                .matches(failure -> Failures.hasReason(failure, NoVerdictException.Reason.DISK_FULL));
        assertThat(checkpointsOnDisk()).isOne();
        assertThat(world.breaches).isEmpty();
    }

    @Test
    void theStatesOfAKilledAttemptAreDeletedBeforeTheNextNeedsTheirRoom() {
        SimulatedDisk disk = world.node(world.peers.getFirst()).disk;
        String leftBehind = CheckpointId.spillPrefix(0, 0) + "0";
        disk.write(leftBehind, new byte[1]);
        Exploration exploration = start();
        world.timeline.runUntil(() -> exploration.progress().states() > 0, Duration.ofHours(1));

        assertThat(disk.names()).as("the files beside the new attempt's").doesNotContain(leftBehind);
    }

    @Test
    void theLastTryStartsOverWithoutCheckpointsIfItsStatesNeedTheirRoom() {
        Exploration exploration = lastTryAfter(countAndFillDisk());
        finishWithRoomFor(0, exploration);

        assertThat(world.awaitRightOutcome(exploration).missingPaths()).isZero();
        assertThat(world.node(world.peers.getFirst()).disk.names()).isEmpty();
    }

    @Test
    void theLastTryKeepsTheNewestIfThatFits() {
        Exploration exploration = lastTryAfter(countAndFillDisk());
        finishWithRoomFor(1, exploration);

        assertThat(world.awaitRightOutcome(exploration).work().resumedStates()).isPositive();
        assertThat(checkpointsOnDisk()).isPositive();
    }

    @Test
    void theLastTryEndsIfNothingFits() {
        Exploration exploration = lastTryAfter(countAndFillDisk());
        finishWithRoomFor(-1, exploration);

        assertThat(exploration.outcome().exceptionNow())
                .matches(failure -> Failures.hasReason(failure, NoVerdictException.Reason.DISK_FULL));
    }

    @Test
    void aTryThatTheLogHasFencedLeavesTheNewest() {
        Exploration exploration = lastTryAfter(countAndFillDisk());
        world.catalog.refusing = true;
        finishWithRoomFor(0, exploration);

        assertThat(exploration.outcome()).isCompletedExceptionally();
        world.catalog.refusing = false;
        world.spillRefusal = null;
        ballast.close();
        assertThat(world.awaitRightOutcome(start()).work().resumedStates()).isPositive();
    }

    @Test
    void anAttemptAfterTheyWereGivenUpStartsOver() {
        Exploration exploration = lastTryAfter(countAndFillDisk());
        finishWithRoomFor(-1, exploration);
        world.spillRefusal = null;
        ballast.close();

        assertThat(world.awaitRightOutcome(start()).work().resumedStates()).isZero();
    }

    private Exploration lastTryAfter(Exploration earlier) {
        earlier.cancel();
        world.timeline.runUntil(earlier.outcome()::isDone, Duration.ofHours(1));
        return world.startCalmly(
                world.peers.subList(0, 1), world.peers.subList(1, 2), new PastFaults(false, true, Map.of()));
    }

    private Exploration countAndFillDisk() {
        world.lastResort = true;
        Exploration exploration = start();
        world.timeline.runUntil(() -> exploration.interim().isPresent(), Duration.ofHours(1));
        assertThat(checkpointsOnDisk()).isEqualTo(CheckpointLog.KEPT);
        world.spillRefusal = new NoVerdictException(NoVerdictException.Reason.DISK_FULL, "no room");
        return exploration;
    }

    private Exploration start() {
        return world.startCalmly(world.peers.subList(0, 1), world.peers.subList(1, 2));
    }

    /** Runs an attempt to its end. The coordinator has no memory for a search of its own. */
    private void finishWithRoomFor(int roomFor, Exploration exploration) {
        world.timeline.runUntil(
                () -> {
                    if (exploration.progress().phase() == Progress.Phase.TRACING) {
                        ballast.take(ballast.roomBytes());
                    } else {
                        ballast.close();
                    }
                    if (checkpointsOnDisk() <= roomFor) {
                        world.spillRefusal = null;
                    }
                    return exploration.outcome().isDone();
                },
                Duration.ofHours(1));
    }

    private long checkpointsOnDisk() {
        return world.node(world.peers.getFirst()).disk.names().stream()
                .filter(name -> name.startsWith("manifest-"))
                .count();
    }
}
