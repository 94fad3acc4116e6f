package org.reachline.explore.worker;

import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.SearchParty;

/**
 * Spaces one worker's bursts of messages. After each it waits for a multiple of what the burst has cost, so that messages take a
 * fixed part of its time however many links it has. The figures are in {@code journal/free-owners.md}. Used by that worker's thread.
 */
final class Pacing {
    // The processor time of a small message.
    private static final long NANOS_PER_THREAD = 2_500;
    private static final long NANOS_PER_PROCESS = 50_000;
    private static final long NANOS_PER_MACHINE = 250_000;

    /** Others may be waiting for what an idle worker has. But with less, idle workers would flood one that has fallen behind. */
    private static final int IDLE_FACTOR = 4;

    /** A worker that has other work loses more by sending. */
    private static final int BUSY_FACTOR = 32;

    private final SearchSession session;
    private long lastBurstNanos;
    private long costNanos;

    Pacing(SearchSession session) {
        this.session = session;
        lastBurstNanos = session.nanoTime();
    }

    /** Returns the time until the next burst is due, which is negative after that. */
    long waitNanos(boolean busy) {
        return lastBurstNanos + (busy ? BUSY_FACTOR : IDLE_FACTOR) * costNanos - session.nanoTime();
    }

    /** A burst has just sent a message to each of these. */
    void recordBurst(Iterable<SearchParty> receivers) {
        lastBurstNanos = session.nanoTime();
        costNanos = 0;
        for (SearchParty receiver : receivers) {
            costNanos += session.isLocal(receiver)
                    ? NANOS_PER_THREAD
                    : session.sharesMachine(receiver) ? NANOS_PER_PROCESS : NANOS_PER_MACHINE;
        }
    }
}
