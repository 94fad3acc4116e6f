package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Exploration;
import org.reachline.task.Task;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

class SpreadingTest {
    /** A long chain, on which a group shrinks, and then a grid. */
    private final Task task = Task.of(Models.parse("""
            module Plant {
              place lead = 400, ready, a, b, c
              transition follow : lead -> ready
              transition turn : 400 * ready -> 17 * a + 17 * b + 17 * c
              transition countA : a ->
              transition countB : b ->
              transition countC : c -> }
            configuration Line { instance plant : Plant }
            """));

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void aSearchThatOutgrowsOneNodeTakesTheRestOfItsGroup(long seed) {
        long states = PlainExplorer.explore(task).work().exploredStates();
        Simulation world = new Simulation(seed, task, 3 * SimulatedNode.MEMORY_BYTES / states, 6);
        SmallSpace drawn = world.space;
        // The frontier alone never calls for a second owner.
        world.space = new SmallSpace(drawn.real(), 1 << 30, drawn.bytesPerState(), drawn.inRounds(), drawn.scouts());

        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        assertThat(world.coverage.reached).contains(Coverage.Feature.SHRANK);
        assertThat(exploration.outcome()).isCompleted();
        Outcomes.assertRight(task, exploration.outcome().join());
    }
}
