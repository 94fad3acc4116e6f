package org.reachline.check.plan;

import java.util.concurrent.TimeUnit;

/**
 * The processor time that a process may risk on compositions. Those that win pay in what exploring would have cost, so
 * all losses together never exceed the gains by more than a small opening balance. Thread-safe.
 */
final class Savings {
    private static final long MAX_NANOS_PER_THREAD = TimeUnit.MINUTES.toNanos(5);

    private final long limitNanos;
    private long nanos;

    Savings(int threads) {
        nanos = threads * Pace.HEAD_START_NANOS;
        limitNanos = threads * MAX_NANOS_PER_THREAD;
    }

    /** Returns the time granted, which is less than asked when little is left. */
    synchronized long withdraw(long wantedNanos) {
        long granted = Math.clamp(wantedNanos, 0, nanos);
        nanos -= granted;
        return granted;
    }

    synchronized void deposit(long savedNanos) {
        nanos += Math.clamp(savedNanos, 0, limitNanos - nanos);
    }
}
