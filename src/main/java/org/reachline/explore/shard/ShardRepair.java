package org.reachline.explore.shard;

import java.util.BitSet;

/**
 * Makes lost shards again from the states that their neighbours still hold. Used by the owner's thread.
 *
 * <p>The lost shards are dealt out empty, or as they were in a checkpoint. Every owner then fires the steps of its expanded states again, or reads their successors
 * from a log, and sends on just those that lie in lost shards. Afterwards each successor of an expanded state is again held by its owner, and the search can go on. See
 * {@code journal/mending-a-search.md}.
 *
 * <p>Shards that keep a {@linkplain ShardSnapshots#takeLogged log} have a second way, the <i>rollback</i>. Each owner removes the states that it has logged since a
 * checkpoint, and the rest of that checkpoint is loaded. The search then stands just where it did.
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

    /**
     * Follows an {@link ShardExchange#assign} under which no owner holds a state of these shards. Nothing is outgoing or in flight. The repair lasts
     * until the next {@link ShardExchange#expand}.
     */
    void beginRepair(BitSet lost);

    /**
     * Takes from a batch of a checkpoint just the states of the lost shards, before any owner refires. All other shards must hold at least what
     * they held in that checkpoint. See {@link StateSpace#restoresSingleShards}. In a rollback it also takes all pending states and counts.
     */
    default void restoreLost(byte[] batch) {
        throw new UnsupportedOperationException("these shards are restored only all together");
    }

    /**
     * Drops all pending states, the counts, and the states that are yet to be taken for the log. Nothing is outgoing. The next map is then assigned, the later part
     * of the log {@linkplain #forget forgotten}, and the checkpoint {@linkplain #restoreLost loaded}.
     */
    default void beginRollback(ShardMap next, BitSet lost) {
        throw new UnsupportedOperationException("these shards keep no log");
    }

    /** Removes the states of a batch of its own log, as far as it holds them. */
    default void forget(byte[] logged) {
        throw new UnsupportedOperationException("these shards keep no log");
    }

    /** Makes {@link ShardExchange#settle} fire the steps into the lost shards again. Entries may be added once all owners have settled.
     * When they have settled after that too, each owner's counts are those of the states that it holds.
     *
     * @param checkpointsBack which of the {@link #noteCheckpoint noted} checkpoints the lost shards are from, where 1 is the last, or else {@link
     *     #NO_CHECKPOINT}. States that were expanded before it may be left out. From now on it counts as the last and only one that was noted.
     */
    void refire(int checkpointsBack);

    /** Says that a snapshot is about to be taken, from which lost shards may be restored. */
    default void noteCheckpoint() {}
}
