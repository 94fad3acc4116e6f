package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.cluster.policy.RunHistory;
import org.reachline.explore.Exploration;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;

/** A party that is long at one piece of work, such as a wide step or a large set, is told from one that is lost or hangs. */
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
            SearchSimulation world = new SearchSimulation(seed, task, 0, 3);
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

    @ParameterizedTest
    @CsvSource({"40, 0", "40, 100", "200, 0", "200, 100", "200, 300"})
    void theSearchWaitsForABusyCoordinator(int seconds, int workerSeconds) {
        for (int seed = 0; seed < 5; seed++) {
            SearchSimulation world = new SearchSimulation(seed, task, 0, 3);
            Exploration exploration = world.startCalmly(world.peers, List.of());
            runUntil(world, exploration, Progress.Phase.SEARCHING);
            world.node(world.peers.getLast())
                    .occupyWorkers(Duration.ofSeconds(workerSeconds).toNanos());
            world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofSeconds(1));
            world.node(world.peers.getFirst())
                    .occupyCoordinator(Duration.ofSeconds(seconds).toNanos());
            world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

            Outcomes.assertRight(world.space.task(), exploration.outcome().getNow(null));
        }
    }

    @Test
    void workersLeaveIfTheirBusyCoordinatorIsLost() {
        SearchSimulation world = new SearchSimulation(0, task, 0, 3);
        runUntil(world, world.startCalmly(world.peers, List.of()), Progress.Phase.SEARCHING);
        MemoryPool memory = world.node(world.peers.getLast()).memory();
        world.node(world.peers.getFirst()).occupyCoordinator(Duration.ofHours(1).toNanos());
        world.timeline.runUntil(() -> false, Duration.ofMinutes(5));
        assertThat(memory.usedBytes()).isPositive();

        world.node(world.peers.getFirst()).crash();
        world.timeline.runUntil(() -> false, Duration.ofSeconds(70));

        assertThat(memory.usedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "1, true", "1, false"})
    void aCountIsStuckOnlyIfItsWorkerHangs(int nodes, boolean hangs) {
        SearchSimulation world = new SearchSimulation(0, task, 0, nodes);
        world.space =
                new SmallSpace(new ClockSetSpace(task, new WorkLimits(2, 32)), 1, 0, true, (_, _) -> Optional.empty());
        Exploration exploration = world.startCalmly(world.peers, List.of());
        runUntil(world, exploration, Progress.Phase.COUNTING);
        SimulatedSearchNode node = world.node(world.peers.getLast());
        if (hangs) {
            node.hangWorkers(Duration.ofHours(1).toNanos());
        } else {
            node.occupyWorkers(Duration.ofHours(1).toNanos());
        }

        RunHistory history = new RunHistory(Estimate.UNKNOWN, 0);
        history.hold(nodes, 0);
        world.timeline.runUntil(
                () -> {
                    history.observe(exploration.progress(), world.timeline.nowNanos() / 1_000_000);
                    return history.stuck();
                },
                Duration.ofMinutes(5));

        assertThat(exploration.progress().phase()).isEqualTo(Progress.Phase.COUNTING);
        assertThat(history.stuck()).isEqualTo(hangs);
    }

    @ParameterizedTest
    @CsvSource({"3, worker", "3, hung", "3, coordinator", "1, worker", "1, hung", "1, coordinator"})
    void theWorkClockOfASilentSearchRunsUnlessItHangs(int nodes, String party) {
        SearchSimulation world = new SearchSimulation(0, task, 0, nodes);
        Exploration exploration = world.startCalmly(world.peers, List.of());
        runUntil(world, exploration, Progress.Phase.SEARCHING);
        long hourNanos = Duration.ofHours(1).toNanos();
        switch (party) {
            case "worker" -> world.peers.forEach(peer -> world.node(peer).occupyWorkers(hourNanos));
            case "hung" -> world.peers.forEach(peer -> world.node(peer).hangWorkers(hourNanos));
            default -> world.node(world.peers.getFirst()).occupyCoordinator(hourNanos);
        }
        world.timeline.runUntil(() -> false, Duration.ofMinutes(1));
        Progress before = exploration.progress();
        long beforeNanos = exploration.workClockNanos();

        world.timeline.runUntil(() -> false, Duration.ofMinutes(1));

        assertThat(exploration.progress()).isEqualTo(before);
        assertThat(exploration.workClockNanos() > beforeNanos).isEqualTo(!party.equals("hung"));
    }

    private static void runUntil(SearchSimulation world, Exploration exploration, Progress.Phase phase) {
        world.timeline.runUntil(() -> exploration.progress().phase() == phase, Duration.ofHours(1));
    }

    @Test
    void aNodeThatIsLostWhileItsWorkerIsBusyStillEndsTheAttempt() {
        SearchSimulation world = new SearchSimulation(0, task, 0, 3);
        Exploration exploration = world.startCalmly(world.peers, List.of());
        SimulatedSearchNode node = world.node(world.peers.getLast());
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
