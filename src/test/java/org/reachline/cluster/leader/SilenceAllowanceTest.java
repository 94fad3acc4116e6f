package org.reachline.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilenceAllowanceTest {
    private final SilenceAllowance allowance = new SilenceAllowance();

    @Test
    void aProcessThatStandsStillIsAwaitedLongerTheMoreItHolds() {
        assertThat(allowance.millis(true, 200 << 20, 1, 6)).isEqualTo(8_000);
        assertThat(allowance.millis(true, 1L << 30, 1, 6)).isEqualTo(16_000);
        assertThat(allowance.millis(true, 1L << 40, 1, 6)).isEqualTo(20_000);
    }

    @Test
    void aMachineThatIsGoneIsNotAwaitedForWhatItHeld() {
        assertThat(allowance.millis(false, 1L << 30, 1, 6)).isEqualTo(3_000);
    }
}
