package org.reachline.cluster.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.reachline.platform.concurrent.AwakeClock;

class AwakeClockTest {
    @Test
    void aClientGivesUpAfterMinutesOfSilenceButNotAfterItsOwnSuspension() {
        AtomicLong nanos = new AtomicLong();
        ClientPatience patience = new ClientPatience(new AwakeClock(nanos::get)::nanos);
        patience.served();
        long start = patience.nowNanos();

        nanos.addAndGet(Duration.ofHours(1).toNanos());
        int seconds = 0;
        for (; !patience.isExhausted(start); seconds++) {
            nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        }

        assertThat(seconds).isBetween(175, 180);
    }
}
