package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GainWatchTest {
    private final GainWatch watch = new GainWatch(100, 0);

    @Test
    void aGroupThatSearchesForLongerThanTheTimeThatPassesStays() {
        watch.observe(150, 1_000, 120);

        assertThat(watch.wantsOneOwner(1_000, 120)).isFalse();
    }

    @Test
    void aGroupIsNotJudgedBeforeItsTrialIsOverNorSoonerThanItsStatesCouldBeGathered() {
        watch.observe(1, 1_000, 99);
        assertThat(watch.wantsOneOwner(1_000, 99)).isFalse();

        watch.restart(500, 0);
        watch.observe(1, 1_000, 400);
        assertThat(watch.wantsOneOwner(1_000, 400)).isFalse();
    }

    @Test
    void oneOwnerIsEnoughUntilTheFrontierIsMuchWiderOrMuchTimeHasPassed() {
        watch.observe(50, 1_000, 120);
        watch.restart(0, 130);

        assertThat(watch.wantsOneOwner(4_000, 500)).isTrue();
        assertThat(watch.wantsOneOwner(4_001, 500)).isFalse();
        assertThat(watch.wantsOneOwner(1_000, 600)).isFalse();
    }
}
