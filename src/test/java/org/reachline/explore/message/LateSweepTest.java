package org.reachline.explore.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A coordinator that wakes from a pause may sweep after a later attempt has committed a checkpoint. */
class LateSweepTest {
    private static final CheckpointId COMMITTED = new CheckpointId(2, 3);
    private static final CheckpointId FIRST_OF_SWEEPER = new CheckpointId(6, 1);

    @Test
    void sparesTheLogsThatALaterRollbackMayTakeOver() {
        Sweep sweep = new Sweep(FIRST_OF_SWEEPER, List.of(COMMITTED), List.of());

        assertThat(List.of(logOf(2), logOf(4), logOf(6), logOf(7))).noneMatch(sweep::removes);
        assertThat(sweep.removes(logOf(1))).isTrue();
    }

    @Test
    void removesThemOnceThereIsANewerCheckpoint() {
        Sweep sweep = new Sweep(new CheckpointId(6, 2), List.of(FIRST_OF_SWEEPER, COMMITTED), List.of());

        assertThat(sweep.removes(logOf(4))).isTrue();
        assertThat(sweep.removes(logOf(2))).isFalse();
    }

    @Test
    void removesThemIfThereIsNoCheckpointToRollBackTo() {
        assertThat(new Sweep(FIRST_OF_SWEEPER, List.of(), List.of()).removes(logOf(4)))
                .isTrue();
    }

    private static String logOf(long attempt) {
        return CheckpointId.logPrefix(attempt, 0) + 0;
    }
}
