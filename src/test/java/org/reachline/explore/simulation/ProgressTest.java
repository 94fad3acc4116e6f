package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Exploration;

class ProgressTest {
    /** These searches move shards, outgrow their encodings and change to stretches. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCountNeverFallsWhenNothingFails(boolean free) {
        LongStream.range(0, 24).parallel().forEach(seed -> {
            SearchSimulation world =
                    new SearchSimulation(seed, SmallLines.task(seed), 0, 2 + (int) (seed % 5), true, free);
            Exploration exploration = world.startCalmly(world.peers, List.of());
            List<Long> shown = new ArrayList<>(List.of(0L));
            world.timeline.runUntil(
                    () -> {
                        if (exploration.progress().states() != shown.getLast()) {
                            shown.add(exploration.progress().states());
                        }
                        return exploration.outcome().isDone();
                    },
                    Duration.ofHours(1));

            assertThat(shown)
                    .as("seed %d", seed)
                    .isSorted()
                    .endsWith(exploration.outcome().getNow(null).work().exploredStates());
        });
    }
}
