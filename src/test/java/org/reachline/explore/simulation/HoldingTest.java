package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Exploration;
import org.reachline.testing.Outcomes;

class HoldingTest {
    /** An owner that began one round more would wait in it for the others, until its time limit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allOwnersHoldAfterTheSameRoundWhenNothingFails(boolean scouts) {
        long inRounds = LongStream.range(0, 60)
                .parallel()
                .filter(seed -> {
                    SearchSimulation world =
                            new SearchSimulation(seed, SmallLines.task(seed), 0, 2 + (int) (seed % 5), scouts);
                    Exploration exploration = world.startCalmly(world.peers, List.of());
                    world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

                    Outcomes.assertRight(
                            world.space.task(), exploration.outcome().getNow(null));
                    world.coverage
                            .lastRounds
                            .rowMap()
                            .forEach((epoch, rounds) -> assertThat(Set.copyOf(rounds.values()))
                                    .as("seed %d, epoch %d", seed, epoch)
                                    .hasSize(1));
                    return !world.coverage.lastRounds.isEmpty();
                })
                .count();

        assertThat(inRounds).isGreaterThanOrEqualTo(15);
    }
}
