package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class PaceTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final Savings savings = Savings.forCommand(1);

    @Test
    void aLoserGetsAHeadStartAndThenATenthOfTheExplorationsTime() {
        Pace pace = new Pace(savings, Optional.empty(), true);
        pace.composed(SECOND / 4, 1_000);
        assertThat(pace.mayComposeAlone(1)).isTrue();
        pace.composed(SECOND, 1_000);
        assertThat(pace.mayComposeAlone(1)).isFalse();
        pace.explored(2 * SECOND, 1);
        assertThat(pace.mayCompose()).isFalse();
        pace.explored(2 * SECOND, 1);
        assertThat(pace.mayCompose()).isTrue();
    }

    @Test
    void manyLosersShareOneHeadStart() {
        new Pace(savings, Optional.empty(), true).composed(SECOND, 1_000);
        Pace next = new Pace(savings, Optional.empty(), true);
        next.composed(SECOND / 100, 1_000);
        assertThat(next.mayComposeAlone(1)).isFalse();
    }

    @Test
    void aCompositionThatHasFoundBillionsOfStatesIsNotHeldBack() {
        Pace pace = new Pace(savings, Optional.empty(), true);
        pace.composed(20 * SECOND, 10_000_000_000L);
        assertThat(pace.mayComposeAlone(1)).isTrue();
    }

    @Test
    void gainsPayForOneFairRaceWhoseLoserIsNotGivenAnother() {
        new Pace(savings, Optional.empty(), true).settle(1_000_000_000, true, Duration.ofSeconds(1));
        Pace fair = new Pace(savings, Optional.empty(), true);
        fair.composed(10 * SECOND, 100_000_000);
        assertThat(fair.mayComposeAlone(1)).isTrue();

        Pace next = new Pace(savings, Optional.of(fair.settle(100_000_000, false, Duration.ofSeconds(40))), true);
        next.composed(10 * SECOND, 100_000_000);

        assertThat(next.mayComposeAlone(1)).isFalse();
    }

    @Test
    void yesterdaysWinnerIsTrustedForAsLongAsItTook() {
        Pace pace = new Pace(savings, Optional.of(new Forecast(1_000_000_000, true, false, 8_000, 8_000, 1)), true);
        pace.composed(10 * SECOND, 1_000);
        assertThat(pace.mayComposeAlone(16)).isTrue();
    }
}
