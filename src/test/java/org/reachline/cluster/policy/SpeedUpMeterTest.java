package org.reachline.cluster.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.reachline.model.task.OwnerTime;
import org.reachline.model.task.Progress;
import org.reachline.model.task.SpeedUp;

class SpeedUpMeterTest {
    private static final long STEP_MILLIS = 250;
    private static final int WIDTH = 200;

    private final SpeedUpMeter meter = new SpeedUpMeter();
    private OwnerTime time = OwnerTime.NONE;
    private long nowMillis;

    /** On 16 one-core machines, a pallet loop is 3.6 times as fast as on one, and little faster on 24. */
    @Test
    void theOwnersWaitingTellsWhatAGroupGains() {
        search(16, 16, 0.38, 100_000);
        assertThat(meter.speedUp(48).on(16)).isCloseTo(3.6, withinPercentage(10));
        assertThat(meter.speedUp(48).mostOwners()).isBetween(16, 32);
        assertThat((double) meter.doneMillis()).isCloseTo(360_000, withinPercentage(10));
    }

    @Test
    void aSearchThatLeavesItsGroupUnusedShowsNothingOfIt() {
        search(1, 20, 1, 30_000);
        assertThat(meter.speedUp(WIDTH)).isEqualTo(SpeedUp.usual(WIDTH));
        assertThat(meter.doneMillis()).isEqualTo(30_000);
    }

    @Test
    void waitingDuringMovesIsNotHeldAgainstASearch() {
        for (int owners = 2; owners < 20; owners++) {
            search(owners, owners, 0.1, 2_000);
        }
        assertThat(meter.speedUp(WIDTH)).isEqualTo(SpeedUp.usual(WIDTH));
    }

    @Test
    void aSearchThatWasShrunkForItsWaitingGetsAnotherChance() {
        search(8, 8, 0.05, 20_000);
        assertThat(meter.speedUp(WIDTH).mostOwners()).isLessThan(20);
        assertThat(meter.speedUp(WIDTH).on(8)).isGreaterThan(1.5);
        search(1, 1, 1, 60_000);
        assertThat(meter.speedUp(WIDTH).mostOwners()).isGreaterThan(100);
    }

    @Test
    void workThatAnAttemptRepeatsCountsOnce() {
        search(1, 1, 1, 30_000);
        time = OwnerTime.NONE;
        search(1, 1, 1, 40_000);
        assertThat(meter.doneMillis()).isEqualTo(40_000);
    }

    private void search(int owners, int cores, double busyPart, long millis) {
        long busy = Math.round(busyPart * owners * STEP_MILLIS);
        for (long end = nowMillis + millis; nowMillis < end; nowMillis += STEP_MILLIS) {
            time = time.plus(new OwnerTime(busy, 0, owners * STEP_MILLIS - busy));
            Progress progress = new Progress(1, 1, Progress.Phase.SEARCHING, time.searchingMillis(), cores, 0, time);
            meter.observe(progress, cores, nowMillis);
        }
    }
}
