package org.reachline.explore.coordinator;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.explore.message.LoadProgress;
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
 * @param unsaved the shards that are not to be loaded from it. It is not changed.
 * @param patience for that checkpoint's files
 * @param needsFiles whether the survivors' tables are of no use without those
 */
record RepairPlan(
        SurvivingOwners survivors,
        Optional<Checkpoints.Saved> checkpoint,
        boolean rollsBack,
        BitSet unsaved,
        ReaderPatience patience,
        boolean needsFiles) {
    /** The part of an owner that has worked for longer takes many seconds to load and to catch up. */
    private static final long LEAST_NANOS_IF_HEAVY = TimeUnit.SECONDS.toNanos(40);

    /** A larger group gains less by filling a newcomer than it loses by waiting for that. */
    private static final int MOST_OWNERS_TO_FILL = 16;

    private static final int BISECTIONS = 30;

    /** Returns the lost shards that come from the checkpoint, and those that did in a repair that was cut short. */
    BitSet restored() {
        BitSet shards = checkpoint.isPresent() ? survivors.lostOrBehind() : new BitSet();
        shards.andNot(unsaved);
        return shards;
    }

    /** Returns the shards that are to be emptied: the lost ones, and those whose load cannot go on. */
    BitSet emptied() {
        BitSet shards = survivors.lostOrBehind();
        shards.and(unsaved);
        shards.or(survivors.lost());
        return shards;
    }

    /** Returns the loads from the checkpoint that are yet to end. */
    List<LoadProgress> loads() {
        return survivors.loads().stream()
                .map(load -> load.outside(unsaved))
                .filter(load -> load.hasShards() && !load.hasEnded())
                .toList();
    }

    /** It has a checkpoint. */
    SavedFiles files(StateSpace space) {
        Manifest saved = checkpoint.orElseThrow().manifest();
        return new SavedFiles(space, saved, numbersShardsAlike(saved));
    }

    /** Returns the names of the files that it has to read, and whose holders are all away. */
    Set<String> unreachableFiles(StateSpace space) {
        SavedFiles files = files(space);
        return Stream.concat(loads().stream().flatMap(load -> files.leftFor(load).stream()), files.readLast().stream())
                .map(SavedFiles.Entry::file)
                .filter(file -> !patience.mayReach(file))
                .map(StoredFile::name)
                .collect(Collectors.toSet());
    }

    /** Returns the plan that leaves empty the shards which need some files, unless the checkpoint is then of no use. */
    Optional<RepairPlan> without(StateSpace space, Set<String> names) {
        SavedFiles files = files(space);
        BitSet empty = (BitSet) unsaved.clone();
        loads().forEach(load -> files.leftFor(load).stream()
                .filter(entry -> names.contains(entry.file().name()))
                .forEach(entry ->
                        empty.or(BitSet.valueOf(load.within(entry.shards()).shards()))));
        RepairPlan partial = new RepairPlan(survivors, checkpoint, false, empty, patience, false);
        boolean useful = empty.isEmpty()
                || (numbersShardsAlike(checkpoint.orElseThrow().manifest())
                        && (!partial.restored().isEmpty() || !empty.intersects(survivors.lostOrBehind())));
        return Optional.of(partial).filter(_ -> useful);
    }

    RepairPlan fromNothing() {
        return new RepairPlan(survivors, Optional.empty(), false, new BitSet(), patience, false);
    }

    /** Whether a checkpoint's numbers of shards mean what those of the survivors do. If not, any of its files may have lost states. */
    private boolean numbersShardsAlike(Manifest saved) {
        Manifest kept = survivors.asCheckpoint();
        return Arrays.equals(saved.encoding(), kept.encoding())
                && Arrays.equals(saved.shardFunction(), kept.shardFunction());
    }

    /** Returns how many owners should take part, if there are workers for them. */
    int mostOwners(StateSpace space) {
        return (!space.refiresFromTables() || isHeavy()) && !survivors.lost().isEmpty()
                ? Integer.MAX_VALUE
                : survivors.formerOwners();
    }

    /**
     * Deals the lost shards to the survivors and the other owners. To find their sets again is the work of a whole search, which all share
     * alike. Other shards go to the owners that have least, so that no move need follow. But all wait for the one that loads most, so none takes
     * more than half of a heavy owner's part, or a third if it must find those states again. See {@code journal/mending-a-search.md}.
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
        boolean heavy = !space.refiresFromTables() || isHeavy();
        if ((checkpoint.isPresent() || !space.refiresFromTables()) && heavy && owners.size() <= MOST_OWNERS_TO_FILL) {
            parts = fillLowest(
                    survivors.sharesOf(owners, division),
                    lost,
                    Math.max(lost / lostOwners / (checkpoint.isPresent() ? 2 : 3), lost / parts.length));
        } else {
            Arrays.fill(
                    parts,
                    checkpoint.isPresent() && replaced && !heavy
                            ? survivors.workers().size()
                            : 0,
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
