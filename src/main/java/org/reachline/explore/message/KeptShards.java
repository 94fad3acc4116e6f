package org.reachline.explore.message;

/**
 * What a worker still holds from an earlier attempt.
 *
 * @param worker its number in the present attempt
 * @param past as of the beginning of its last epoch, without the sightings. Those come as notes of their own. Its checkpoints include those
 *     that were begun in that epoch.
 * @param index its index among the owners of that epoch
 * @param searched whether it was told to expand in that epoch, which proves that all owners had their shards
 * @param owned the shards that it owned in that epoch, as {@link java.util.BitSet#toLongArray()} gives them
 * @param unmoved those of them that it already had when the epoch began, and under the same function
 * @param states how many it can go on with. Unless it has searched, those that it has gained in that epoch are left out.
 * @param busyNanos how long it has worked in that epoch
 */
public record KeptShards(
        int worker,
        SearchPast past,
        byte[] encoding,
        byte[] function,
        int epoch,
        int index,
        boolean searched,

        long[] owned,
        long[] unmoved,
        BatchCounts batches,
        long states,
        long pendingWork,
        long busyNanos) {
    /**
     * The batches of that epoch, by the index of the owner at the other end.
     *
     * @param received how many have arrived before the first that is missing
     * @param forgotten how many of those that were sent it could not send again
     */
    public record BatchCounts(int[] sent, int[] received, int[] forgotten) {}
}
