package org.reachline.platform.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuMeterTest {
    private final CpuMeter meter = new CpuMeter();

    @Test
    void workInsideWorkCountsOnceAndAWaitNotAtAll() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long beforeNanos = threads.getCurrentThreadCpuTime();
        meter.metering(meter.metering(Runnable::run)).execute(() -> {
            while (meter.millis() < 50) {
                Thread.onSpinWait();
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        });

        assertThat(meter.millis()).isBetween(50L, (threads.getCurrentThreadCpuTime() - beforeNanos) / 1_000_000);
    }
}
