package org.reachline.platform.concurrent;

import java.util.concurrent.locks.LockSupport;

/** Waits for something that another thread will usually bring about within microseconds, unless that has lost its core. */
public final class Backoff {
    private static final int SPINS = 64;
    private static final int YIELDS = 512;
    private static final long SLEEP_NANOS = 50_000;

    private Backoff() {}

    /** Lets a moment pass, which is longer once there have been many tries. */
    @SuppressWarnings("ThreadPriorityCheck") // Nothing but speed depends on the yield.
    public static void pause(int tries) {
        if (tries < SPINS) {
            Thread.onSpinWait();
        } else if (tries < YIELDS) {
            Thread.yield();
        } else {
            LockSupport.parkNanos(SLEEP_NANOS);
        }
    }
}
