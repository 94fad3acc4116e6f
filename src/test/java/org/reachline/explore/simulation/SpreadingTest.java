package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Exploration;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.StateSpace;
import org.reachline.model.Claim;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Task;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

class SpreadingTest {
    private static final Claim ALWAYS_ENDS =
            new Claim.Holds(StateFormula.allGlobally(StateFormula.existsFinally(new StateFormula.Deadlock())));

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
        SearchSimulation world = newWorld(seed, UnaryOperator.identity());

        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        assertThat(world.coverage.reached).contains(Coverage.Feature.SHRANK);
        assertThat(exploration.outcome()).isCompleted();
        Outcomes.assertRight(task, exploration.outcome().join());
    }

    /** Thin sets are searched a state at a time, which shows no work for a round. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void aWideSearchThatShowsNoWorkIsNotTakenForAChain(long seed) {
        SearchSimulation world = newWorld(
                seed,
                real -> changing(
                        StateSpace.class,
                        real,
                        "newShards",
                        shards -> changing(MemoryShards.class, (MemoryShards) shards, "pendingWork", _ -> 0L)));

        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        assertThat(exploration.outcome()).isCompleted();
        Outcomes.assertRight(task, exploration.outcome().join());
    }

    /** The states seem few and fit into what one node has left, but not beside their moves. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void aSearchThatOutgrowsOneNodeAfterItsCountTakesTheRestOfItsGroup(long seed) {
        Task judged = new Task(task.model(), task.entries(), false, List.of(ALWAYS_ENDS));
        long states = PlainExplorer.explore(task).work().exploredStates();
        SearchSimulation world =
                new SearchSimulation(seed, judged, SimulatedSearchNode.MEMORY_BYTES * 3 / 40 / states, 6);
        world.peers.forEach(peer -> world.node(peer).memory().reserve(SimulatedSearchNode.MEMORY_BYTES * 9 / 10));
        world.space = new SmallSpace(
                world.space.real(), 1 << 30, world.space.bytesPerState(), world.space.inRounds(), world.space.scouts());

        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        assertThat(exploration.outcome()).isCompleted();
        Outcomes.assertRight(judged, exploration.outcome().join());
    }

    @ParameterizedTest
    @CsvSource({"0, 5", "0, 0", "1, 5", "2, 0", "3, 2", "4, 5", "5, 0", "6, 1"})
    void aNodeWithLittleMemoryGetsFewStates(long seed, int small) {
        SearchSimulation world = newWorld(seed, UnaryOperator.identity());
        world.node(world.peers.get(small)).memory().reserve(SimulatedSearchNode.MEMORY_BYTES * 9 / 10);

        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.awaitRightOutcome(exploration);
    }

    /** The three nodes have twice the memory that it needs. */
    @Test
    void aDeepSearchFitsEqualNodes() {
        assertDeepSearchFits(List.of(70, 70, 70));
    }

    @Test
    @KnownIssue(because = "stretches are dealt without regard to memory", failsWith = "the deep search fits")
    void aDeepSearchFitsUnequalNodes() {
        assertDeepSearchFits(List.of(100, 100, 10));
    }

    private static void assertDeepSearchFits(List<Integer> percents) {
        Task deep = SimulationTest.deepLine();
        long bytes = SimulatedSearchNode.MEMORY_BYTES;
        SearchSimulation world = new SearchSimulation(
                1, deep, bytes / PlainExplorer.explore(deep).work().exploredStates(), 3, true);
        for (int node = 0; node < percents.size(); node++) {
            world.node(world.peers.get(node)).memory().reserve(bytes - bytes * percents.get(node) / 100);
        }

        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        assertThat(exploration.outcome()).as("the deep search fits").isCompleted();
    }

    private SearchSimulation newWorld(long seed, UnaryOperator<StateSpace> change) {
        long states = PlainExplorer.explore(task).work().exploredStates();
        SearchSimulation world = new SearchSimulation(seed, task, 3 * SimulatedSearchNode.MEMORY_BYTES / states, 6);
        SmallSpace drawn = world.space;
        // The frontier alone never calls for a second owner.
        world.space = new SmallSpace(
                change.apply(drawn.real()), 1 << 30, drawn.bytesPerState(), drawn.inRounds(), drawn.scouts());
        return world;
    }

    /** Changes what one method returns. */
    private static <T> T changing(Class<T> type, T real, String name, UnaryOperator<Object> change) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            try {
                Object result = method.invoke(real, arguments);
                return method.getName().equals(name) ? change.apply(result) : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
