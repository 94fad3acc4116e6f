package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.reachline.explore.Exploration;
import org.reachline.explore.group.SearchLimits;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.testing.Models;

/** When a search does without some of the nodes that it is given. */
class GroupSizeTest {
    private static final Task GRID = Task.of(Models.parse("""
            module Counter { place left = 13, done  transition count : left -> done }
            configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter  instance d : Counter }
            """));

    private static final int GRID_STATES = 14 * 14 * 14 * 14;

    /** Simulated work takes no processor time, so no group gains anything. */
    @Test
    void aGroupWithNothingToGainGivesItsNodesBack() {
        for (long seed = 0; seed < 4; seed++) {
            SearchSimulation world = worldOf(seed, 4, Duration.ofSeconds(3).toNanos(), 0);
            world.spreads = false;
            Exploration search = world.startCalmly(world.peers, List.of());
            world.timeline.runUntil(
                    () -> world.coverage.reached.contains(Coverage.Feature.SHRANK), Duration.ofHours(1));

            assertThat(world.coverage.reached).contains(Coverage.Feature.GREW, Coverage.Feature.SHRANK);
            assertThat(search.progress().usefulCores()).isOne();
            assertThat(search.progress().frontier())
                    .as("wide enough for all nodes")
                    .isGreaterThan(12);
            world.awaitRightOutcome(search);
        }
    }

    /** Its states need two nodes. It first gives them back, and must then take them again. */
    @Test
    void aGroupWithNothingToGainStillGetsTheNodesThatItsStatesNeed() {
        SearchSimulation world = worldOf(0, 4, Duration.ofSeconds(3).toNanos(), 0);
        world.spreads = false;
        world.space = world.space.demanding(3 * SimulatedSearchNode.MEMORY_BYTES / 2 / GRID_STATES);
        Exploration search = world.startCalmly(world.peers, List.of());

        world.awaitRightOutcome(search);

        assertThat(world.coverage.reached).contains(Coverage.Feature.SHRANK);
    }

    @Test
    void aSpreadSearchKeepsItsOwnersThoughTheyGainNothing() {
        SearchSimulation world = worldOf(0, 4, Duration.ofSeconds(3).toNanos(), 0);
        Exploration search = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(() -> search.progress().states() > 10_000, Duration.ofHours(1));

        assertThat(world.timeline.nowNanos()).isGreaterThan(2 * world.limits.gainlessNanos());
        assertThat(world.coverage.reached).doesNotContain(Coverage.Feature.SHRANK);
    }

    @Test
    void aSpreadSearchKeepsItsOwnersWhileItsFrontierWidens() {
        for (long seed = 0; seed < 12; seed++) {
            SearchSimulation world = worldOf(seed, 16, Long.MAX_VALUE, 0);
            Exploration search = world.startCalmly(world.peers, List.of());
            world.timeline.runUntil(() -> search.progress().states() > 1_000, Duration.ofHours(1));

            assertThat(world.coverage.reached).as("seed %d", seed).doesNotContain(Coverage.Feature.SHRANK);
            world.awaitRightOutcome(search);
        }
    }

    @Test
    void aShortSearchIsNotBalancedAnew() {
        for (long seed = 0; seed < 4; seed++) {
            SearchSimulation world =
                    worldOf(seed, 4, Long.MAX_VALUE, Duration.ofMinutes(5).toNanos());
            world.awaitRightOutcome(world.startCalmly(world.peers, List.of()));

            assertThat(world.coverage.reached).doesNotContain(Coverage.Feature.SURVEYED, Coverage.Feature.SHRANK);
        }
    }

    private static SearchSimulation worldOf(long seed, int statesPerOwner, long gainlessNanos, long settlingNanos) {
        SearchSimulation world = new SearchSimulation(seed, GRID, 0, 3);
        world.limits = new SearchLimits(
                1 << 16,
                1 << 16,
                4,
                4,
                0,
                Duration.ofSeconds(1).toNanos(),
                settlingNanos,
                gainlessNanos,
                6,
                0,
                Long.MAX_VALUE);
        world.space = new SmallSpace(
                new PackedSpace(GRID, new PackedGraphs(GRID, Store.NONE), new WorkLimits(8, 256)),
                statesPerOwner,
                0,
                false,
                (_, _) -> Optional.empty());
        world.checkpointMillis = Duration.ofDays(1).toMillis();
        return world;
    }
}
