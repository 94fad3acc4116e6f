package org.reachline.explore.shard;

/**
 * How one owner works among others, forwards or backwards: it takes batches in, expands what is pending, and gives batches out. One thread
 * uses it, and every call does a bounded amount of work unless it says otherwise.
 *
 * <p>Any method may throw {@link org.reachline.platform.failure.NoVerdictException}, after which no more work may be asked of it.
 */
public interface ShardExchange extends AutoCloseable {
    /** Receives a batch for the owner with an index. */
    @FunctionalInterface
    interface Outlet {
        void send(int owner, byte[] batch);

        /**
         * Whether, until the next {@link #assign}, that owner's present tables take in these batches in order, and none
         * after one that is lost. A batch may then refer to what earlier ones said.
         */
        default boolean keepsOrder() {
            return false;
        }
    }

    /**
     * Takes on a map, in which this owner has an index, or -1 if it is to own nothing. The shards that it loses become
     * outgoing. It is called before anything else, and may look at every state.
     */
    void assign(ShardMap map, int self);

    void absorb(byte[] batch);

    /**
     * Expands some pending states, and returns false if there were none.
     *
     * @throws org.reachline.states.graph.OutgrownException if the encoding is too narrow; nothing more may then be expanded
     */
    boolean expand();

    /**
     * Lets it expand, count and save on so many threads, until the next {@link #assign}. There is more than one only if it owns all
     * shards, in memory. See {@link StateSpace#usefulThreads}.
     */
    default void useThreads(int threads) {}

    /** Returns for how long those threads have worked since the last call, but for the caller's. */
    default long takeHelpedNanos() {
        return 0;
    }

    /**
     * Until the next {@link #assign}, expands only what is pending or is absorbed, and its successors in the same group of shards. Markings that were
     * never expanded wait for a round that admits them.
     */
    default void beginRound(boolean admit) {}

    /** Returns the work since the round began. */
    default RoundWork roundWork() {
        return RoundWork.NONE;
    }

    /** Whether it is time for {@link #collectGarbage}. An owner that works in rounds collects by itself only if it must. */
    default boolean hasMuchGarbage() {
        return false;
    }

    /** Frees its garbage unless there is little. It may look at every state. */
    default void collectGarbage() {}

    /** Does some of the work that must precede a cut, other than sending, and returns false if there was none. */
    default boolean settle() {
        return false;
    }

    /** Whether {@link #settle} has nothing to do. Only then are the counts exact. */
    default boolean settled() {
        return true;
    }

    boolean hasOutgoing();

    /** Whether so much is outgoing that it should leave now. */
    boolean outgoingIsLarge();

    /** Whether its batches may shrink so much that compressing them costs less than sending what that saves. */
    default boolean hasLooseBatches() {
        return true;
    }

    /** Gives outgoing states away, at most a few megabytes of them. */
    void drain(Outlet outlet);

    /** Returns the visited states of each configuration, in a new array. */
    long[] states();

    /** Returns how many markings have pending states. */
    long pendingMarkings();

    /** Guesses how much work can be done at once, in the unit of {@link StateSpace#usefulOwners}. */
    default long pendingWork() {
        return pendingMarkings();
    }

    long memoryBytes();

    @Override
    void close();
}
