package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.explore.Exploration;
import org.reachline.task.Task;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;

/** A worker that is long at one piece of work, such as a wide step or a large set, is told from a lost one. */
class BusyWorkerTest {
    private final Task task = Task.of(Models.parse("""
            module Plant {
              place a = 8, b = 8, c = 8
              transition one : a[1, inf] ->  transition two : b[1, inf] ->  transition three : c[1, inf] -> }
            configuration Line { instance plant : Plant }
            """));

    @ParameterizedTest
    @CsvSource({"0, 20", "0, 100", "2, 20", "2, 100"})
    void theSearchWaitsForIt(int node, int seconds) {
        for (int seed = 0; seed < 5; seed++) {
            Simulation world = new Simulation(seed, task, 0, 3);
            Exploration exploration = world.startCalmly(world.peers, List.of());
            for (int spells = 0; spells < 20 && !exploration.outcome().isDone(); spells++) {
                world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofSeconds(2));
                world.node(world.peers.get(node))
                        .occupyWorkers(Duration.ofSeconds(seconds).toNanos());
                world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofSeconds(seconds));
            }
            world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

            Outcomes.assertRight(world.space.task(), exploration.outcome().getNow(null));
        }
    }

    @Test
    void aNodeThatIsLostWhileItsWorkerIsBusyStillEndsTheAttempt() {
        Simulation world = new Simulation(0, task, 0, 3);
        Exploration exploration = world.startCalmly(world.peers, List.of());
        SimulatedNode node = world.node(world.peers.getLast());
        node.occupyWorkers(Duration.ofHours(1).toNanos());
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofMinutes(2));
        assertThat(exploration.outcome()).isNotDone();

        node.crash();
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofMinutes(1));

        assertThat(exploration.outcome())
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("a node does not answer");
    }
}
