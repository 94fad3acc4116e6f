package org.reachline.check.plan;

import java.util.concurrent.TimeUnit;

/**
 * The processor time that a process may risk on compositions. Those that win pay in what exploring would have cost, so
 * all losses together never exceed the gains by more than the opening balance. Thread-safe.
 */
public final class Savings {
    private static final long LIMIT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private long nanos;

    Savings(long openingNanos) {
        nanos = Math.min(openingNanos, LIMIT_NANOS);
    }

    /** For a command that a user waits for: however many tasks lose, they delay it by less than a second. */
    public static Savings forCommand(int threads) {
        return new Savings(threads * Pace.FREE_NANOS);
    }

    /** For a node, whose first tasks run on cold code, and where exploring them instead would occupy many others. */
    public static Savings forNode() {
        return new Savings(TimeUnit.SECONDS.toNanos(30));
    }

    /** Returns the time granted, which is less than asked when little is left. */
    synchronized long withdraw(long wantedNanos) {
        long granted = Math.clamp(wantedNanos, 0, nanos);
        nanos -= granted;
        return granted;
    }

    synchronized void deposit(long savedNanos) {
        nanos += Math.clamp(savedNanos, 0, LIMIT_NANOS - nanos);
    }
}
