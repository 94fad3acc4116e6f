package org.reachline.check;

import java.util.concurrent.TimeUnit;

/**
 * The time that a process may spend on composing tasks that exploration has not yet shown to be worth it. Compositions
 * that win pay back what they saved, so a run of losers cannot add up to more than a fixed loss. Thread-safe.
 */
final class HeadStarts {
    /** The most that one task may take. */
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    /** Savings are kept up to this many head starts for each thread. */
    private static final int MAX_SAVED = 20;

    private final long limitNanos;
    private long nanos;

    HeadStarts(int threads) {
        nanos = threads * MAX_NANOS;
        limitNanos = MAX_SAVED * nanos;
    }

    /** Returns the time granted, which is less than asked when little is left. */
    synchronized long withdraw(long wantedNanos) {
        long granted = Math.min(wantedNanos, nanos);
        nanos -= granted;
        return granted;
    }

    synchronized void deposit(long savedNanos) {
        nanos += Math.clamp(savedNanos, 0, limitNanos - nanos);
    }
}
