package org.reachline.explore.message;

import java.util.List;
import java.util.Optional;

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
        long busyNanos,
        List<Fallback> fallbacks) {
    /**
     * A checkpoint to which it can roll its tables back.
     *
     * @param shards those that it has owned ever since. It would then hold just their states of that checkpoint.
     * @param logs the prefixes of the files that it would keep as its log
     */
    public record Fallback(CheckpointId checkpoint, long[] shards, List<String> logs) {}

    /** Returns what it would hold after a rollback, if it can make that. The states, the work and the times stay the present ones. */
    public Optional<KeptShards> rolledBackTo(CheckpointId checkpoint) {
        return fallbacks.stream()
                .filter(fallback -> fallback.checkpoint().equals(checkpoint))
                .findAny()
                .map(fallback -> new KeptShards(
                        worker,
                        past,
                        encoding,
                        function,
                        epoch,
                        index,
                        false,
                        fallback.shards(),
                        fallback.shards(),
                        batches,
                        states,
                        pendingWork,
                        busyNanos,
                        List.of(fallback)));
    }

    /**
     * The batches of that epoch, by the index of the owner at the other end.
     *
     * @param received how many have arrived before the first that is missing
     * @param forgotten how many of those that were sent it could not send again
     */
    public record BatchCounts(int[] sent, int[] received, int[] forgotten) {}
}
