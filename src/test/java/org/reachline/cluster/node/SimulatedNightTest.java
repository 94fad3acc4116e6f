package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Whole nights against the bound that their total work and their longest task set. No schedule can reach that bound: it
 * charges nothing for sub-linear speed-up, and a group is slowed by its slowest member.
 */
@Execution(ExecutionMode.CONCURRENT)
class SimulatedNightTest {
    @ParameterizedTest
    @CsvSource({
        "WARM, 400, 1, 2.6",
        "COLD, 400, 1, 2.7",
        "HEAVY, 400, 1, 3.2",
        "GIANT, 400, 1, 2.2",
        "TRANSFER, 400, 1, 2.3",
        "PALLETS, 400, 1, 1.9",
        "WIDE_PALLETS, 400, 1, 3.5",
        "WARM, 100, 1, 2.8",
        "WARM, 25, 1, 1.6",
        "WARM, 1, 32, 1.5"
    })
    void aNightEndsWithinAFactorOfItsBound(SimulatedNight.Kind kind, int nodes, int threads, double factor) {
        for (long seed = 11; seed <= 12; seed++) {
            SimulatedNight night = new SimulatedNight(seed, kind, nodes, threads).run();
            assertThat(night.seconds()).isBetween(night.workAndPathSeconds(), factor * night.workAndPathSeconds());
        }
    }

    @Test
    void warmNightsDoBetterOnAverageThanTheWorstMay() {
        assertThat(LongStream.rangeClosed(11, 14)
                        .mapToObj(seed -> new SimulatedNight(seed, SimulatedNight.Kind.WARM, 400, 1).run())
                        .mapToDouble(night -> night.seconds() / night.workAndPathSeconds())
                        .average()
                        .orElseThrow())
                .isLessThan(2.4);
    }

    @Test
    void halfOfTheRevisionsAreAnsweredInThreeSecondsAndNoTaskIsRestarted() {
        SimulatedNight night = new SimulatedNight(13, SimulatedNight.Kind.HEAVY, 400, 1).run();
        assertThat(night.revisionSeconds(0.5)).isLessThan(3);
        assertThat(night.cluster.attempts).allMatch(attempt -> attempt.resumedStates == 0);
        assertThat(night.moves()).isLessThan(2 * night.cluster.attempts.size());
    }

    @ParameterizedTest
    @EnumSource
    void noTaskHoldsFewCoresBesideIdleOnesForOverThreeSeconds(SimulatedNight.Kind kind) {
        assertThat(new SimulatedNight(14, kind, 400, 1).runAndWatchIdleCores()).isLessThanOrEqualTo(3);
    }

    @Test
    void tasksThatDoNotAllFitInMemorySeldomRunOutOfIt() {
        SimulatedNight night = new SimulatedNight(11, SimulatedNight.Kind.BULKY, 400, 1).run();
        assertThat(night.cluster.attempts)
                .filteredOn(SimulatedAttempt::ranOutOfMemory)
                .hasSizeLessThan(5);
    }

    @Test
    void aNodeKilledEveryTenSecondsCostsAQuarterAtMost() {
        double calm = 0;
        double struck = 0;
        for (long seed = 11; seed <= 13; seed++) {
            calm += new SimulatedNight(seed, SimulatedNight.Kind.WARM, 400, 1)
                    .run()
                    .seconds();
            SimulatedNight night = new SimulatedNight(seed, SimulatedNight.Kind.WARM, 400, 1)
                    .withKills(Integer.MAX_VALUE)
                    .run();
            assertThat(night.cluster.attempts).anyMatch(attempt -> attempt.resumedStates > 0);
            struck += night.seconds();
        }
        assertThat(struck).isBetween(calm, 1.25 * calm);
    }
}
