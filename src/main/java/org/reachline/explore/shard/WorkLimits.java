package org.reachline.explore.shard;

/**
 * How much an owner does at a time. A simulation shrinks it, so that small models take many steps and files.
 *
 * @param work the words of states that one call of {@link ShardExchange#expand} handles, about
 * @param batchBytes the size at which a batch is full
 */
public record WorkLimits(int work, int batchBytes) {
    /** Cheap visits are made many at once, up to this much work, so that their waits for memory overlap. */
    public static final long WORK_AT_ONCE = 5_000;

    public static final WorkLimits DEFAULT = new WorkLimits(1 << 15, 1 << 20);
}
