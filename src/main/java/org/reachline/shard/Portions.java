package org.reachline.shard;

/**
 * How much an owner does at a time. A simulation shrinks it, so that small models take many steps and files.
 *
 * @param work the words of states that one call of {@link Shards#expand} handles, about
 * @param batchBytes the size at which a batch is full
 */
public record Portions(int work, int batchBytes) {
    public static final Portions DEFAULT = new Portions(1 << 15, 1 << 20);
}
