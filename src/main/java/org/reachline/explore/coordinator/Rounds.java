package org.reachline.explore.coordinator;

import java.util.concurrent.TimeUnit;
import org.reachline.explore.message.Round;
import org.reachline.explore.message.Status;

/** Decides whether the owners work in rounds, and paces those. Used by the coordinator's thread. */
final class Rounds {
    /** More would save work, but leave most owners idle for most of the time. */
    private static final int MOST_PER_ADMISSION = 8;

    /** A round with less than this part of the work of the busiest since an admission is not worth its barrier. */
    private static final double EBB = 0.02;

    /** The others wait for a slow owner only until it has had this many times the usual work of a round. */
    private static final double PATIENCE = 4;

    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MOST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double MEMORY = 0.8;

    private Round next = Round.NONE;
    private int lastNumber;
    private int sinceAdmission;
    private long busiestNanos;
    private double usualNanos;

    Round next() {
        return next;
    }

    /** Takes the answer to a poll that let this many owners expand. */
    void observe(Status status, int owners) {
        if (owners <= 1 || 2 * status.preferringRounds() < owners) {
            next = Round.NONE;
            return;
        }
        long busyNanos = status.busyNanos() / owners;
        usualNanos = MEMORY * usualNanos + (1 - MEMORY) * busyNanos;
        busiestNanos = Math.max(busiestNanos, busyNanos);
        boolean admits = ++sinceAdmission >= MOST_PER_ADMISSION || busyNanos <= EBB * busiestNanos;
        if (admits) {
            sinceAdmission = 0;
            busiestNanos = 0;
        }
        next = new Round(
                ++lastNumber,
                admits,
                Math.clamp((long) (PATIENCE * usualNanos), LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS));
    }
}
