package org.reachline.cluster.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Progress.Phase;
import org.reachline.testing.KnownIssue;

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
        assertThat(observed(phase, cores, cpuMillisEachSecond, seconds).stuck()).isEqualTo(stuck);
    }

    @Test
    @KnownIssue(
            because = "processor time counts as progress, since long work shows nothing else",
            failsWith = "stuck after a day")
    void aSearchThatKeepsACoreBusyForADayAndFindsNothingIsStuck() {
        assertThat(observed(Phase.SEARCHING, 1, 1_000, 86_400).stuck())
                .as("stuck after a day")
                .isTrue();
    }

    /** Nothing changes in these seconds but the processor time. */
    private static RunHistory observed(Phase phase, int cores, long cpuMillisEachSecond, int seconds) {
        RunHistory history = new RunHistory(Estimate.UNKNOWN, 0);
        history.hold(cores, 0);
        for (long second = 0; second < seconds; second++) {
            history.observe(new Progress(7, 3, phase, second * cpuMillisEachSecond, cores, 0), second * 1_000);
        }
        return history;
    }
}
