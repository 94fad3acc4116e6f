package org.reachline.catalog.raft;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.reachline.catalog.disk.DiskProbe;

/**
 * Measures how long a sync takes on this node's disk, so that the waits for it can follow. It times syncs only while it is being asked, and never
 * waits for one. Thread-safe.
 */
public final class DiskPace {
    /** Opening a copy, or taking a snapshot in, takes up to about this many syncs in a row. */
    private static final int SYNCS_PER_STEP = 20;

    /** A request may need two writes, and each may wait for the one before it. */
    private static final int WRITES_PER_REQUEST = 4;

    /** Stays below the time after which a client takes its connection for lost. */
    private static final Duration MOST_SLACK = Duration.ofSeconds(24);

    private final DiskProbe probe;
    private final MemberTuning tuning;
    private final Stopwatch sinceProbe = Stopwatch.createUnstarted();
    private CompletableFuture<?> probing = CompletableFuture.completedFuture(null);
    private Duration last = Duration.ZERO;
    private Duration lasting = Duration.ZERO;

    public DiskPace(DiskProbe probe, MemberTuning tuning) {
        this.probe = probe;
        this.tuning = tuning;
    }

    /** Returns the time to add to the timeout of a request, if a write takes so long. */
    public static Duration slackFor(Duration write) {
        return Comparators.min(write.multipliedBy(WRITES_PER_REQUEST), MOST_SLACK);
    }

    /** Returns the time of the latest sync. One that is under way counts with its time so far. */
    public synchronized Duration latestSync() {
        measure();
        return probing.isDone() ? last : Comparators.max(last, sinceProbe.elapsed());
    }

    /** Returns the time that two syncs in a row have taken at least. A disk that hangs, or has hung, adds nothing to it. */
    public synchronized Duration lastingSync() {
        measure();
        return lasting;
    }

    /** Tells whether a step that has waited so long for the disk is taken to hang. It times no sync for a short wait. */
    public boolean hangsAfter(Duration waited) {
        Duration patience = tuning.diskPatience();
        return isLong(waited) && waited.compareTo(patience.plus(lastingSync().multipliedBy(SYNCS_PER_STEP))) >= 0;
    }

    /** Tells whether a wait for the disk is long enough to be worth timing a sync. */
    public boolean isLong(Duration waited) {
        return waited.compareTo(tuning.diskPatience().dividedBy(10)) >= 0;
    }

    private void measure() {
        if (probing.isDone()
                && (!sinceProbe.isRunning() || sinceProbe.elapsed().compareTo(tuning.electionTimeout()) >= 0)) {
            sinceProbe.reset().start();
            probing = probe.start().whenComplete((_, _) -> noteEnd());
        }
    }

    private synchronized void noteEnd() {
        Duration took = sinceProbe.elapsed();
        boolean hasHung = Comparators.max(took, last).compareTo(tuning.diskPatience()) >= 0;
        lasting = hasHung ? Duration.ZERO : Comparators.min(took, last);
        last = took;
    }
}
