package org.reachline.platform.concurrent;

import java.util.concurrent.CompletableFuture;

/** Lets one piece of work be ended, or held with all that it has in memory, at its next {@link Interruption#poll poll}. Thread-safe. */
public final class StopSignal {
    private volatile CompletableFuture<Void> leaveToGoOn = CompletableFuture.completedFuture(null);
    private volatile boolean cancelled;

    /** The work may hold any of its own locks meanwhile, so nothing that needs one may be asked of it. */
    public synchronized void park() {
        if (!cancelled && leaveToGoOn.isDone()) {
            leaveToGoOn = new CompletableFuture<>();
        }
    }

    public synchronized void resume() {
        leaveToGoOn.complete(null);
    }

    public synchronized void cancel() {
        cancelled = true;
        resume();
    }

    public boolean isCancelled() {
        return cancelled;
    }

    /** Is called by the work. It waits for as long as that is parked, and then tells whether it is to end. */
    public boolean stopsHere() {
        leaveToGoOn.join();
        return cancelled;
    }
}
