package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;

class ShrinkingTest {
    /** A grid, and then a long chain. */
    private final Task task = Task.of(Models.parse("""
            module Plant {
              place a = 4, b = 4, c = 4, done, tail, rest
              transition countA : a -> done
              transition countB : b -> done
              transition countC : c -> done
              transition turn : 12 * done -> 3000 * tail
              transition follow : tail -> rest }
            configuration Line { instance plant : Plant }
            """));

    @Test
    void aWorkerThatHasGivenItsShardsAwayIsReplacedWithItsTables() {
        // The work of packed states is their number, so the chain is narrow.
        SearchSimulation world = LongStream.range(0, 100)
                .mapToObj(seed -> new SearchSimulation(seed, task, 0, 3))
                .filter(drawn -> drawn.space.real() instanceof PackedSpace)
                .findFirst()
                .orElseThrow();
        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        Outcomes.assertRight(task, exploration.outcome().getNow(null));
        assertThat(world.coverage.reached).contains(Coverage.Feature.SHRANK);
        assertThat(world.coverage.joined.entrySet())
                .as("two at first, and then their replacements")
                .anyMatch(workers -> workers.getCount() > 2);
    }

    @Test
    void theLossOfANodeThatStillHoldsStatesInterruptsTheSearchAtOnce() {
        SearchSimulation world = new SearchSimulation(1, task, 0, 3);
        Exploration exploration = startAndShrink(world);
        Peer leaver = world.peers.getLast();
        world.node(leaver).pause(Duration.ofDays(1).toNanos());
        exploration.lose(leaver);
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofSeconds(10));

        assertThat(exploration.outcome()).isCompletedExceptionally();
        assertThat(exploration.outcome().exceptionNow()).isInstanceOf(InterruptedAttemptException.class);
    }

    @Test
    void theLossOfANodeThatHasHandedItsStatesOverCostsNothing() {
        SearchSimulation world = new SearchSimulation(1, task, 0, 3);
        Exploration exploration = startAndShrink(world);
        Peer leaver = world.peers.getLast();
        world.timeline.runUntil(() -> exploration.progress().states() > 2_000, Duration.ofHours(1));
        assertThat(exploration.progress().phase()).isEqualTo(Progress.Phase.SEARCHING);
        world.node(leaver).crash();
        exploration.lose(leaver);
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        Outcomes.assertRight(task, exploration.outcome().getNow(null));
    }

    private static Exploration startAndShrink(SearchSimulation world) {
        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(() -> exploration.progress().states() > 20, Duration.ofHours(1));
        exploration.resize(List.of(new Assignment.Member(world.peers.getFirst(), 1)));
        return exploration;
    }

    @Test
    void ownersThatOnlySeekAPathLeaveTheNodesThatAreTakenAway() {
        Task deep = Task.of(Models.parse("""
                module Plant {
                  place left = 3000, done, lit = 1, dark
                  transition count : left[1, inf] -> done
                  transition dim : lit[2, 2] -> dark }
                configuration Line { instance plant : Plant }
                """));
        // With this seed the search backwards would begin at once.
        SearchSimulation world = new SearchSimulation(3, deep, 0, 3);
        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(() -> exploration.progress().phase() == Progress.Phase.COUNTING, Duration.ofHours(1));
        exploration.resize(List.of(new Assignment.Member(world.peers.getFirst(), 1)));
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        Outcomes.assertRight(deep, exploration.outcome().getNow(null));
        assertThat(world.coverage.reached).doesNotContain(Coverage.Feature.JUDGED_ON_SEVERAL_NODES);
    }
}
