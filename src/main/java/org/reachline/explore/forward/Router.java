package org.reachline.explore.forward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.SenderLog;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.ShardSnapshots;
import org.reachline.explore.shard.SliceTree;
import org.reachline.explore.tables.BatchReader;
import org.reachline.explore.tables.BatchReaders;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.Offers;
import org.reachline.explore.tables.SetOutbox;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Takes states to their owner: into this one's {@link MarkingStore}, or into its {@link SetOutbox}. They may be successors,
 * the contents of a batch, or those of a shard that this owner has lost. One thread uses it at a time.
 */
final class Router implements ClockSets.Roots {
    /** Even a single marking outweighs the allowance that {@link WorkMeter#shares} makes for all shards. */
    private static final long WEIGHT_PER_MARKING = ShardMap.SHARDS;

    private final MarkingCodec codec;
    private final int words;
    private final LabelledSets sets;
    private final MarkingStore store;
    private final CountingPlan counting;
    private final SetOutbox outbox;
    private final MarkingHandover handover;
    private final Offers offers = new Offers();

    /** The sets for other owners that are not interned, until they are written together. Their markings lie among those of the offers. */
    private final Offers departures = new Offers();

    private final int[] departureOwners = new int[Prefetch.AT_ONCE];
    private final int[] departureLabels = new int[Prefetch.AT_ONCE];

    private final StateSets arrived;
    private final int[] arrivedVisited = new int[StateSets.CAPACITY];
    private final int[] arrivedLabels = new int[StateSets.CAPACITY];
    private final int[] arrivedHashes = new int[StateSets.CAPACITY];
    private final BatchReaders readers;

    /** The index by which its own old batches name their sender may now be another owner's. */
    private final BatchReaders logReaders;

    final SenderLog log;

    /** The pieces of other owners' tables that were read from a checkpoint here. */
    private final Deque<TablePiece> foreignPieces = new ArrayDeque<>();

    private OwnedShards owners = OwnedShards.NONE;
    private @Nullable SliceTree slices;

    /** If there is such a set, the only shards whose states it takes. */
    private @Nullable BitSet wanted;

    Router(SetGraph graph, MarkingStore store, CountingPlan counting, int batchBytes, MemoryAccount memory) {
        this.store = store;
        this.counting = counting;
        codec = graph.codec();
        words = codec.words();
        sets = graph.sets();
        arrived = graph.newSources(StateSets.CAPACITY);
        readers = new BatchReaders(sets, words);
        logReaders = new BatchReaders(sets, words);
        log = new SenderLog(memory, memory::shareOfRoomBytes);
        outbox = new SetOutbox(sets, words, batchBytes, memory);
        handover = new MarkingHandover(graph, store, counting, outbox, batchBytes, memory);
    }

    /** See {@link ShardExchange#assign}. */
    void assign(ShardMap map, int self) {
        owners = new OwnedShards(map, self);
        forgetLinks();
        outbox.assign(self);
        int kindBefore = store.grouping.kind();
        store.grouping.follow(map);
        handover.assign(owners, kindBefore);
    }

    /** See {@link ShardSnapshots#snapshot}. */
    <T> Iterator<T> snapshot(List<SetGraph> graphs, Function<ByteBuffer, T> pack) {
        return handover.snapshot(graphs, pack);
    }

    /** See {@link org.reachline.explore.shard.MemoryShards#confine}. */
    void confine(SliceTree tree) {
        slices = tree;
    }

    /** Routes some states, and drops those of all but some shards. */
    void onlyFor(BitSet shards, Runnable routing) {
        wanted = shards;
        routing.run();
        wanted = null;
    }

    /** Takes the images of some moves. */
    void route(StateSets from, Moves moves) {
        offers.markings = moves.targets;
        store.grouping.findHashes(moves);
        for (int move = 0; move < moves.size; move++) {
            boolean otherGroup = moves.clockHashes[move] != from.clockHash(moves.sources[move]);
            route(move * words, moves.clockHashes[move], EMPTY, moves.images[move], otherGroup);
        }
        passOnDepartures();
        store.offer(offers);
    }

    void route(int[] marking, int set) {
        offers.markings = marking;
        route(0, store.grouping.hashOf(marking), EMPTY, set, false);
        passOnDepartures();
        store.offer(offers);
    }

    /** Takes a marking that no owner has yet, with its visited set, which is interned. */
    void restore(int[] marking, int visited) {
        offers.markings = marking;
        route(0, store.grouping.hashOf(marking), visited, EMPTY, false);
    }

    void absorb(byte[] batch) {
        if (!TablePiece.areIn(batch)) {
            routeAll(batch);
        } else if (TablePiece.groupingOf(batch) == store.grouping.kind()) {
            TablePiece.readAll(batch).forEach(this::absorb);
        } else {
            TablePiece.readAll(batch).forEach(piece -> routeAll(piece.markings()));
        }
    }

    /** A piece's sums hold only while all its shards stay together. */
    private void absorb(TablePiece piece) {
        int taken = piece.shards() & wantedOf(piece.group());
        if (taken == 0) {
            return;
        }
        int owner = owners.soleOwner(piece.group(), piece.shards());
        if (taken != piece.shards() || owner == OwnedShards.SEVERAL || (owner == owners.self && slices != null)) {
            routeAll(piece.markings());
        } else if (owner != owners.self) {
            foreignPieces.add(piece);
        } else {
            counting.add(piece.group(), piece.counted());
            for (BatchReader reader = readers.open(piece.markings());
                    reader.hasMore();
                    sets.store().tidy()) {
                reader.readSome(arrived, arrivedVisited);
                store.restoreAll(arrived, arrivedVisited, piece.group(), piece.tableSize());
            }
        }
    }

    /** Returns the shards of a group whose states it takes, as bits. */
    private int wantedOf(int group) {
        if (wanted == null) {
            return -1;
        }
        long[] bits = wanted.get(group * ShardFunction.SHARDS_PER_GROUP, (group + 1) * ShardFunction.SHARDS_PER_GROUP)
                .toLongArray();
        return bits.length == 0 ? 0 : (int) bits[0];
    }

    /** Routes the states of the next batch from its {@link #log} again. */
    void replay(byte[] batch) {
        routeAll(logReaders.open(batch));
    }

    /** No later batch, to it or from it, will refer to an earlier one. */
    void forgetLinks() {
        readers.clear();
        logReaders.clear();
        outbox.forgetSent();
    }

    /** Says that a snapshot is about to be taken. */
    void noteCheckpoint() {
        outbox.forgetSent();
        log.noteCheckpoint();
    }

    /** Says that states are about to be expanded. */
    void endRepair() {
        if (log.endRepair()) {
            outbox.forgetSent();
            logReaders.clear();
        }
    }

    private void routeAll(byte[] batch) {
        routeAll(readers.open(batch));
    }

    private void routeAll(BatchReader reader) {
        offers.markings = arrived.markings;
        while (reader.hasMore()) {
            reader.readSome(arrived, arrivedVisited, arrivedLabels);
            findArrivedHashes();
            for (int index = 0, depth = -1; index < arrived.size; index++) {
                if (MailLabels.depthOf(arrivedLabels[index]) != depth) {
                    store.offer(offers);
                    depth = MailLabels.depthOf(arrivedLabels[index]);
                    store.frontier.expectAt(depth);
                }
                route(index * words, arrivedHashes[index], arrivedVisited[index], arrived.sets[index], depth > 0);
            }
            passOnDepartures();
            store.offer(offers);
            sets.store().tidy();
        }
    }

    private void findArrivedHashes() {
        for (int index = 0; index < arrived.size; index++) {
            if (arrivedLabels[index] == MailLabels.NONE) {
                store.grouping.findHashes(arrived.markings, arrived.size, arrivedHashes);
                return;
            }
            arrivedHashes[index] = ShardFunction.clocksOfGroup(MailLabels.groupOf(arrivedLabels[index]));
        }
    }

    /** Weighs each shard by its markings. Those of a group are spread evenly over this owner's shards of it. */
    Sample weigh() {
        WorkMeter meter = new WorkMeter();
        for (int group = 0; group < ShardFunction.GROUPS; group++) {
            long size = store.sizeOf(group);
            if (size > 0) {
                int first = group * ShardFunction.SHARDS_PER_GROUP;
                int[] own = IntStream.range(first, first + ShardFunction.SHARDS_PER_GROUP)
                        .filter(shard -> !owners.isForeign(shard))
                        .toArray();
                meter.record(own, own.length, WEIGHT_PER_MARKING * size);
            }
        }
        return meter.take();
    }

    boolean hasOutgoing() {
        return !outbox.isEmpty() || holdsTables();
    }

    boolean outgoingIsLarge() {
        return outbox.isLarge() || holdsTables();
    }

    private boolean holdsTables() {
        return !handover.isEmpty() || !foreignPieces.isEmpty();
    }

    void drain(ShardExchange.Outlet outlet) {
        for (TablePiece piece; (piece = foreignPieces.poll()) != null; ) {
            outlet.send(owners.soleOwner(piece.group(), piece.shards()), piece.toBatch(store.grouping.kind()));
        }
        handover.drain(outlet);
        outbox.drain(outlet.keepsOrder(), (owner, batch) -> {
            log.add(owner, batch);
            outlet.send(owner, batch);
        });
    }

    @Override
    public void update(IntUnaryOperator keep) {
        outbox.update(keep);
        readers.update(keep);
        logReaders.update(keep);
        handover.update(keep);
    }

    /** Takes the marking that begins at {@code at} among those of the offers. */
    private void route(int at, int clockHash, int visited, int pending, boolean fromOtherGroup) {
        long hash = codec.hash(offers.markings, at);
        int shard = ShardFunction.shardOf(clockHash, hash);
        if (wanted != null && !wanted.get(shard)) {
            return;
        }
        int owner = ownerOf(at, shard);
        if (owner != owners.self) {
            if (ClockSets.isInterned(pending)) {
                outbox.add(owner, offers.markings, at, visited, pending, MailLabels.of(store, shard));
            } else {
                departures.add(at, hash, shard, pending, fromOtherGroup);
            }
            if (departures.isFull()) {
                passOnDepartures();
            }
            return;
        }
        if (visited != EMPTY) {
            store.restore(offers.markings, at, ShardFunction.groupOf(shard), visited);
        }
        if (pending != EMPTY) {
            offers.add(at, hash, shard, pending, fromOtherGroup);
            if (offers.isFull()) {
                store.offer(offers);
            }
        }
    }

    private int ownerOf(int at, int shard) {
        return slices == null || owners.isForeign(shard) ? owners.of(shard) : slices.ownerOf(offers.markings, at);
    }

    private void passOnDepartures() {
        for (int index = 0; index < departures.size; index++) {
            departureOwners[index] = ownerOf(departures.starts[index], departures.shards[index]);
            departureLabels[index] = MailLabels.of(store, departures.shards[index]);
        }
        departures.markings = offers.markings;
        outbox.addAll(departures, departureOwners, departureLabels);
    }
}
