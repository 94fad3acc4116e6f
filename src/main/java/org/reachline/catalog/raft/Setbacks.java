package org.reachline.catalog.raft;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Counts how often the copy for a newcomer has broken off. Ratis gives up only on one that is silent, and would send
 * for ever to one that takes the first parts and has no room for the rest. Thread-safe.
 */
final class Setbacks {
    private static final int MOST = 5;

    private int count;
    private boolean lastCallWorked;
    private @Nullable String lastFailure;

    synchronized void reset() {
        count = 0;
        lastCallWorked = false;
        lastFailure = null;
    }

    /** Takes note of a call, which has worked unless it has a failure. */
    synchronized void note(@Nullable Throwable failure) {
        if (failure != null && lastCallWorked) {
            count++;
            lastFailure = Throwables.getRootCause(failure).getMessage();
        }
        lastCallWorked = failure == null;
    }

    /** Keeps Ratis from the newcomer once they are too many, so that it gives the change up. */
    synchronized void requireFew() throws IOException {
        if (count >= MOST) {
            throw new IOException(lastFailure);
        }
    }

    synchronized Optional<String> lastFailure() {
        return Optional.ofNullable(lastFailure);
    }
}
