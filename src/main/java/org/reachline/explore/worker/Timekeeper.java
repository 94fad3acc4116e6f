package org.reachline.explore.worker;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.reachline.explore.message.TimeAccount;

/** Divides one owner's time into a {@link TimeAccount}. Used by that worker's thread. */
final class Timekeeper {
    private final long[] nanos = new long[Activity.values().length];
    private final LongSupplier clock;
    private final BooleanSupplier owning;
    private final BooleanSupplier searching;
    private Activity present = Activity.WAITING;
    private long lastNanos;
    private long unsurveyedNanos;

    enum Activity {
        SEARCHING,
        BATCHES,
        WAITING,

        /** The worker owns nothing. */
        IDLE
    }

    /** Time in which the owner is not told to search, as while shards move, says nothing of its speed. */
    Timekeeper(LongSupplier clock, BooleanSupplier owning, BooleanSupplier searching) {
        this.clock = clock;
        this.owning = owning;
        this.searching = searching;
        lastNanos = clock.getAsLong();
    }

    /** Turns to another activity. */
    void spend(Activity next) {
        if (next != present) {
            charge();
            present = next;
        }
    }

    /** Gives all the time since the last call to the present activity. */
    @SuppressWarnings("EnumOrdinal") // It indexes an array.
    void charge() {
        long nowNanos = clock.getAsLong();
        Activity activity = owning.getAsBoolean() ? present : Activity.IDLE;
        nanos[activity.ordinal()] += nowNanos - lastNanos;
        unsurveyedNanos += searching.getAsBoolean() && (activity == Activity.SEARCHING || activity == Activity.BATCHES)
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
