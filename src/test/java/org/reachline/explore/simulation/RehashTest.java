package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.reachline.explore.Exploration;
import org.reachline.explore.group.SearchLimits;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.testing.Models;

/** Near the end of a search, a move costs more than it can still gain. */
class RehashTest {
    private final Task task = Task.of(Models.parse("""
            module Counter(n) { place left = n, done  transition count : left -> done }
            configuration Band { instance a : Counter(500)  instance b : Counter(3)  instance c : Counter(3) }
            """));

    private int surveys;

    /** The space asks for another function at every survey, as packed states do near their end. */
    @Test
    void aGroupThatDoesNotGrowKeepsItsFunctionOnceMostStatesAreStored() {
        SearchSimulation world = new SearchSimulation(1, task, 0, 3);
        StateSpace packed = new PackedSpace(task, new PackedGraphs(task, Store.NONE), new WorkLimits(8, 256));
        StateSpace small = new SmallSpace(packed, 4, 0, false, (_, _) -> Optional.empty());
        StateSpace fickle =
                Reflection.newProxy(StateSpace.class, (proxy, method, arguments) -> switch (method.getName()) {
                    case "divide" ->
                        new Division(
                                Ints.toByteArray(4 + surveys++ % 3),
                                ((Division) method.invoke(small, arguments)).shares());
                    case "under" -> proxy;
                    case "equals" -> true;
                    default -> method.invoke(small, arguments);
                });

        world.space = new SmallSpace(fickle, 1, 0, false, world.space.scouts());
        world.checkpointMillis = Duration.ofDays(1).toMillis();
        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(() -> exploration.progress().states() > 1_000, Duration.ofHours(1));
        int surveysBefore = surveys;
        world.coverage.reached.clear();

        world.awaitRightOutcome(exploration);

        assertThat(surveys).isGreaterThan(surveysBefore);
        assertThat(world.coverage.reached).doesNotContain(Coverage.Feature.CHANGED_FUNCTION);
    }

    @Test
    void aGroupIsNotBalancedAnewWhileItsFrontierEbbs() {
        Task grid = Task.of(Models.parse("""
        module Counter { place left = 7, done  transition count : left -> done }
        configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter  instance d : Counter }
        """));
        for (long seed = 0; seed < 12; seed++) {
            SearchSimulation world = new SearchSimulation(seed, grid, 0, 3);
            world.limits =
                    new SearchLimits(1 << 16, 1 << 16, 4, 4, 0, 1_000_000, 0, Long.MAX_VALUE, 6, 0, Long.MAX_VALUE);
            world.space = new SmallSpace(
                    new PackedSpace(grid, new PackedGraphs(grid, Store.NONE), new WorkLimits(8, 256)),
                    4,
                    0,
                    false,
                    (_, _) -> Optional.empty());
            world.checkpointMillis = Duration.ofDays(1).toMillis();
            Exploration exploration = world.startCalmly(world.peers, List.of());
            world.timeline.runUntil(() -> exploration.progress().states() > 3_850, Duration.ofHours(1));
            world.coverage.reached.clear();

            world.awaitRightOutcome(exploration);

            assertThat(world.coverage.reached).as("seed %d", seed).doesNotContain(Coverage.Feature.SURVEYED);
        }
    }
}
