package org.reachline.walk;

import org.jspecify.annotations.Nullable;

/** The longest or the shortest wait, or some other extreme, that walks have met, with the walk that later ones can vary to beat it. Not thread-safe. */
final class WalkRecord {
    private final boolean longest;
    private boolean exists;
    private long time;

    /** The moves that the record's walk had made when the wait began, and when it had the record's time. */
    private int from;

    private int to;

    /** Whether the walk in progress has set the record. */
    private boolean fresh;

    private @Nullable Run run;

    /** A path that ends with the record's wait, which begins after so many moves. */
    record Run(WalkPath path, int from, WalkHabits habits, boolean longest) {
        /** Returns the habits that keep close to that wait. */
        WalkHabits settled(WalkNets nets) {
            return habits.settled(nets.namesFired(path, from), longest);
        }
    }

    WalkRecord(boolean longest) {
        this.longest = longest;
    }

    boolean exists() {
        return exists;
    }

    long time() {
        return time;
    }

    @Nullable
    Run run() {
        return run;
    }

    /** An equal time takes the record too, unless after more moves. So a climb can cross a plateau, and gets cheaper. Returns whether the record is beaten. */
    boolean offer(long offered, int began, int depth) {
        boolean beaten = isBeatenBy(offered);
        if (beaten || (offered == time && depth <= to)) {
            exists = true;
            fresh = true;
            time = offered;
            from = began;
            to = depth;
        }
        return beaten;
    }

    /** Takes over another record between two walks, if that is better. Returns whether it was. */
    boolean learnFrom(WalkRecord other) {
        boolean better = other.exists && isBeatenBy(other.time);
        if (better) {
            exists = true;
            time = other.time;
            from = other.from;
            to = other.to;
            run = other.run;
        }
        return better;
    }

    private boolean isBeatenBy(long offered) {
        return !exists || (longest ? offered > time : offered < time);
    }

    /** Keeps the walk that has just ended, if it has set the record. */
    void keep(WalkState last, WalkHabits habits) {
        if (fresh) {
            run = new Run(last.path(to), from, habits, longest);
            fresh = false;
        }
    }
}
