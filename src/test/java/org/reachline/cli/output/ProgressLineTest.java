package org.reachline.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ProgressLineTest {
    @Test
    void theRateOfAHugeGainDoesNotOverflow() {
        assertThat(ProgressLine.perSecond(1L << 60, Duration.ofSeconds(16))).isEqualTo(1L << 56);
    }
}
