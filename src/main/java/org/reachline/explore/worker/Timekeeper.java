package org.reachline.explore.worker;

import java.util.Arrays;
import org.reachline.explore.message.TimeAccount;

/** Divides one owner's time into a {@link TimeAccount}. Used by that worker's thread. */
final class Timekeeper {
    private final long[] nanos = new long[Activity.values().length];
    private long lastNanos;
    private long unsurveyedNanos;

    enum Activity {
        SEARCHING,
        BATCHES,
        WAITING,

        /** The worker owns nothing. */
        IDLE
    }

    Timekeeper(long nowNanos) {
        lastNanos = nowNanos;
    }

    /** All the time since the last call went to one activity. Time in which shards move says nothing of an owner's speed. */
    @SuppressWarnings("EnumOrdinal") // It indexes an array.
    void charge(Activity activity, long nowNanos, boolean showsSpeed) {
        nanos[activity.ordinal()] += nowNanos - lastNanos;
        unsurveyedNanos += showsSpeed && (activity == Activity.SEARCHING || activity == Activity.BATCHES)
                ? nowNanos - lastNanos
                : 0;
        lastNanos = nowNanos;
    }

    /** Other threads have searched for this owner. */
    void addHelp(long helpedNanos) {
        nanos[0] += helpedNanos;
    }

    /** Returns the time since the last call. */
    TimeAccount takeAccount() {
        TimeAccount account = new TimeAccount(nanos[0], nanos[1], nanos[2]);
        Arrays.fill(nanos, 0);
        return account;
    }

    /** Returns for how long it was busy searching, since the last call. */
    long takeSurveyedNanos() {
        long taken = unsurveyedNanos;
        unsurveyedNanos = 0;
        return taken;
    }
}
