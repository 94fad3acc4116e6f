package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

/** An owner stops answering while the owners search backwards for a path. */
class LostOwnerTest {
    private final Task task = Task.of(Models.parse("""
            module Plant {
              place left = 3000, done, a = 1, b, c = 1, d, e = 1, f
              transition count : left[1, inf] -> done
              transition one : a[1, inf] -> b  transition two : c[1, inf] -> d  transition three : e[1, inf] -> f }
            configuration Line { instance plant : Plant }
            """));

    @Test
    void theAttemptIsRepeatedIfTheStatesFitOnlySeveralNodes() {
        long states = PlainExplorer.explore(task).work().exploredStates();

        assertThat(afterTheLoss(SimulatedSearchNode.MEMORY_BYTES * 9 / 8 / states)
                        .outcome())
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withCauseInstanceOf(InterruptedAttemptException.class);
    }

    @Test
    void theCoordinatorFindsThePathAloneIfTheyFitItsNode() {
        Outcomes.assertRight(task, afterTheLoss(0).outcome().getNow(null));
    }

    private Exploration afterTheLoss(long bytesPerState) {
        // With this seed the search backwards begins at once.
        SearchSimulation world = new SearchSimulation(3, task, bytesPerState, 4);
        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(
                () -> world.coverage.reached.contains(Coverage.Feature.JUDGED_ON_SEVERAL_NODES), Duration.ofHours(1));
        assertThat(exploration.outcome()).isNotDone();
        world.node(world.peers.getLast()).crash();
        // So the coordinator misses the answer before its own search has got far.
        for (int pauses = 0; pauses < 30; pauses++) {
            world.node(world.peers.getFirst()).pause(Duration.ofSeconds(20).toNanos());
            world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofMillis(20_001));
        }
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));
        return exploration;
    }
}
