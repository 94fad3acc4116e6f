package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.shard.Scout;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

/** A scout costs a search neither its verdict nor its checkpoint. */
class ScoutingTest {
    private final Task task = SimulationTest.deepLine();
    private final AtomicInteger scouts = new AtomicInteger();

    /** Works for ever, unless its work fails. */
    private record EndlessScout(Runnable work, Runnable closing) implements Scout {
        @Override
        public boolean advance() {
            work.run();
            return true;
        }

        @Override
        public Optional<byte[]> encoding() {
            return Optional.empty();
        }

        @Override
        public void close() {
            closing.run();
        }
    }

    @Test
    void aSearchGoesOnWithoutAScoutThatFails() {
        SearchSimulation world = newWorld(0);
        world.space = world.space.scoutingBy(_ -> new EndlessScout(
                () -> {
                    throw new OutOfMemoryError("Java heap space");
                },
                scouts::incrementAndGet));

        finish(world, world.startCalmly(world.peers.subList(0, 1), List.of()));

        assertThat(scouts).hasValue(1);
    }

    @Test
    void aScoutGivesUpItsMemoryToTheSearch() {
        long states = PlainExplorer.explore(task).work().exploredStates();
        SearchSimulation world = newWorld(SimulatedSearchNode.MEMORY_BYTES / 4 / states);
        world.space = world.space.scoutingBy(pool -> {
            MemoryAccount memory = new MemoryAccount(pool);
            memory.take(memory.roomBytes());
            scouts.incrementAndGet();
            return new EndlessScout(() -> {}, memory::close);
        });

        finish(world, world.startCalmly(world.peers.subList(0, 1), List.of()));

        assertThat(scouts).hasValue(1);
    }

    @Test
    void aSearchThatResumesOnMoreCoresKeepsItsCheckpoint() {
        SearchSimulation world = newWorld(0);
        List<Peer> first = world.peers.subList(0, 1);
        Exploration alone = world.startCalmly(first, List.of());
        world.timeline.runUntil(() -> world.catalog.commits() == 2, Duration.ofHours(1));
        assertThat(alone.outcome()).isNotDone();
        world.restart(world.node(first.getFirst()));

        Exploration resumed = world.startCalmly(world.peers, List.of());
        finish(world, resumed);

        assertThat(resumed.outcome().join().work().resumedStates()).isPositive();
        assertThat(world.coverage.reached).contains(Coverage.Feature.RESUMED_STRETCHES);
    }

    @Test
    void aSearchThatGetsMoreCoresSavesItsWorkFirst() {
        SearchSimulation world = newWorld(0);
        List<Peer> first = world.peers.subList(0, 1);
        world.startCalmly(first, List.of());
        world.timeline.runUntil(() -> world.catalog.commits() == 1, Duration.ofHours(1));
        world.restart(world.node(first.getFirst()));
        Exploration resumed = world.startCalmly(first, List.of());
        world.timeline.runUntil(
                () -> resumed.progress().usefulCores() > 1
                        && resumed.progress().states() > world.catalog.savedStates() + 100,
                Duration.ofHours(1));
        long found = resumed.progress().states();

        resumed.resize(
                world.peers.stream().map(peer -> new Assignment.Member(peer, 1)).toList());
        world.timeline.runUntil(
                () -> world.coverage.reached.contains(Coverage.Feature.RESUMED_STRETCHES), Duration.ofHours(1));

        assertThat(world.coverage.reached).contains(Coverage.Feature.RESUMED_STRETCHES);
        assertThat(world.catalog.savedStates()).isGreaterThanOrEqualTo(found);
        finish(world, resumed);
    }

    private SearchSimulation newWorld(long bytesPerState) {
        return LongStream.range(0, 100)
                .mapToObj(seed -> new SearchSimulation(seed, task, bytesPerState, 3, true))
                .filter(drawn -> drawn.space.real() instanceof ClockSetSpace)
                .findFirst()
                .orElseThrow();
    }

    private void finish(SearchSimulation world, Exploration exploration) {
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));
        assertThat(exploration.outcome()).isCompleted();
        Outcomes.assertRight(task, exploration.outcome().join());
    }
}
