package org.reachline.explore.shard;

import java.util.SplittableRandom;

/**
 * Finds an owner with time to spare, for one that has fallen behind. The helper expands and counts some of the other's new
 * states, and no ownership changes. Every batch tells its sender's {@link Shards#backlog}. Used by one owner's thread, during one epoch.
 */
public final class Lending {
    public static final int NOBODY = -1;

    /** A helper's backlog is less than the lender's by this factor. */
    private static final int LEAST_RATIO = 4;

    /** Lent work also comes back to the helper as mail, so it counts double until the helper is next heard of. */
    private static final int WEIGHT_OF_LOAN = 2;

    private final int self;
    private final long[] backlogs;
    private final SplittableRandom random;
    private int candidate;

    public Lending(int owners, int self) {
        this.self = self;
        backlogs = new long[owners];
        random = new SplittableRandom(self);
        candidate = random.nextInt(owners);
    }

    public void hear(int owner, long backlog) {
        backlogs[owner] = backlog;
    }

    /**
     * Returns the owner that is to get an amount of work, or {@link #NOBODY}. It keeps to one helper while that has room, so that
     * the loans share their messages. Lending costs bytes, so the caller asks only when its backlog is large.
     */
    public int helperFor(long ownBacklog, long amount) {
        if (!hasRoom(ownBacklog, amount)) {
            candidate = random.nextInt(backlogs.length);
        }
        if (!hasRoom(ownBacklog, amount)) {
            return NOBODY;
        }
        backlogs[candidate] += WEIGHT_OF_LOAN * amount;
        return candidate;
    }

    private boolean hasRoom(long ownBacklog, long amount) {
        return candidate != self && LEAST_RATIO * (backlogs[candidate] + amount) < ownBacklog;
    }
}
