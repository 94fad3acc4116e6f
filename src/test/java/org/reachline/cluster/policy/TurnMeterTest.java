package org.reachline.cluster.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.model.task.Progress.Phase;

class TurnMeterTest {
    private final TurnMeter meter = new TurnMeter();

    @Test
    void oneLongWaitForACheckpointLengthensNoTurn() {
        assertThat(turnAfterRestoring(1_000).resumingMillis()).isLessThanOrEqualTo(1_000);
        assertThat(turnAfterRestoring(120_000).resumingMillis()).isEqualTo(1_000);
        assertThat(turnAfterRestoring(1_000).resumingMillis()).isEqualTo(1_000);
    }

    @Test
    void restoringThatIsAlwaysSlowDoes() {
        turnAfterRestoring(20_000);

        assertThat(turnAfterRestoring(21_000).millis(3_000)).isEqualTo(80_000);
    }

    private TaskTurn turnAfterRestoring(long millis) {
        meter.beginAttempt();
        meter.spend(Phase.RESTORING, millis);
        return meter.turn();
    }
}
