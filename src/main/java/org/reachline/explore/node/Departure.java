package org.reachline.explore.node;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Whether this node is being stopped, and whether others may still want the checkpoints that it holds. Thread-safe. */
final class Departure {
    /** Within this time a coordinator looks at its checkpoint's holders, or a new attempt begins to read from them. */
    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** A claim is renewed at each look at the holders. It ends by itself, since its maker may be gone. */
    private static final Duration CLAIM = Duration.ofSeconds(20);

    /** The runs that have files here of which no staying node has a copy. */
    private final Cache<String, Boolean> claims =
            CacheBuilder.newBuilder().expireAfterWrite(CLAIM).build();

    private volatile boolean begun;
    private volatile long wantedNanos;

    void begin() {
        noteWanted();
        begun = true;
    }

    boolean hasBegun() {
        return begun;
    }

    /** Notes that another node has read or left a file here. */
    void noteWanted() {
        wantedNanos = System.nanoTime();
    }

    void noteClaim(String run, boolean claimed) {
        if (claimed) {
            claims.put(run, true);
        } else {
            claims.invalidate(run);
        }
    }

    boolean shouldLinger() {
        claims.cleanUp();
        return System.nanoTime() - wantedNanos < LINGER_NANOS || claims.size() > 0;
    }
}
