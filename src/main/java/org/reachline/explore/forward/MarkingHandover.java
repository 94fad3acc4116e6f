package org.reachline.explore.forward;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.ShardSnapshots;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.SetOutbox;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.explore.tables.TableStretch;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.SetGraph;

/**
 * Gives one owner's stored markings away: those of lost shards to their new owners, and all of them to a checkpoint. A table
 * that goes to one place goes in {@link TablePiece}s, with what has been counted of it. One thread uses it at a time.
 */
final class MarkingHandover implements ClockSets.Roots {
    /** Each piece spells its sets out again, so pieces are larger than other batches unless memory is short. */
    private static final int BATCHES_PER_PIECE = 3;

    private static final int ROOM_PER_PIECE = 128;

    private final SetGraph graph;
    private final MarkingStore store;
    private final CountingPlan counting;
    private final SetOutbox outbox;
    private final int batchBytes;
    private final MemoryAccount memory;

    /** The tables that have left the store, each for one new owner. */
    private final Deque<TableCutter> leaving = new ArrayDeque<>();

    /** The groups whose lost markings must be picked out singly, and have not yet been. */
    private final BitSet divided = new BitSet();

    private OwnedShards owners = OwnedShards.NONE;

    /** The kind of grouping that the leaving tables had. */
    private int leavingKind;

    MarkingHandover(
            SetGraph graph,
            MarkingStore store,
            CountingPlan counting,
            SetOutbox outbox,
            int batchBytes,
            MemoryAccount memory) {
        this.graph = graph;
        this.store = store;
        this.counting = counting;
        this.outbox = outbox;
        this.batchBytes = batchBytes;
        this.memory = memory;
    }

    /** Takes on new owners. Nothing is outgoing. If the grouping was of another kind before, all markings leave, and whoever gets them sorts them. That may be this owner. */
    void assign(OwnedShards next, int kindBefore) {
        leavingKind = kindBefore;
        OwnedShards before = owners;
        owners = next;
        for (int group = 0; group < ShardFunction.GROUPS; group++) {

            int held = before.ownShards(group);
            if (!store.tablesOf(group).isEmpty() && (regroups() || (held & ~owners.ownShards(group)) != 0)) {
                if (!regroups() && owners.soleOwner(group, held) == OwnedShards.SEVERAL) {
                    divided.set(group);
                } else {
                    leaving.add(cutterOf(new TableStretch(store, group, 0, 1), held));
                }
                counting.forget(group);
            }
        }
        if (!isEmpty()) {
            store.releasePending(shard -> regroups() || owners.isForeign(shard), this::passOn);
        }
        leaving.forEach(cutter -> store.detach(cutter.group));
    }

    boolean isEmpty() {
        return leaving.isEmpty() && divided.isEmpty();
    }

    /** Sends a few megabytes of whole tables, or else fills the outbox from the divided groups. */
    void drain(ShardExchange.Outlet outlet) {
        if (!leaving.isEmpty()) {
            sendPieces(outlet);
        }
        for (int group; leaving.isEmpty() && !outbox.isLarge() && (group = divided.nextSetBit(0)) >= 0; ) {
            store.release(group, owners::isForeign, this::passOn);
            divided.clear(group);
        }
    }

    private void sendPieces(ShardExchange.Outlet outlet) {
        PieceWriter writer = new PieceWriter(graph, leavingKind);
        for (int bytes = pieceBytes(); bytes > 0 && !leaving.isEmpty(); ) {
            TableCutter cutter = leaving.getFirst();
            writer.add(
                    cutter,
                    pieceBytes(),
                    (markings, at, visited) -> store.subtract(markings, at, cutter.group, visited));
            bytes -= writer.length();
            outlet.send(owners.firstOwner(cutter.group, cutter.shards), writer.finish());
            if (cutter.isDone()) {
                leaving.remove().tables.forEach(table -> memory.free(table.cells));
            }
        }
    }

    /** See {@link ShardSnapshots#snapshot}. There is a graph for each thread of the crew. */
    <T> Iterator<T> snapshot(List<SetGraph> graphs, Function<ByteBuffer, T> pack) {
        List<TableCutter> tables = TableStretch.of(store, _ -> true, graphs.size()).stream()
                .map(stretch -> cutterOf(stretch, owners.ownShards(stretch.group)))
                .toList();
        return new Snapshot<>(
                tables,
                StoreCursor.overPending(store, graphs.size()),
                graphs,
                store.grouping.kind(),
                pack,
                batchBytes,
                pieceBytes());
    }

    @Override
    public void update(IntUnaryOperator keep) {
        leaving.forEach(cutter -> cutter.tables.forEach(table -> MarkingStore.update(table, keep)));
    }

    private TableCutter cutterOf(TableStretch stretch, int shards) {
        return new TableCutter(stretch, shards, counting.sumsOf(stretch.group));
    }

    private boolean regroups() {
        return leavingKind != store.grouping.kind();
    }

    private int pieceBytes() {
        return Math.clamp(memory.roomBytes() / ROOM_PER_PIECE, batchBytes, BATCHES_PER_PIECE * batchBytes);
    }

    private void passOn(int[] markings, int at, int shard, int visited, int pending) {
        outbox.add(
                owners.of(shard),
                markings,
                at,
                visited,
                pending,
                regroups() ? MailLabels.NONE : MailLabels.of(store, shard));
    }
}
