package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.forward.WordEncodings;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.model.task.Task;
import org.reachline.testing.ExactScans;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.ScannedLines;

/** Searches that turn from diagrams to zones on their way. {@code -Dsimulation.first=SEED -Dsimulation.seeds=N} tries other seeds. */
class TurnToZonesTest {
    private static final long FIRST_SEED = Long.getLong("simulation.first", 0);
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 240);

    @Test
    void everyAnswerIsRightWhateverFailsAroundTheTurn() {
        assertRightUnderFaults(TurnToZonesTest::taskOf, 7);
    }

    /** One marking of these lines has up to half of the states, and must fit in the memory. */
    @Test
    void soIsItWhereTheZonesAreProducts() {
        assertRightUnderFaults(
                seed -> seed % 8 > 0 ? Task.of(ExactScans.task(seed).model()) : ExactScans.task(seed), 3);
    }

    /** Every fourth search needs so many halves of a node's memory. */
    private static void assertRightUnderFaults(LongFunction<Task> tasks, int halves) {
        Multiset<Integer> runsByTurns = ConcurrentHashMultiset.create();
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();

        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            Task task = tasks.apply(seed);
            long states = PlainExplorer.explore(task).work().exploredStates();
            long bytesPerState = seed % 4 == 3 ? halves * SimulatedSearchNode.MEMORY_BYTES / 2 / states : 0;
            SearchSimulation world =
                    new SearchSimulation(seed, task, bytesPerState, 1 + (int) (seed % 5), false, seed % 7 < 3);
            if (!(world.space.real() instanceof ClockSetSpace)) {
                return;
            }
            LateTrial trial = new LateTrial(states * (1 + seed % 3) / 5);
            world.space = world.space.tryingZones(() -> trial);

            world.run();

            assertThat(world.breaches).as("seed %d", seed).isEmpty();
            assertThat(world.answers).as("seed %d", seed).isNotEmpty();
            world.answers.forEach(answer -> Outcomes.assertRight(task, answer));
            runsByTurns.add(Math.min(trial.turns, 2));
            if (trial.turns > 0) {
                reached.addAll(world.coverage.reached);
            }
        });

        // A search turns again if a fault has sent it back to diagrams.
        assertThat(runsByTurns.elementSet()).contains(1, 2);
        assertThat(reached.elementSet())
                .containsAll(List.of(Coverage.Feature.RESUMED, Coverage.Feature.REPAIRED, Coverage.Feature.SPILLED));
    }

    private static Task taskOf(long seed) {
        Task task = seed % 2 == 0 ? Task.of(ScannedLines.model(seed)) : SmallLines.task(seed);
        return seed % 8 > 0
                ? task
                : new Task(
                        task.model(),
                        task.entries(),
                        false,
                        RandomClaims.task(task.model(), seed).claims().subList(0, 2));
    }

    /** Zones win as soon as the search has so many states. */
    private static final class LateTrial implements EncodingTrial {
        private final long statesAtTurn;
        private long searchStates;
        private int turns;

        LateTrial(long statesAtTurn) {
            this.statesAtTurn = statesAtTurn;
        }

        @Override
        public boolean advance(long work, long states, int mostThreads) {
            searchStates = states;
            return false;
        }

        @Override
        public int wantedCores() {
            return 0;
        }

        @Override
        public boolean wins(int threads, int nodes) {
            return searchStates > statesAtTurn;
        }

        @Override
        public byte[] encoding() {
            turns++;
            return WordEncodings.zones();
        }

        @Override
        public long pendingWork() {
            return 0;
        }

        @Override
        public void close() {
            searchStates = 0;
        }
    }
}
