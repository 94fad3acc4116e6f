package org.reachline.explore.forward;

import java.util.BitSet;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.explore.tables.VisitedCursor;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/**
 * One owner's pass over its visited sets in a {@link org.reachline.explore.shard.ShardRepair}. It counts nothing. Images are the costly part, so
 * it finds only those of the moves whose targets may be lost. Used by the owner's thread.
 */
final class SetRefiring {
    private final SetGraph graph;
    private final MarkingStore store;
    private final Expander expander;
    private final Router router;
    private final BitSet lost;
    private final VisitedCursor cursor;
    private final boolean[] hasLostShards = new boolean[ShardFunction.GROUPS];

    /** If the lost shards are {@code restored}, it leaves out what was expanded before their checkpoint. */
    SetRefiring(MarkingStore store, Expander expander, Router router, BitSet lost, boolean restored) {
        graph = expander.graph;
        this.store = store;
        this.expander = expander;
        this.router = router;
        this.lost = lost;
        lost.stream().forEach(shard -> hasLostShards[ShardFunction.groupOf(shard)] = true);
        cursor = new VisitedCursor(
                store,
                graph.codec(),
                group -> lost.nextClearBit(group * ShardFunction.SHARDS_PER_GROUP)
                        < (group + 1) * ShardFunction.SHARDS_PER_GROUP,
                restored);
    }

    /** Fires the steps of a few markings, and returns the work. That is 0 if none was left. */
    long advance() {
        StateSets sources = expander.sources;
        Moves moves = expander.moves;
        cursor.next(sources, expander.atOnce);
        if (sources.size == 0) {
            return 0;
        }
        long before = graph.sets().store().work();
        graph.findMoves(sources, moves);
        // A home can be found only for a marking that is reachable, which only the image tells.
        if (!store.grouping.isByHomes()) {
            moves.retain(sources, move -> hasLostShards[ShardFunction.groupOfClocks(moves.clockHashes[move])]);
        }
        graph.findImages(sources, moves);
        router.onlyFor(lost, () -> router.route(sources, moves));
        return expander.adapt(sources.size, graph.sets().store().work() - before);
    }
}
