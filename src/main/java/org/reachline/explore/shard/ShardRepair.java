package org.reachline.explore.shard;

import java.util.BitSet;

/**
 * Makes lost shards again, while all others stay as they are. Used by the owner's thread.
 *
 * <p>The lost shards are dealt out as they were in a checkpoint, or empty. Every owner then sends again the successors that lie in them, which it
 * reads from a log or finds by firing its steps again. Afterwards each successor of an expanded state is again held by its owner, and the
 * search can go on. See {@code journal/recovering-a-share.md}.
 *
 * <p>Shards that cannot {@linkplain StateSpace#refiresFromTables fire their steps again} depend on that log. If it does not reach back to the
 * checkpoint, they first {@linkplain #beginRollback remove} the states that they have found since.
 */
public interface ShardRepair {
    int NO_CHECKPOINT = Integer.MAX_VALUE;

    /** Whether it still holds its states in a form in which they can be searched. */
    default boolean canResume() {
        return true;
    }

    /** Says that other nodes take part, so that what speeds up a repair is worth keeping. */
    default void expectRepairs() {}

    /** Gives up any snapshot, count or repair that is under way. Its states stay, and so does what is outgoing. */
    void resume();

    /** Whether it could {@link #refire} with this argument. */
    default boolean canRefire(int checkpointsBack) {
        return true;
    }

    /**
     * Follows {@link #resume}, and an {@link ShardExchange#assign} under which these shards hold nothing, or a part of a checkpoint. Nothing is outgoing or in
     * flight. The repair lasts until the next {@link ShardExchange#expand}.
     */
    void beginRepair(BitSet lost);

    /** Says that the lost shards will be restored from one of the {@link #noteCheckpoint noted} checkpoints, where 1 is the last. */
    default void beginRestoring(int checkpointsBack) {}

    /**
     * Takes from a batch of a checkpoint just the states of some lost shards, before any owner refires. All other shards must hold at least what they
     * held in that checkpoint. Visited states may come twice.
     */
    void restoreLost(BitSet shards, byte[] batch);

    /**
     * Drops all pending states, the counts, and the states that are yet to be taken for the log. Nothing is outgoing. The next map is then assigned,
     * the later part of the {@linkplain ShardSnapshots#takeLogged log} {@linkplain #forget forgotten}, and the checkpoint {@linkplain #restoreLost
     * loaded}.
     */
    default void beginRollback(ShardMap next) {
        throw new UnsupportedOperationException("these shards keep no log");
    }

    /** Removes the states of a batch of its own log, as far as it holds them. */
    default void forget(byte[] logged) {
        throw new UnsupportedOperationException("these shards keep no log");
    }

    /**
     * Makes {@link ShardExchange#settle} send the successors in some shards again. Entries may be added once all owners have settled.
     *
     * @param checkpointsBack which of the {@link #noteCheckpoint noted} checkpoints the {@code restored} shards are from, where 1 is the last, or
     *     else {@link #NO_CHECKPOINT}. From now on it counts as the last and only one that was noted.
     * @param empty the shards that hold nothing of it. Unless it {@linkplain StateSpace#refiresFromTables refires from its tables}, those are all or
     *     none.
     */
    void refire(int checkpointsBack, BitSet restored, BitSet empty);

    /** Returns how many of its states are neither pending nor counted. After a repair, those of all owners add up to 0. */
    default long uncountedStates() {
        return 0;
    }

    /** Says that a snapshot is about to be taken, from which lost shards may be restored. */
    default void noteCheckpoint() {}
}
