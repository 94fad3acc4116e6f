package org.reachline.catalog.raft;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A leader's wait for a follower to sync its entries. It tells a slow disk from a lost call or a silent member by asking, so that slow syncs only
 * slow the catalog. This changes only when a leader gives up: a write still needs a majority's syncs. Thread-safe.
 */
record SyncWait(MemberTuning tuning) {
    private static final int QUESTIONS_PER_ELECTION_TIMEOUT = 4;

    /** Only bounds a call. It is the follower that tells when its disk hangs. */
    static final Duration LONGEST = Duration.ofMinutes(15);

    /** Blocks until a call is done. Fails it once the follower has not said for {@link RaftLinks#TIMEOUT} that it is appending. */
    void await(CompletableFuture<?> call, Supplier<CompletableFuture<Boolean>> isAppending)
            throws InterruptedIOException {
        AtomicLong heardNanos = new AtomicLong(System.nanoTime());
        CompletableFuture<?> question = CompletableFuture.completedFuture(null);
        while (!isDoneSoon(call)) {
            if (System.nanoTime() - heardNanos.get() >= RaftLinks.TIMEOUT.toNanos()) {
                call.completeExceptionally(new TimeoutException());
            } else if (question.isDone()) {
                question = isAppending.get().thenAccept(appending -> {
                    if (appending) {
                        heardNanos.set(System.nanoTime());
                    }
                });
            }
        }
    }

    private boolean isDoneSoon(CompletableFuture<?> call) throws InterruptedIOException {
        try {
            call.get(tuning.electionTimeout().toNanos() / QUESTIONS_PER_ELECTION_TIMEOUT, TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // The caller reads the outcome.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("this member no longer leads");
        }
        return call.isDone();
    }
}
