package org.reachline.cluster.web;

import com.google.common.util.concurrent.Uninterruptibles;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.reachline.cluster.UnavailableException;

/**
 * Limits the memory that the requests or replies of one kind hold, however many clients there are and however slow. A request for which
 * there is no room gets {@link UnavailableException}. It also breaks the connections of those that stall or have had their turn. Thread-safe.
 */
final class TransferRoom {
    /** All connections together can afford this much each, so large transfers never keep small ones out. */
    static final int FREE_BYTES = 16 << 10;

    private static final Duration TURN = Duration.ofMinutes(2);
    private static final Duration STEP = Duration.ofSeconds(1);
    private static final int STEPS_IN_LINE = 10;

    private final String kind;
    private final Semaphore freeBytes;

    /** Guarded by itself, so that no connection is broken which has gone on to its next request. */
    private final Set<Share> shares = new LinkedHashSet<>();

    /** One request's part of the room. One thread uses it. */
    final class Share implements AutoCloseable {
        private final ClientLink link;
        private final long sinceNanos = System.nanoTime();
        private final AtomicInteger bytes = new AtomicInteger();

        private Share(ClientLink link) {
            this.link = link;
        }

        /** Waits only briefly, since those that it waits for may wait for what it holds. */
        void growTo(int neededBytes) {
            if (neededBytes > bytes.get()) {
                var _ = acquire(neededBytes - bytes.get(), 1);
            }
        }

        /** Gives back what the reply turns out not to need. */
        void keepOnly(long neededBytes) {
            int kept = Math.clamp(neededBytes, 0, bytes.get());
            freeBytes.release(bytes.getAndSet(kept) - kept);
        }

        @Override
        public void close() {
            synchronized (shares) {
                shares.remove(this);
            }
            keepOnly(0);
        }

        private Share acquire(int more, int steps) {
            boolean granted = steps == 0
                    ? freeBytes.tryAcquire(more)
                    : Uninterruptibles.tryAcquireUninterruptibly(freeBytes, more, Duration.ZERO);
            for (int step = 0; !granted; step++) {
                makeWayFor(more);
                if (step == steps) {
                    throw new UnavailableException("this node is busy with other " + kind);
                }
                granted = Uninterruptibles.tryAcquireUninterruptibly(freeBytes, more, STEP);
            }
            if (bytes.addAndGet(more) > 0) {
                synchronized (shares) {
                    shares.add(this);
                }
            }
            return this;
        }

        private void makeWayFor(int more) {
            long lacking = (long) more - freeBytes.availablePermits();
            synchronized (shares) {
                for (Share other : shares) {
                    if (lacking > 0 && !other.equals(this) && other.mustMakeWay()) {
                        lacking -= other.bytes.get();
                        ClientLink.reset(other.link.socket());
                    }
                }
            }
        }

        private boolean mustMakeWay() {
            return link.stalls() || System.nanoTime() - sinceNanos > TURN.toNanos();
        }
    }

    TransferRoom(String kind, int bytes) {
        this.kind = kind;
        freeBytes = new Semaphore(bytes, true);
    }

    /** Returns a share that holds nothing yet. */
    Share enter(Context request) {
        return new Share(ClientLink.of(request));
    }

    /** Waits in line for room for a reply that is not made yet. */
    Share reserve(Context request, int bytes) {
        return enter(request).acquire(bytes, STEPS_IN_LINE);
    }

    /** Takes room for a reply that is in memory already, and so must not wait. */
    Share take(Context request, int bytes) {
        return enter(request).acquire(Math.max(0, bytes - FREE_BYTES), 0);
    }
}
