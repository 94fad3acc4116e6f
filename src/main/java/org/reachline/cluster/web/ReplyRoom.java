package org.reachline.cluster.web;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.reachline.cluster.UnavailableException;

/**
 * Limits the memory that the replies of one kind hold until they are sent, however many clients ask and however slowly
 * they read. A request for which there is no room gets {@link UnavailableException}. Thread-safe.
 */
final class ReplyRoom {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

    /** All connections together can afford this much each, so large replies never keep small ones out. */
    private static final int FREE_BYTES = 16 << 10;

    private final String kind;
    private final Semaphore freeBytes;

    /** One reply's part of the room. One thread uses it. */
    final class Share implements AutoCloseable {
        private int bytes;

        private Share(int bytes) {
            this.bytes = bytes;
        }

        /** Gives back what the reply turns out not to need. */
        void keepOnly(long neededBytes) {
            int kept = Math.clamp(neededBytes, 0, bytes);
            freeBytes.release(bytes - kept);
            bytes = kept;
        }

        @Override
        public void close() {
            keepOnly(0);
        }
    }

    ReplyRoom(String kind, int bytes) {
        this.kind = kind;
        freeBytes = new Semaphore(bytes, true);
    }

    /** Waits in line for room for a reply that is not made yet. */
    Share reserve(int bytes) {
        return share(bytes, Uninterruptibles.tryAcquireUninterruptibly(freeBytes, bytes, LONGEST_WAIT));
    }

    /** Takes room for a reply that is in memory already, and so must not wait. */
    Share take(int bytes) {
        int charged = Math.max(0, bytes - FREE_BYTES);
        return share(charged, freeBytes.tryAcquire(charged));
    }

    private Share share(int bytes, boolean granted) {
        if (!granted) {
            throw new UnavailableException("this node is busy with other " + kind);
        }
        return new Share(bytes);
    }
}
