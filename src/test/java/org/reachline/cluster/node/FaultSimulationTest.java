package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.model.task.CheckOptions;

/**
 * Random jobs under random faults. {@code -Dreachline.seeds=N} runs more seeds, and {@code -Dreachline.seed=S} starts
 * at S.
 */
class FaultSimulationTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 200);
    private static final long FAULTY_MILLIS = 40_000;
    private static final long LIMIT_MILLIS = 3_600_000;

    @Test
    void everyJobGetsItsRightResultOnceAndNothingIsLeftBehind() {
        runSeeds(_ -> {});
    }

    @Test
    void theSameHoldsIfEitherMethodMayAnswer() {
        runSeeds(simulation -> simulation.racing = true);
    }

    /** What a node says as it joins then arrives in several frames, as it does with hundreds of jobs. */
    @Test
    void theSameHoldsIfSessionsCarryFewMessagesAtOnce() {
        runSeeds(simulation -> simulation.windowMessages = simulation.time.random.nextInt(1, 6));
    }

    private static void runSeeds(Consumer<Simulation> setUp) {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            try {
                Simulation simulation = smallCluster(seed);
                setUp.accept(simulation);
                run(simulation, 12);
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed + " fails", failure);
            }
        });
    }

    @Test
    void theSameHoldsOnAThousandNodes() {
        run(new Simulation(FIRST_SEED, 1_000, 1, LedgerLimits.DEFAULT), 150);
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(smallCluster(7), 12)).isEqualTo(run(smallCluster(7), 12));
    }

    @Test
    void withoutTheFenceAStaleAttemptIsCaught() {
        assertThatThrownBy(() -> LongStream.range(0, 500).forEach(seed -> {
                    Simulation simulation = smallCluster(seed);
                    simulation.fenced = false;
                    run(simulation, 12);
                }))
                .hasMessageContaining("breaches of the fence");
    }

    private static Simulation smallCluster(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return new Simulation(seed, random.nextInt(1, 10), random.nextInt(1, 4), LedgerLimits.DEFAULT);
    }

    /** Returns the results, which hold the times at which they were reached. */
    private static List<Result> run(Simulation simulation, int jobs) {
        SimulatedTime time = simulation.time;
        simulation.unreliability = time.pick(List.of(0.0, 0.02, 0.1));
        for (int job = 0; job < jobs; job++) {
            time.after(time.random.nextLong(FAULTY_MILLIS), () -> submit(simulation));
        }
        for (int fault = time.random.nextInt(5, 25); fault > 0; fault--) {
            time.after(time.random.nextLong(FAULTY_MILLIS), () -> strike(simulation));
        }
        time.pass(FAULTY_MILLIS);
        simulation.unreliability = 0;
        simulation.finish(LIMIT_MILLIS);
        time.pass(20_000);
        simulation.finish(0);
        simulation.clients.forEach(FaultSimulationTest::checkResult);
        assertThat(simulation.attempts).noneMatch(SimulatedAttempt::running);
        assertThat(simulation.nodes).allMatch(node -> node.storedRuns.isEmpty());
        assertThat(simulation.catalog.durable.keySet())
                .noneMatch(key -> key.startsWith("checkpoints/") || key.startsWith("notes/"));
        assertThat(simulation.catalog.durable.keySet())
                .filteredOn(key -> key.startsWith("job/"))
                .hasSize(jobs);
        return simulation.clients.stream().map(SimulatedClient::result).toList();
    }

    private static void submit(Simulation simulation) {
        SimulatedTime time = simulation.time;
        List<SimulatedTask> tasks = time.random
                .ints(time.random.nextInt(1, 8), 0, 4 * simulation.nodes.size() + 20)
                .distinct()
                .mapToObj(FaultSimulationTest::task)
                .toList();
        CheckOptions options =
                new CheckOptions(time.chance(0.6), CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 1_000);
        SimulatedClient client = simulation.submit(
                "owner-" + time.random.nextInt(3),
                options,
                simulation.racing && options.reuse()
                        ? tasks.stream().map(FaultSimulationTest::composable).toList()
                        : tasks);
        if (time.chance(0.1)) {
            time.after(time.random.nextInt(5_000), () -> client.cancelling = true);
        }
    }

    /** A composition takes from a tenth of a second to a thousand seconds. */
    private static SimulatedTask composable(SimulatedTask task) {
        return task.composedIn(Math.pow(10, new SplittableRandom(~task.id()).nextDouble(-1, 3)));
    }

    /** Sizes run from a hundred states to thirty million. Those that are never entered may be unbounded. */
    private static SimulatedTask task(int id) {
        SplittableRandom random = new SplittableRandom(id);
        boolean entered = id % 7 != 0;
        long states = !entered && random.nextBoolean()
                ? SimulatedTask.UNBOUNDED
                : (long) Math.pow(10, random.nextDouble(2, 7.5));
        SimulatedTask task = SimulatedTask.of(id, (double) states);
        return !entered ? task.neverEntered() : random.nextBoolean() ? task.forecast(1) : task;
    }

    private static void strike(Simulation simulation) {
        SimulatedTime time = simulation.time;
        SimulatedNode node =
                time.chance(0.2) ? simulation.node(simulation.catalog.leader()) : time.pick(simulation.nodes);
        long millis = time.random.nextLong(200, 10_000);
        switch (time.random.nextInt(7)) {
            case 0, 1 -> {
                if (time.chance(0.5)) {
                    node.crash();
                } else {
                    node.kill();
                }
                time.after(millis, node::restart);
            }
            case 2, 3 -> node.pause(millis);
            case 4 -> cut(simulation, node, millis);
            case 5 -> simulation.catalog.elect(time.pick(simulation.members));
            default -> simulation.addNode(1);
        }
    }

    /** Cuts a node off from about half of the others, in one direction or both. */
    private static void cut(Simulation simulation, SimulatedNode node, long millis) {
        List<Simulation.Link> links = simulation.nodes.stream()
                .filter(other -> !other.equals(node))
                .flatMap(other -> Stream.of(new Simulation.Link(node, other), new Simulation.Link(other, node)))
                .filter(_ -> simulation.time.chance(0.5))
                .toList();
        simulation.cuts.addAll(links);
        simulation.time.after(millis, () -> links.forEach(simulation.cuts::remove));
    }

    private static void checkResult(SimulatedClient client) {
        if (client.cancelling && client.result().status() == Status.CANCELLED) {
            return;
        }
        long states = client.tasks.stream()
                .filter(SimulatedTask::entered)
                .mapToLong(SimulatedTask::states)
                .sum();
        assertThat(client.result())
                .isInstanceOfSatisfying(
                        Result.Complete.class,
                        complete -> assertThat(complete.states()).isEqualTo(states));
    }
}
