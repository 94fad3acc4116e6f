package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrontierTrendTest {
    /** Returns whether a frontier is falling after these widths, which come at even intervals. */
    private static boolean fallsAfter(long... widths) {
        FrontierTrend trend = new FrontierTrend(0);
        for (int turn = 0; turn < widths.length; turn++) {
            trend.observe(widths[turn], turn + 1L);
        }
        return trend.isFalling();
    }

    @Test
    void aFrontierThatKeepsHalvingFallsHoweverLongThatTakes() {
        assertThat(fallsAfter(50, 100, 49, 40, 30, 20, 15, 11, 9, 12, 7)).isTrue();
    }

    @Test
    void aFrontierThatStaysNarrowNoLongerFallsEvenIfItSwings() {
        assertThat(fallsAfter(50, 100, 10)).isTrue();
        assertThat(fallsAfter(50, 100, 10, 30, 10, 30, 10)).isFalse();
    }

    @Test
    void aFrontierThatIsWideAgainDoesNotFall() {
        assertThat(fallsAfter(50, 100, 60)).isFalse();
        assertThat(fallsAfter(50, 100, 10, 60)).isFalse();
    }
}
