package org.reachline.explore.untimed;

import java.util.Arrays;
import java.util.Iterator;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateGraph;

/**
 * One owner's part in a {@link org.reachline.explore.shard.ShardRepair} of packed states. Used by the owner's thread.
 *
 * <p>It first goes through the {@link PackedHistory.Work}, and sends on the successors that lie in the lost shards. It counts those states anew,
 * since other owners may have expanded them. The tables must not change meanwhile, so what arrives has to wait.
 *
 * <p>A hint skips a step because of its state's predecessor. If that was lost, and were found again from this very state, each could leave
 * the step to the other. So all states of the lost shards are expanded here, without hints, until those shards have no more.
 */
final class PackedRepair implements AutoCloseable {
    private static final int CHUNK_STATES = 256;

    private final Tables tables;
    private final LostShards lost;
    private final PackedHistory.Work work;
    private final StateWidths shape;
    private final BatchCodec codec;
    private final Expansion expansion;

    /** Successors that have not yet been looked up. */
    private final StateQueue arrived;

    /** New states of the lost shards, which are yet to be expanded. */
    private final StateQueue remade;

    /** What is left of the last batch of the work. */
    private final StateQueue unread;

    /** Counts the states of the present stage. */
    private final Expansion recount;

    private final StateBuffer successors = new StateBuffer(this::takeSuccessors);
    private final long[] chunk;
    private Stage stage = Stage.PENDING;

    private enum Stage {
        PENDING,
        VISITED,
        SENT,

        LOST
    }

    /** What it needs of its owner. Each array has so many states at its front. */
    interface Tables {
        /** Sends away those of other owners, and {@link PackedRepair#add adds} the rest. */
        void route(long[] states, int count);

        /** Adds own states to the visited set, moves those that are new to the front, and returns how many they are. */
        int keepNew(long[] states, int count);

        void addPending(long[] states, int count);
    }

    /** The expansion has counted no state of the work. */
    PackedRepair(
            Tables tables,
            LostShards lost,
            PackedHistory.Work work,
            StateGraph graph,
            Expansion expansion,
            MemoryPool memory) {
        this.tables = tables;
        this.lost = lost;
        this.work = work;
        this.expansion = expansion;
        shape = StateWidths.of(graph);
        codec = new BatchCodec(shape);
        arrived = new StateQueue(shape, memory);
        remade = new StateQueue(shape, memory);
        unread = new StateQueue(shape, memory);
        recount = new Expansion(graph);
        chunk = new long[CHUNK_STATES * shape.words()];
    }

    /** Takes successors of this owner's shards. */
    void add(long[] states, int count) {
        if (stage != Stage.LOST) {
            arrived.add(states, count);
            return;
        }
        int fresh = tables.keepNew(states, count);
        int ofLost = lost.moveToFront(states, fresh);
        remade.add(states, ofLost);
        tables.addPending(Arrays.copyOfRange(states, ofLost * shape.words(), fresh * shape.words()), fresh - ofLost);
    }

    boolean isIdle() {
        return stage == Stage.LOST && arrived.size() == 0 && remade.size() == 0;
    }

    /** Deals with a chunk of states, and returns about how many words those had. It is not idle. */
    int advance() {
        switch (stage) {
            case PENDING -> {
                if (!recountSome(work.pending())) {
                    expansion.subtract(recount.takeTallies());
                    stage = Stage.VISITED;
                }
            }
            case VISITED -> {
                if (!recountSome(work.visited())) {
                    expansion.inherit(recount.takeTallies());
                    stage = Stage.SENT;
                }
            }
            case SENT -> {
                int count = readChunk(work.sent());
                tables.route(chunk, lost.moveToFront(chunk, count));
                stage = count == 0 ? Stage.LOST : stage;
            }

            case LOST -> {
                if (arrived.size() > 0) {
                    add(chunk, arrived.take(chunk, CHUNK_STATES));
                } else {
                    expand(expansion, remade.take(chunk, CHUNK_STATES));
                }
            }
        }
        return chunk.length;
    }

    /** Leaves the states that it has not expanded to the search. */
    void end() {
        while (remade.size() > 0) {
            tables.addPending(chunk, remade.take(chunk, CHUNK_STATES));
        }
        close();
    }

    /** Returns false if no state was left. */
    private boolean recountSome(Iterator<byte[]> batches) {
        int count = readChunk(batches);
        expand(recount, count);
        return count > 0;
    }

    /** Fills the chunk with the next states of some batches, and returns how many. */
    private int readChunk(Iterator<byte[]> batches) {
        if (unread.size() == 0 && batches.hasNext()) {
            byte[] batch = batches.next();
            long[] states = new long[codec.countOf(batch) * shape.words()];
            codec.read(batch, states);
            unread.add(states, codec.countOf(batch));
        }
        return unread.size() == 0 ? 0 : unread.take(chunk, CHUNK_STATES);
    }

    /** Expands the first states of the chunk, without their hints. */
    private void expand(Expansion counting, int count) {
        for (int at = 0; at < count * shape.words(); at += shape.words()) {
            chunk[at] &= -1L << shape.hintBits();
        }
        for (int done = 0; done < count; ) {
            done = counting.expand(chunk, done, count, successors);
            takeSuccessors(successors);
        }
    }

    private void takeSuccessors(StateBuffer buffer) {
        int count = buffer.length() / shape.words();
        if (stage != Stage.PENDING) {
            tables.route(buffer.words(), stage == Stage.VISITED ? lost.moveToFront(buffer.words(), count) : count);
        }
        buffer.setLength(0);
    }

    @Override
    public void close() {
        arrived.close();
        remade.close();
        unread.close();
    }
}
