package org.reachline.explore.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.KeptShards;
import org.reachline.explore.message.LoadProgress;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.SearchPast;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.ShardMap;

/**
 * The workers whose tables from an earlier attempt fit together, and the shards that none of them holds. It needs nothing but their own
 * reports, so the earlier coordinator may be among the lost. Immutable.
 *
 * <p>A shard that was being moved counts as lost. So do those of a worker that cannot send again all that the others lack.
 */
final class SurvivingOwners {
    private final List<KeptShards> tables;
    private final List<SearchParty> workers;

    /** Whether all owners of the last epoch had their shards, so that successors may have been in flight. */
    private final boolean searched;

    private SurvivingOwners(List<KeptShards> tables, boolean searched, List<SearchParty> mustered) {
        this.tables = tables;
        this.searched = searched;
        Map<Integer, SearchParty> byNumber = Maps.uniqueIndex(mustered, SearchParty::number);
        workers = tables.stream()
                .map(one -> requireNonNull(byNumber.get(one.worker())))
                .toList();
    }

    /** Returns nothing if no shard is left whole. */
    static Optional<SurvivingOwners> among(List<SearchParty> mustered, List<KeptShards> reports) {
        Optional<SearchPast.Start> newest =
                reports.stream().map(one -> one.past().start()).max(SearchPast.Start.OLDEST_FIRST);
        List<KeptShards> related = reports.stream()
                .filter(one -> newest.equals(Optional.of(one.past().start())))
                .sorted(Comparator.comparingInt(KeptShards::worker))
                .toList();
        int epoch = related.stream().mapToInt(KeptShards::epoch).max().orElse(0);
        boolean searched = related.stream().anyMatch(one -> one.epoch() == epoch && one.searched());
        List<KeptShards> usable = searched
                ? withoutGaps(
                        related.stream().filter(one -> one.epoch() == epoch).toList())
                : related.stream().filter(one -> one.whole().length > 0).toList();
        return usable.isEmpty() ? Optional.empty() : Optional.of(new SurvivingOwners(usable, searched, mustered));
    }

    /**
     * Returns those that can roll their tables back to a checkpoint, with the shards that they would then hold. Each vouches for its own, so they need not be
     * of one start. Where two do not fit together, the later start's is taken.
     */
    static Optional<SurvivingOwners> rolledBack(
            List<SearchParty> mustered, List<KeptShards> reports, CheckpointId checkpoint) {
        List<KeptShards> usable = new ArrayList<>();
        BitSet held = new BitSet();
        reports.stream()
                .sorted(Comparator.comparing(
                                (KeptShards one) -> one.past().start(), SearchPast.Start.OLDEST_FIRST.reversed())
                        .thenComparingInt(KeptShards::worker))
                .flatMap(one -> one.rolledBackTo(checkpoint).stream())
                .forEachOrdered(one -> {
                    BitSet shards = BitSet.valueOf(one.whole());
                    if (usable.isEmpty()
                            || (Arrays.equals(one.function(), usable.getFirst().function())
                                    && !shards.intersects(held))) {
                        usable.add(one);
                        held.or(shards);
                    }
                });
        return usable.isEmpty() ? Optional.empty() : Optional.of(new SurvivingOwners(usable, false, mustered));
    }

    private static List<KeptShards> withoutGaps(List<KeptShards> all) {
        List<KeptShards> left = new ArrayList<>(all);
        for (KeptShards sender : all) {
            if (left.stream()
                    .anyMatch(receiver -> receiver.batches().received()[sender.index()]
                            < sender.batches().forgotten()[receiver.index()])) {
                left.remove(sender);
            }
        }
        return left;
    }

    List<SearchParty> workers() {
        return workers;
    }

    /** Returns the prefixes of their logs. */
    List<String> logs() {
        return tables.stream().flatMap(one -> one.recall().logs().stream()).toList();
    }

    /** Whether all owners of a search are left, with all their shards. */
    boolean areIntact() {
        return searched && tables.size() == formerOwners();
    }

    /** Whether each can send again all successors that it has sent since a checkpoint. */
    boolean recall(CheckpointId checkpoint) {
        return tables.stream().allMatch(one -> one.recall().checkpoints().contains(checkpoint));
    }

    /** Whether each can send again all successors of its states. */
    boolean recallStart() {
        return tables.stream().allMatch(one -> one.recall().start());
    }

    /** Whether they are the owners that saved a checkpoint, or later ones. */
    boolean descendFrom(CheckpointId checkpoint) {
        return lackOf(checkpoint).isPresent()
                || tables.stream().allMatch(one -> one.past().start().attempt() > checkpoint.attempt());
    }

    /** Whether the missing owners must have had more than one node. */
    boolean lackSeveralNodes() {
        return formerOwners() - workers.size()
                > 1.5 * workers.size() / SearchParty.nodesOf(workers).size();
    }

    /** Returns the part of all shards that is lost. */
    double lostPart() {
        return (double) lost().cardinality() / ShardMap.SHARDS;
    }

    /** Returns how many owners the search had. */
    int formerOwners() {
        return tables.stream()
                .mapToInt(one -> one.batches().sent().length)
                .max()
                .orElseThrow();
    }

    /** Returns them as a checkpoint without files. Its states include those that were yet to leave in a move. */
    Manifest asCheckpoint() {
        KeptShards latest = Collections.max(tables, Comparator.comparingInt(KeptShards::epoch));
        return new Manifest(
                List.of(),
                List.of(),
                latest.encoding(),
                latest.function(),
                sum(KeptShards::states),
                sum(KeptShards::pendingWork),
                List.of(),
                0,
                latest.past().networkBytes(),
                latest.past().busyNanos() + sum(one -> one.epoch() == latest.epoch() ? one.busyNanos() : 0),
                false);
    }

    /** Returns the order that delivers what was in flight between them, unless nothing that matters can have been. */
    Optional<WaveOrder.Flush> flush() {
        return searched
                ? Optional.of(new WaveOrder.Flush(
                        workers,
                        tables.stream().mapToInt(KeptShards::index).toArray(),
                        tables.stream().mapToInt(this::mostMissing).toArray()))
                : Optional.empty();
    }

    private int mostMissing(KeptShards sender) {
        return tables.stream()
                .mapToInt(receiver -> sender.batches().sent()[receiver.index()]
                        - receiver.batches().received()[sender.index()])
                .max()
                .orElseThrow();
    }

    BitSet lost() {
        BitSet lost = new BitSet();
        tables.forEach(one -> lost.or(shardsOf(one)));
        lost.flip(0, ShardMap.SHARDS);
        return lost;
    }

    /** Returns how far the shards are loaded that are lost, or that a repair has not brought up to date. The furthest come first. */
    List<LoadProgress> loads() {
        Map<Integer, BitSet> byFiles = new TreeMap<>(Comparator.reverseOrder());
        byFiles.put(0, lost());
        tables.stream()
                .filter(_ -> !searched)
                .flatMap(one -> one.behind().loads().stream())
                .forEach(load ->
                        byFiles.computeIfAbsent(load.files(), _ -> new BitSet()).or(BitSet.valueOf(load.shards())));
        return byFiles.entrySet().stream()
                .map(entry -> LoadProgress.of(entry.getValue(), entry.getKey()))
                .toList();
    }

    BitSet lostOrBehind() {
        return LoadProgress.shardsOf(loads());
    }

    /** Returns the checkpoints of which their shards hold at least all states, the oldest first. */
    List<SearchPast.Contained> contained() {
        return Collections.max(
                        tables,
                        Comparator.comparingInt(KeptShards::epoch)
                                .thenComparing(SurvivingOwners::lastContained, CheckpointId.OLDEST_FIRST))
                .past()
                .contained();
    }

    private static CheckpointId lastContained(KeptShards one) {
        return one.past().contained().isEmpty()
                ? CheckpointId.BEFORE_ALL
                : one.past().contained().getLast().checkpoint();
    }

    /** Returns, if they contain a checkpoint, the shards that were made again without it. */
    Optional<BitSet> lackOf(CheckpointId checkpoint) {
        return contained().stream()
                .filter(one -> one.checkpoint().equals(checkpoint))
                .findAny()
                .map(one -> BitSet.valueOf(one.except()));
    }

    /** Returns the share that each of some owners has kept. They are the survivors and others. */
    double[] sharesOf(List<SearchParty> owners, Division division) {
        double[] shares = new double[owners.size()];
        for (int survivor = 0; survivor < tables.size(); survivor++) {
            shares[owners.indexOf(workers.get(survivor))] = shardsOf(tables.get(survivor)).stream()
                    .mapToDouble(shard -> division.shares()[shard])
                    .sum();
        }
        return shares;
    }

    /**
     * Leaves each survivor its shards, and divides the lost ones in proportion to some parts. Each owner gets a run of neighbours, as
     * {@link org.reachline.explore.shard.Stretches} need.
     *
     * @param owners the survivors and others
     */
    ShardMap deal(List<SearchParty> owners, double[] parts, Division division) {
        short[] dealt = new short[ShardMap.SHARDS];
        for (int survivor = 0; survivor < tables.size(); survivor++) {
            short owner = (short) owners.indexOf(workers.get(survivor));
            shardsOf(tables.get(survivor)).stream().forEach(shard -> dealt[shard] = owner);
        }
        BitSet lost = lost();
        double sharePerPart =
                lost.stream().mapToDouble(shard -> division.shares()[shard]).sum()
                        / Arrays.stream(parts).sum();
        int taker = 0;
        double wanted = parts[0] * sharePerPart;
        for (int first = 0; first < dealt.length; first += division.groupSize()) {
            int offset = first;
            int[] group = lost.get(first, first + division.groupSize()).stream()
                    .map(bit -> offset + bit)
                    .toArray();
            double share = Arrays.stream(group)
                    .mapToDouble(shard -> division.shares()[shard])
                    .sum();
            while (wanted <= share / 2 && taker < parts.length - 1) {
                wanted += parts[++taker] * sharePerPart;
            }
            for (int shard : group) {
                dealt[shard] = (short) taker;
            }
            wanted -= share;
        }
        return new ShardMap(asCheckpoint().shardFunction(), dealt);
    }

    private BitSet shardsOf(KeptShards one) {
        return BitSet.valueOf(searched ? one.owned() : one.whole());
    }

    private long sum(ToLongFunction<KeptShards> value) {
        return tables.stream().mapToLong(value).sum();
    }
}
