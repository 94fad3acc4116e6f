package org.reachline.explore.shard;

/** Shards whose tables are in memory. An owner whose states are on disk uses such tables for one slice at a time. */
public interface MemoryShards extends Shards, ShardRepair {
    /**
     * Keeps only those of its markings that a tree sends to this owner, and passes on the others. It is called before
     * there are any, after the only {@link #assign}.
     */
    void confine(SliceTree slices);

    /**
     * Takes back a batch of the log, or after those one of the snapshot, of tables that owned the same markings. It is not
     * logged again. Counting needs only the snapshot.
     */
    default void reload(byte[] batch) {
        absorb(batch);
    }

    /**
     * Samples its markings, so as to divide them. It may look at every one.
     *
     * @param withSteps whether to follow their steps too, which is impossible during a snapshot. Without, it may be called
     *     even after memory has run out.
     */
    BitCensus sampleBits(boolean withSteps);
}
