package org.reachline.explore.untimed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.explore.untimed.table.VisitedSet;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateGraph;

/**
 * One owner's part in a {@link org.reachline.explore.shard.ShardRepair} of packed states. Used by the owner's thread.
 *
 * <p>It first passes over the visited set, which must not change meanwhile, so what arrives has to wait. The pass counts and logs every state
 * anew: the former sums were of the states that this owner had expanded, wherever those are now.
 *
 * <p>A hint skips a step because of its state's predecessor. If that was lost, and were found again from this very state, each could leave
 * the step to the other. So all states of the lost shards are expanded here, without hints, until those shards have no more.
 */
final class PackedRepair implements AutoCloseable {
    private static final int CHUNK_STATES = 256;

    private final Tables tables;
    private final BitSet lost;
    private final StateWidths shape;
    private final LowBitsHash hash;
    private final Expansion expansion;
    private final StateQueue pending;

    /** Successors that have not yet been looked up. */
    private final StateQueue arrived;

    /** New states of the lost shards, which are yet to be expanded. */
    private final StateQueue remade;

    /** Counts the pending states. The pass counts them too, and so will the search. */
    private final Expansion ofPending;

    private final StateBuffer successors = new StateBuffer(this::takeSuccessors);
    private final VisitedSet.Reading pass;
    private final LongArrayList shown = new LongArrayList();
    private final long[] chunk;
    private Stage stage = Stage.PENDING;
    private long uncountedPending;

    private enum Stage {
        PENDING,
        VISITED,
        LOST
    }

    /** What it needs of its owner. Each array has so many states at its front. */
    interface Tables {
        /** Sends away those of other owners, and {@link PackedRepair#add adds} the rest. */
        void route(long[] states, int count);

        /** Adds own states to the visited set and the log, moves those that are new to the front, and returns how many they are. */
        int keepNew(long[] states, int count);

        void log(long[] states, int count);
    }

    /** The expansion has counted nothing. */
    PackedRepair(
            Tables tables,
            BitSet lost,
            StateGraph graph,
            ShardMap map,
            VisitedSet visited,
            StateQueue pending,
            Expansion expansion,
            MemoryPool memory) {
        this.tables = tables;
        this.lost = lost;
        this.pending = pending;
        this.expansion = expansion;
        shape = StateWidths.of(graph);
        hash = new LowBitsHash(shape, LowBitsHash.bitsOf(shape, map.function()));
        arrived = new StateQueue(shape, memory);
        remade = new StateQueue(shape, memory);
        ofPending = new Expansion(graph);
        pass = visited.new Reading();
        chunk = new long[CHUNK_STATES * shape.words()];
        uncountedPending = pending.size();
    }

    /** Takes successors of this owner's shards. */
    void add(long[] states, int count) {
        if (stage != Stage.LOST) {
            arrived.add(states, count);
            return;
        }
        int fresh = tables.keepNew(states, count);
        int ofLost = lostFirst(states, fresh);
        remade.add(states, ofLost);
        pending.add(Arrays.copyOfRange(states, ofLost * shape.words(), fresh * shape.words()), fresh - ofLost);
    }

    boolean isIdle() {
        return stage == Stage.LOST && arrived.size() == 0 && remade.size() == 0;
    }

    /** Deals with a chunk of states, and returns about how many words those had. It is not idle. */
    int advance() {
        switch (stage) {
            case PENDING -> countPending();
            case VISITED -> passOverVisited();
            case LOST -> {
                if (arrived.size() > 0) {
                    add(chunk, arrived.take(chunk, CHUNK_STATES));
                } else {
                    expand(expansion, chunk, remade.take(chunk, CHUNK_STATES));
                }
            }
        }
        return chunk.length;
    }

    /** Leaves the states that it has not expanded to the search. */
    void end() {
        while (remade.size() > 0) {
            pending.add(chunk, remade.take(chunk, CHUNK_STATES));
        }
        close();
    }

    private void countPending() {
        if (uncountedPending == 0) {
            stage = Stage.VISITED;
            return;
        }
        int count = pending.take(chunk, (int) Math.min(CHUNK_STATES, uncountedPending));
        uncountedPending -= count;
        pending.add(chunk, count);
        expand(ofPending, chunk, count);
    }

    private void passOverVisited() {
        shown.clear();
        boolean more = pass.show(CHUNK_STATES, state -> shown.addElements(shown.size(), state));
        tables.log(shown.elements(), shown.size() / shape.words());
        expand(expansion, shown.elements(), shown.size() / shape.words());
        if (!more) {
            expansion.subtract(ofPending.tallies());
            stage = Stage.LOST;
        }
    }

    private void expand(Expansion counting, long[] states, int count) {
        for (int at = 0; at < count * shape.words(); at += shape.words()) {
            states[at] &= -1L << shape.hintBits();
        }
        for (int done = 0; done < count; ) {
            done = counting.expand(states, done, count, successors);
            takeSuccessors(successors);
        }
    }

    private void takeSuccessors(StateBuffer buffer) {
        int count = buffer.length() / shape.words();
        if (stage != Stage.PENDING) {
            tables.route(buffer.words(), stage == Stage.VISITED ? lostFirst(buffer.words(), count) : count);
        }
        buffer.setLength(0);
    }

    /** Moves those of the first {@code count} states that lie in lost shards to the front, and returns how many they are. */
    private int lostFirst(long[] states, int count) {
        int words = shape.words();
        int front = 0;
        for (int at = 0; at < count * words; at += words) {
            if (lost.get(hash.shardOf(states, at))) {
                for (int word = 0; word < words; word++) {
                    LongArrays.swap(states, front++, at + word);
                }
            }
        }
        return front / words;
    }

    @Override
    public void close() {
        arrived.close();
        remade.close();
    }
}
