package org.reachline.catalog.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Silences a member whose disk hangs, so that the others elect one of themselves. Heartbeats need no disk, and would keep
 * them from that. Thread-safe, and never waits for the disk.
 *
 * <p>A disk is alive while entries are synced or applied, however slowly. If none waits for that, a probe has to show it.
 * The run goes on, so the member counts again as soon as its disk does.
 */
final class HangWatch {
    private static final Logger LOG = LoggerFactory.getLogger(HangWatch.class);

    /** A look counts for at most one step of the patience, since the whole process may have been paused. */
    private static final int STEPS = 6;

    /** The last indices that have come so far. */
    record Progress(long appended, long synced, long committed, long applied) {
        boolean waitsForDisk() {
            return synced < appended || applied < committed;
        }
    }

    private final long patienceNanos;
    private final Predicate<Duration> hangsAfter;
    private final Supplier<CompletableFuture<?>> probes;
    private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
    private boolean probing;
    private Progress last = new Progress(0, 0, 0, 0);
    private long lastLookNanos;
    private long stillNanos;
    private boolean hangs;

    HangWatch(Duration patience, Predicate<Duration> hangsAfter, Supplier<CompletableFuture<?>> probes, long nowNanos) {
        this.hangsAfter = hangsAfter;
        this.probes = probes;
        patienceNanos = patience.toNanos();
        lastLookNanos = nowNanos;
    }

    /** Is to be called before each call to another member. */
    synchronized void requireAlive(Progress now, long nowNanos) throws IOException {
        boolean hung = hangs;
        stillNanos += Math.clamp(nowNanos - lastLookNanos, 0, patienceNanos / STEPS);
        lastLookNanos = nowNanos;
        boolean answered = probing && probe.isDone();
        if (answered || now.synced() != last.synced() || now.applied() != last.applied()) {
            stillNanos = 0;
            probing = false;
        } else if (!probing && !now.waitsForDisk() && stillNanos >= patienceNanos / STEPS) {
            probe = probes.get();
            probing = true;
        }
        last = now;
        // An idle disk has stood still for no more than a step before its probe begins.
        hangs = (probing || now.waitsForDisk()) && hangsAfter.test(Duration.ofNanos(stillNanos));
        if (hangs) {
            if (!hung) {
                LOG.warn("This catalog member's disk does not answer. It leaves the lead to the others");
            }
            throw new IOException("this member's disk does not answer");
        }
    }
}
