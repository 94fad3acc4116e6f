package org.reachline.check.plan;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures from outside the processor time of a party that reports only between its pieces of work. So a long piece shows as
 * progress, and a wait without end does not. Thread-safe.
 */
final class UnreportedWork {
    /** Reports are usually much less far apart, and the processor clock is then never read. */
    private static final long LEAST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LongSupplier processorNanos;
    private @Nullable Object lastReport;
    private long reportedAtNanos;
    private OptionalLong firstReadingNanos = OptionalLong.empty();

    UnreportedWork(LongSupplier processorNanos) {
        this.processorNanos = processorNanos;
    }

    /** Takes the party's latest report, and returns the time that it has been seen to work since that last changed. */
    synchronized long millisSince(Object report) {
        long nowNanos = System.nanoTime();
        if (!report.equals(lastReport)) {
            lastReport = report;
            reportedAtNanos = nowNanos;
            firstReadingNanos = OptionalLong.empty();
        }
        if (nowNanos - reportedAtNanos < LEAST_SILENCE_NANOS) {
            return 0;
        }
        long readingNanos = processorNanos.getAsLong();
        if (firstReadingNanos.isEmpty()) {
            firstReadingNanos = OptionalLong.of(readingNanos);
        }
        // The clock of a thread that has ended reads -1.
        return TimeUnit.NANOSECONDS.toMillis(Math.max(0, readingNanos - firstReadingNanos.orElseThrow()));
    }
}
