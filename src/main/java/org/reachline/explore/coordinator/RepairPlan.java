package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;

/**
 * How a search goes on with the tables of some survivors.
 *
 * @param checkpoint gives the lost shards what they held at its cut. Without one they begin empty.
 * @param patience for that checkpoint's files
 */
record RepairPlan(SurvivingOwners survivors, Optional<Checkpoints.Saved> checkpoint, ReaderPatience patience) {
    /**
     * Returns the best use of the survivors, or nothing if the search should rather go back to its newest checkpoint. Its holders are
     * not waited for, since the survivors can do without them.
     */
    static Optional<RepairPlan> choose(
            StateSpace space, SurvivingOwners survivors, Optional<Checkpoints.Saved> newest, ReaderPatience patience) {
        RepairPlan alone = new RepairPlan(survivors, Optional.empty(), patience);
        if (newest.isEmpty()) {
            return Optional.of(alone);
        }
        Manifest saved = newest.orElseThrow().manifest();
        Manifest kept = survivors.asCheckpoint();
        RepairPlan helped = new RepairPlan(survivors, newest, patience);
        if (space.restoresSingleShards()
                && survivors.contain(newest.orElseThrow().pointer().id())
                && Arrays.equals(saved.encoding(), kept.encoding())
                && Arrays.equals(saved.shardFunction(), kept.shardFunction())
                && areAtHand(helped.files(), patience)) {
            return Optional.of(helped);
        }
        return saved.states() > kept.states() && areAtHand(saved.files(), patience)
                ? Optional.empty()
                : Optional.of(alone);
    }

    private static boolean areAtHand(List<StoredFile> files, ReaderPatience patience) {
        return files.stream()
                .allMatch(file -> file.holders().stream()
                        .anyMatch(holder -> !patience.absentMillis().containsKey(holder.name())));
    }

    /** Returns the files of the checkpoint that may have states of the lost shards. */
    List<StoredFile> files() {
        BitSet lost = survivors.lost();
        return checkpoint.map(Checkpoints.Saved::manifest).stream()
                .flatMap(saved ->
                        saved.ranges().stream().filter(range -> saved.index().mayHold(range, lost)))
                .flatMap(FileRange::files)
                .toList();
    }

    /**
     * Deals the lost shards to the survivors and the other owners. To find their states again is the work of a whole search, which all must share. To
     * load them is not, so workers that take the place of the lost ones get them all, and no move need follow.
     */
    ShardMap deal(StateSpace space, List<SearchParty> owners) {
        List<SearchParty> newcomers = owners.subList(survivors.workers().size(), owners.size());

        Manifest kept = survivors.asCheckpoint();
        Division division = space.under(kept.encoding())
                .divideByWeight(
                        checkpoint.map(saved -> saved.manifest().weights()).orElse(List.of()))
                .orElseGet(() -> Division.even(kept.shardFunction()));
        return survivors.deal(owners, replacesLostOwners(owners) ? newcomers : owners, division);
    }

    /** Returns for how long an owner had worked since the checkpoint, on average. */
    long unsavedNanos() {
        long savedNanos = checkpoint.map(saved -> saved.manifest().busyNanos()).orElse(0L);
        return Math.max(0, survivors.asCheckpoint().busyNanos() - savedNanos) / survivors.formerOwners();
    }

    private boolean replacesLostOwners(List<SearchParty> owners) {
        return checkpoint.isPresent()
                && owners.size() > survivors.workers().size()
                && owners.size() >= survivors.formerOwners();
    }
}
