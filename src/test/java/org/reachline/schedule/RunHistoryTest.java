package org.reachline.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.task.Progress;
import org.reachline.task.Progress.Phase;

class RunHistoryTest {
    @ParameterizedTest
    @CsvSource({
        "SEARCHING, 4, 2, 125, true",
        "SEARCHING, 1000, 200, 125, true",
        "SEARCHING, 1, 30, 1000, false",
        "COUNTING, 1000, 1000, 1000, false",
        "RESTORING, 4, 2, 125, false",
        "RESTORING, 4, 2, 245, true"
    })
    void pollingIsNoProgressButOneBusyCoreIs(
            Phase phase, int cores, long cpuMillisEachSecond, int seconds, boolean stuck) {
        RunHistory history = new RunHistory(Estimate.UNKNOWN, 0);
        history.hold(cores, 0);
        for (long second = 0; second < seconds; second++) {
            history.observe(new Progress(7, 3, phase, second * cpuMillisEachSecond, cores, 0), second * 1_000);
        }

        assertThat(history.stuck()).isEqualTo(stuck);
    }
}
