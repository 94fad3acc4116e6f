package org.reachline.explore.coordinator;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleFunction;
import org.reachline.explore.message.CheckpointId;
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
 * @param rollsBack whether the survivors return to that checkpoint too
 * @param patience for that checkpoint's files
 */
record RepairPlan(
        SurvivingOwners survivors, Optional<Checkpoints.Saved> checkpoint, boolean rollsBack, ReaderPatience patience) {
    /** The part of an owner that has worked for longer takes many seconds to load and to catch up. */
    private static final long LEAST_NANOS_IF_HEAVY = TimeUnit.SECONDS.toNanos(40);

    /** To load a whole checkpoint takes as long as to make about a quarter of its states again. */
    private static final double WORTH_GOING_BACK = 4.0 / 3;

    /** Packed states that are made again use no hints, and take so many times as long as they first did. */
    private static final double COST_OF_REMAKING = 7;

    /** To remove a state from a table, or to load it, takes about this part of the time that it took to find. */
    private static final double COST_OF_READING = 0.3;

    private static final int BISECTIONS = 30;

    /**
     * Returns the best use of the survivors, or nothing if the search should rather go back to its newest checkpoint. Its holders are
     * not waited for, since the survivors can do without them.
     */
    static Optional<RepairPlan> choose(
            StateSpace space, Muster muster, Optional<Checkpoints.Saved> newest, ReaderPatience patience) {
        Optional<RepairPlan> repair =
                muster.survivors().flatMap(survivors -> repair(space, survivors, newest, patience));
        return newest.filter(_ -> !space.restoresSingleShards())
                .flatMap(saved -> muster.survivorsAt(saved.pointer().id()))
                .map(survivors -> new RepairPlan(survivors, newest, true, patience))
                .filter(rollback -> areAtHand(rollback.files(), patience)
                        && repair.map(rollback::isQuickerThan).orElse(true))
                .or(() -> repair);
    }

    /** Compares this rollback with a repair from nothing, in the time that it takes to find one state. Both reach the count that the search had. */
    private boolean isQuickerThan(RepairPlan repair) {
        double lostPart = repair.survivors.lostPart();
        double saved = (double) checkpoint.orElseThrow().manifest().states();
        double found = Math.max(saved, (double) repair.survivors.asCheckpoint().states() / (1 - lostPart));
        return (1 + COST_OF_READING) * (found - saved) + COST_OF_READING * survivors.lostPart() * saved
                < COST_OF_REMAKING * lostPart * found;
    }

    private static Optional<RepairPlan> repair(
            StateSpace space, SurvivingOwners survivors, Optional<Checkpoints.Saved> newest, ReaderPatience patience) {
        RepairPlan alone = new RepairPlan(survivors, Optional.empty(), false, patience);
        if (newest.isEmpty()) {
            return Optional.of(alone);
        }
        Manifest saved = newest.orElseThrow().manifest();
        Manifest kept = survivors.asCheckpoint();
        RepairPlan helped = new RepairPlan(survivors, newest, false, patience);
        if (space.restoresSingleShards()
                && survivors.contain(newest.orElseThrow().pointer().id())
                && areAtHand(helped.files(), patience)) {
            return Optional.of(helped);
        }
        return isAhead(saved, kept) && areAtHand(saved.files(), patience) ? Optional.empty() : Optional.of(alone);
    }

    /** A search that has started again under another encoding is ahead of its earlier checkpoints, whatever they hold. */
    private static boolean isAhead(Manifest saved, Manifest kept) {
        return saved.states() > WORTH_GOING_BACK * kept.states()
                && (Arrays.equals(saved.encoding(), kept.encoding()) || saved.busyNanos() > kept.busyNanos());
    }

    private static boolean areAtHand(List<StoredFile> files, ReaderPatience patience) {
        return files.stream()
                .allMatch(file -> file.holders().stream()
                        .anyMatch(holder -> !patience.absentMillis().containsKey(holder.name())));
    }

    /** Returns the files of the checkpoint that may have states of the lost shards. A rollback also needs every snapshot, for the pending states and the counts. */
    List<StoredFile> files() {
        BitSet lost = survivors.lost();
        return checkpoint.map(Checkpoints.Saved::manifest).stream()
                .flatMap(saved -> saved.ranges().stream()
                        .filter(range -> (rollsBack
                                        && CheckpointId.attemptOfLog(range.prefix())
                                                .isEmpty())
                                || !numbersShardsAlike(saved)
                                || saved.index().mayHold(range, lost)))
                .flatMap(FileRange::files)
                .toList();
    }

    /** Whether a checkpoint's numbers of shards mean what those of the survivors do. If not, any of its files may have lost states. */
    private boolean numbersShardsAlike(Manifest saved) {
        Manifest kept = survivors.asCheckpoint();
        return Arrays.equals(saved.encoding(), kept.encoding())
                && Arrays.equals(saved.shardFunction(), kept.shardFunction());
    }

    /** Returns how many owners should take part, if there are workers for them. */
    int mostOwners() {
        return (rollsBack || isHeavy()) && !survivors.lost().isEmpty() ? Integer.MAX_VALUE : survivors.formerOwners();
    }

    /**
     * Deals the lost shards to the survivors and the other owners. To find their states again is the work of a whole search, which all share
     * alike. Shards that are loaded go to the owners that have least, so that no move need follow. But all wait for the one that loads most, so
     * none takes more than half of a heavy owner's part. See {@code journal/mending-a-search.md}.
     */
    ShardMap deal(StateSpace space, List<SearchParty> owners) {
        Manifest kept = survivors.asCheckpoint();
        Division division = space.under(kept.encoding())
                .divideByWeight(checkpoint
                        .map(Checkpoints.Saved::manifest)
                        .filter(this::numbersShardsAlike)
                        .map(Manifest::weights)
                        .orElse(List.of()))
                .orElseGet(() -> Division.even(kept.shardFunction()));
        double lost = survivors.lost().stream()
                .mapToDouble(shard -> division.shares()[shard])
                .sum();
        int lostOwners =
                Math.max(1, survivors.formerOwners() - survivors.workers().size());
        boolean replaced = owners.size() >= survivors.workers().size() + lostOwners;
        double[] parts = new double[owners.size()];
        if (checkpoint.isPresent() && (rollsBack || isHeavy())) {
            parts = fillLowest(
                    survivors.sharesOf(owners, division), lost, Math.max(lost / lostOwners / 2, lost / parts.length));
        } else {
            Arrays.fill(
                    parts,
                    checkpoint.isPresent() && replaced ? survivors.workers().size() : 0,
                    parts.length,
                    1);
        }
        return survivors.deal(owners, parts, division);
    }

    private boolean isHeavy() {
        return survivors.asCheckpoint().busyNanos() / survivors.formerOwners() > LEAST_NANOS_IF_HEAVY;
    }

    /** Returns how much each of some loads gains, if the lowest are raised alike by a total, and none by more than some. */
    private static double[] fillLowest(double[] loads, double total, double most) {
        DoubleFunction<double[]> gainsUpTo = level -> Arrays.stream(loads)
                .map(load -> Math.clamp(level - load, 0, most))
                .toArray();
        double low = 0;
        double high = Doubles.max(loads) + total;
        for (int step = 0; step < BISECTIONS; step++) {
            double middle = (low + high) / 2;
            if (Arrays.stream(gainsUpTo.apply(middle)).sum() < total) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return gainsUpTo.apply(high);
    }

    /** Returns for how long an owner had worked since the checkpoint, on average. */
    long unsavedNanos() {
        long savedNanos = checkpoint.map(saved -> saved.manifest().busyNanos()).orElse(0L);
        return Math.max(0, survivors.asCheckpoint().busyNanos() - savedNanos) / survivors.formerOwners();
    }
}
