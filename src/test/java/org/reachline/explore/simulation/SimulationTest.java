package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.testing.Outcomes;
import org.reachline.testing.RandomModels;

/** {@code -Dsimulation.first=SEED -Dsimulation.seeds=N} replays a failure, or tries more seeds. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.first", 0);
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 300);
    // Few of these small graphs stay wide for long enough to be given other weights.
    private static final int UNEVEN_FACTOR = 3;
    private static final int GRID_NODES = 72;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyAnswerIsRightWhateverFails(boolean uneven) {
        List<String> failures = LongStream.range(FIRST_SEED, FIRST_SEED + (uneven ? UNEVEN_FACTOR : 1) * (long) SEEDS)
                .parallel()
                .mapToObj(seed -> failureOf(seed, uneven))
                .flatMap(Optional::stream)
                .toList();
        assertThat(failures).as("%d seeds failed", failures.size()).isEmpty();
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 5; seed++) {
            Simulation first = simulate(seed, false);
            Simulation second = simulate(seed, false);
            assertThat(second.timeline.added()).isEqualTo(first.timeline.added());
            assertThat(second.answers).isEqualTo(first.answers);
        }
    }

    @Test
    void someRunsResumeFromACheckpoint() {
        assertThat(LongStream.range(0, 100)
                        .anyMatch(seed ->
                                simulate(seed, false).answers.getFirst().work().resumedStates() > 0))
                .isTrue();
    }

    @Test
    void someUnevenNodesAreGivenOtherWeights() {
        assertThat(LongStream.range(0, 300)
                        .filter(seed -> simulate(seed, true).reweighings > 0)
                        .limit(10))
                .hasSize(10);
    }

    private static Simulation simulate(long seed, boolean uneven) {
        Simulation simulation = new Simulation(
                seed, RandomModels.task(seed), seed % 50 == 49 ? GRID_NODES : 1 + (int) (seed % 6), uneven);
        simulation.run();
        return simulation;
    }

    private static Optional<String> failureOf(long seed, boolean uneven) {
        try {
            Simulation simulation = simulate(seed, uneven);
            assertThat(simulation.breaches).as("breaches").isEmpty();
            assertThat(simulation.answers).as("answers").isNotEmpty();
            simulation.answers.forEach(answer -> Outcomes.assertRight(simulation.task, answer));
            return Optional.empty();
        } catch (AssertionError | RuntimeException e) {
            return Optional.of("seed " + seed + ": " + e);
        }
    }
}
