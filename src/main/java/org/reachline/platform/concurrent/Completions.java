package org.reachline.platform.concurrent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Reads how a future ended. */
public final class Completions {
    private Completions() {}

    /** Returns what was really thrown, without the wrappers that futures add. */
    public static Throwable unwrap(Throwable failure) {
        boolean wraps = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wraps && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
    }

    /** Waits at most this long, and tells whether a future has completed, in whatever way. */
    public static boolean endsWithin(CompletableFuture<?> future, Duration timeout) {
        return future.handle((_, _) -> true)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
