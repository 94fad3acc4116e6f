package org.reachline.explore.shard;

import java.util.List;

/**
 * The counted states of an owner that keeps them on disk.
 *
 * <p>A marking is another owner's if the map says so. Otherwise the tree names one of the {@code owners}, or with the numbers after
 * theirs, one of the slices.
 *
 * @param counted the shards that have counted them. Closing those deletes all the files.
 * @param memoryBytes how much the owner may hold
 */
public record StoredSlices(
        Shards counted,
        List<Content> slices,
        BatchStore files,
        ShardMap map,
        SliceTree tree,
        int owners,
        int self,
        long memoryBytes) {
    /**
     * One slice.
     *
     * @param batches are for {@link MemoryShards#reload}
     * @param pieces into how many it should be divided, since a search backwards needs more memory than the count
     */
    public record Content(List<BatchStore.Stored> batches, int pieces) {}
}
