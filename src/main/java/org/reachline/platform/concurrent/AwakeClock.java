package org.reachline.platform.concurrent;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Counts the time in which this process runs, and not that in which it is suspended, as by Ctrl-Z. Thread-safe. */
public final class AwakeClock {
    private static final long TICK_NANOS = Duration.ofMillis(500).toNanos();
    private static final long LONGEST_GAP_NANOS = 4 * TICK_NANOS;

    public static final AwakeClock OF_PROCESS = new AwakeClock(System::nanoTime).ticking();

    private final LongSupplier nanoClock;
    private long readNanos;
    private long awakeNanos;

    /** It must be read more often than once a second, since a long gap counts as a suspension. */
    public AwakeClock(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        readNanos = nanoClock.getAsLong();
    }

    /** Starts a stopwatch that stands still while this process does. */
    public static Stopwatch startWatch() {
        return Stopwatch.createStarted(new Ticker() {
            @Override
            public long read() {
                return OF_PROCESS.nanos();
            }
        });
    }

    public synchronized long nanos() {
        long now = nanoClock.getAsLong();
        awakeNanos += Math.min(now - readNanos, LONGEST_GAP_NANOS);
        readNanos = now;
        return awakeNanos;
    }

    private AwakeClock ticking() {
        ThreadStarter.start("awake-clock", () -> {
            while (true) {
                LockSupport.parkNanos(TICK_NANOS);
                var _ = nanos();
            }
        });
        return this;
    }
}
