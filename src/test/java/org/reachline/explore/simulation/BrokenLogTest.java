package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Exploration;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.testing.Models;

/** The checkpoints of an untimed search share a log, and must do without one that has a gap. */
class BrokenLogTest {
    private final Task task = Task.of(Models.parse("""
            module Counter { place left = 29, done  transition count : left -> done }
            configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter }
            """));

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSearchSavesAgainOnceItsDiskHasRoom(int owners) {
        packedWorlds().forEach(world -> {
            Exploration search = world.startCalmly(world.peers.subList(0, owners), world.peers);
            SimulatedDisk disk = world.node(world.peers.getFirst()).disk;
            runUntil(world, () -> world.catalog.commits() == 2);
            disk.full = true;
            runUntil(world, () -> disk.refused.stream().anyMatch(name -> name.contains("-log-")));
            disk.full = false;

            assertSavesAgain(world, search);
        });
    }

    @Test
    void aSearchSavesAgainThoughAllCopiesOfItsLogAreLost() {
        packedWorlds().forEach(world -> {
            Exploration search = world.startCalmly(world.peers.subList(0, 2), world.peers);
            runUntil(world, () -> world.catalog.commits() == 2);
            world.peers.forEach(peer -> world.node(peer).disk.wipe());

            assertSavesAgain(world, search);
        });
    }

    @Test
    void aSearchWhoseDisksStayFullEndsInMemory() {
        packedWorlds().forEach(world -> {
            Exploration search = world.startCalmly(world.peers.subList(0, 2), world.peers);
            runUntil(world, () -> world.catalog.commits() == 2);
            world.peers.forEach(peer -> world.node(peer).disk.full = true);

            world.awaitRightOutcome(search);
        });
    }

    private static void assertSavesAgain(SearchSimulation world, Exploration search) {
        // The first may have been on its way before the fault.
        int wanted = world.catalog.commits() + 2;
        runUntil(world, () -> world.catalog.commits() == wanted);
        assertThat(search.outcome()).isNotDone();
        long saved = world.catalog.savedStates();
        world.peers.forEach(peer -> world.restart(world.node(peer)));

        Exploration next = world.startCalmly(List.of(world.peers.getLast()), world.peers);
        runUntil(world, () -> next.progress().phase() == Progress.Phase.SEARCHING);
        assertThat(next.progress().states()).isGreaterThanOrEqualTo(saved);
        world.awaitRightOutcome(next);
    }

    private static void runUntil(SearchSimulation world, BooleanSupplier reached) {
        world.timeline.runUntil(reached, Duration.ofHours(1));
        assertThat(reached.getAsBoolean()).isTrue();
    }

    private Stream<SearchSimulation> packedWorlds() {
        return LongStream.iterate(0, seed -> seed + 1)
                .mapToObj(seed -> new SearchSimulation(seed, task, 0, 3))
                .filter(world -> world.space.real() instanceof PackedSpace)
                .limit(4)
                .map(BrokenLogTest::slowed);
    }

    /** The search lasts for many checkpoints, and never starts again for its encoding. */
    private static SearchSimulation slowed(SearchSimulation world) {
        Task untimed = world.space.task();
        PackedSpace slow = new PackedSpace(untimed, new PackedGraphs(untimed, Store.NONE), new WorkLimits(1, 1024));
        world.space = new SmallSpace(slow, 1, 0, false, (_, _) -> Optional.empty());
        return world;
    }
}
