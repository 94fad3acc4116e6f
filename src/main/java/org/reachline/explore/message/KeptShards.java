package org.reachline.explore.message;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a worker still holds from an earlier attempt.
 *
 * @param worker its number in the present attempt
 * @param past as of the beginning of its last epoch, without the sightings. Those come as notes of their own. Its checkpoints include those
 *     that were begun in that epoch.
 * @param index its index among the owners of that epoch
 * @param searched whether it knows that all owners had their shards of that epoch
 * @param owned the shards that it owned in that epoch, as {@link BitSet#toLongArray()} gives them
 * @param whole those of them that it already had when the epoch began, under the same function, or has been given by a repair since
 * @param states how many it can go on with. Those of an unfinished move are left out.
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
        long[] whole,
        Behind behind,
        BatchCounts batches,
        long states,
        long pendingWork,
        long busyNanos,
        Recall recall) {
    /** The whole shards that a repair has begun to load from a checkpoint, or has left empty. They may still lack later successors. */
    public record Behind(List<LoadProgress> loads, @Nullable CheckpointId checkpoint) {
        public static final Behind NONE = new Behind(List.of(), null);
    }

    /**
     * What it remembers of its work.
     *
     * @param checkpoints those since which it can send its successors again
     * @param start whether it can send all of them again
     * @param logs the prefixes of the files of its log
     */
    public record Recall(List<CheckpointId> checkpoints, boolean start, List<String> logs, List<Fallback> fallbacks) {}

    /**
     * A checkpoint to which it can roll its tables back.
     *
     * @param shards those that it has owned ever since. It would then hold just their states of that checkpoint.
     */
    public record Fallback(CheckpointId checkpoint, long[] shards) {}

    /** Returns what it would keep in a repair from a checkpoint, or from nothing. Shards that are behind since another point are not. */
    public KeptShards repairedFrom(@Nullable CheckpointId checkpoint) {
        if (Objects.equals(behind.checkpoint(), checkpoint)) {
            return this;
        }
        BitSet left = BitSet.valueOf(whole);
        left.andNot(LoadProgress.shardsOf(behind.loads()));
        return holding(searched, owned, left.toLongArray(), Behind.NONE);
    }

    /** Returns what it would hold after a rollback, if it can make that. The states, the work and the times stay the present ones. */
    public Optional<KeptShards> rolledBackTo(CheckpointId checkpoint) {
        return recall.fallbacks().stream()
                .filter(fallback -> fallback.checkpoint().equals(checkpoint))
                .findAny()
                .map(fallback -> holding(
                        false,
                        fallback.shards(),
                        fallback.shards(),
                        new Behind(
                                List.of(new LoadProgress(fallback.shards(), LoadProgress.BUT_FOR_PENDING)),
                                checkpoint)));
    }

    private KeptShards holding(boolean hasSearched, long[] ownedShards, long[] wholeShards, Behind loading) {
        return new KeptShards(
                worker,
                past,
                encoding,
                function,
                epoch,
                index,
                hasSearched,
                ownedShards,
                wholeShards,
                loading,
                batches,
                states,
                pendingWork,
                busyNanos,
                recall);
    }

    /**
     * The batches of that epoch, by the index of the owner at the other end.
     *
     * @param received how many have arrived before the first that is missing
     * @param forgotten how many of those that were sent it could not send again
     */
    public record BatchCounts(int[] sent, int[] received, int[] forgotten) {}
}
