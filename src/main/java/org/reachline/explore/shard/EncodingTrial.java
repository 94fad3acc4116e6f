package org.reachline.explore.shard;

/** Tries another encoding beside a search, to see whether that should start again with it. The thread that made it uses and closes it. */
public interface EncodingTrial extends AutoCloseable {
    /**
     * Does a bounded amount of work, and returns whether more can be done now.
     *
     * @param work that of the search since it last started, as {@link Shards#takeWork} counts it
     * @param states all that it holds
     * @param mostThreads the most that it could get
     */
    boolean advance(long work, long states, int mostThreads);

    /** The search has reported nothing for so long, which may be the time of one marking. */
    default void noteSilence(long nanos) {}

    /** Returns how many cores to ask for, since the other encoding would win on them, or 0. */
    int wantedCores();

    /** Whether the other encoding wins on so many threads of so many nodes. */
    boolean wins(int threads, int nodes);

    byte[] encoding();

    /** Returns the {@link ShardExchange#pendingWork} to expect under it. */
    long pendingWork();

    @Override
    void close();
}
