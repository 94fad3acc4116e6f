package org.reachline.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapWatchTest {
    private final HeapWatch watch = new HeapWatch();
    private long nowMillis;
    private long collectingMillis;

    @Test
    void aMinuteOfCollectingIsTooMuch() {
        assertThat(givesUpDuring(100, 1_000, 10)).isFalse();
        assertThat(givesUpDuring(59, 1_000, 950)).isFalse();
        assertThat(givesUpDuring(1, 1_000, 950)).isTrue();
    }

    @Test
    void spellsThatEndAreNotAddedUp() {
        for (int spell = 0; spell < 10; spell++) {
            assertThat(givesUpDuring(50, 1_000, 990)).isFalse();
            assertThat(givesUpDuring(1, 1_000, 100)).isFalse();
        }
    }

    @Test
    void aPauseDuringACollectionIsForgiven() {
        assertThat(givesUpDuring(1, 600_000, 599_000)).isFalse();
        assertThat(givesUpDuring(100, 1_000, 10)).isFalse();
    }

    private boolean givesUpDuring(int readings, long eachMillis, long eachCollectingMillis) {
        boolean stuck = false;
        for (int reading = 0; reading < readings; reading++) {
            nowMillis += eachMillis;
            collectingMillis += eachCollectingMillis;
            stuck |= watch.stuckAt(nowMillis, collectingMillis);
        }
        return stuck;
    }
}
