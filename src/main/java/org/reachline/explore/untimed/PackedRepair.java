package org.reachline.explore.untimed;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.graph.Tally;

/**
 * One owner's pass over its {@link PackedHistory.Work} in a {@link org.reachline.explore.shard.ShardRepair}. Used by the owner's thread.
 *
 * <p>It sends again what it has sent to the lost shards. That is not enough, since a hint skips a step because of its state's predecessor. If
 * that is lost, and were found again from this very state, each could leave the step to the other. So the states whose predecessors may be lost
 * are expanded once more, without hints. Every hint that is still relied on then names a predecessor that is held, and was stored earlier. The
 * search can therefore find the lost states again with hints, in any order. See {@code journal/recovering-a-share.md}.
 */
final class PackedRepair {
    private static final int CHUNK_STATES = 256;

    private final ObjIntConsumer<long[]> route;
    private final StateWidths shape;
    private final BatchCodec codec;

    /** Counts the states of the present stage. */
    private final Expansion recount;

    private final Deque<Stage> stages = new ArrayDeque<>();
    private final StateBuffer successors = new StateBuffer(this::takeSuccessors);
    private final long[] chunk;

    /** The states of the present batch, and how many of their words are dealt with. */
    private long[] states = {};

    private int done;
    private boolean routesSuccessors;

    /** Does something with each chunk of some batches, given its number of states, and at last with the counts of what that has expanded. */
    private record Stage(Iterator<byte[]> batches, IntConsumer onChunk, Consumer<List<Tally>> atEnd) {}

    /**
     * @param route takes successors, given how many lie at the front of an array
     * @param counts gains those of the base's expanded states
     */
    PackedRepair(
            ObjIntConsumer<long[]> route,
            LostShards lost,
            PackedHistory.Work work,
            StateGraph graph,
            Expansion counts) {
        this.route = route;
        shape = StateWidths.of(graph);
        codec = new BatchCodec(shape);
        recount = new Expansion(graph);
        chunk = new long[CHUNK_STATES * shape.words()];
        stages.add(
                new Stage(work.sent().iterator(), count -> route.accept(chunk, lost.keepLost(chunk, count)), _ -> {}));
        stages.add(new Stage(work.pending().iterator(), count -> expand(count, false), counts::subtract));
        stages.add(new Stage(work.visited().iterator(), count -> expand(count, true), counts::inherit));
        // Those states are counted in their turn, but the steps that they skip may be the only ones of some transition.
        stages.add(new Stage(work.received().iterator(), count -> expand(count, true), counts::inheritFired));
    }

    boolean isDone() {
        return stages.isEmpty();
    }

    /** Deals with a chunk of states, and returns about how many words those had. It is not done. */
    int advance() {
        Stage stage = stages.element();
        if (done < states.length) {
            int words = Math.min(chunk.length, states.length - done);
            System.arraycopy(states, done, chunk, 0, words);
            done += words;
            stage.onChunk().accept(words / shape.words());
            return words;
        }
        if (stage.batches().hasNext()) {
            byte[] batch = stage.batches().next();
            states = new long[codec.countOf(batch) * shape.words()];
            done = 0;
            codec.read(batch, states);
        } else {
            stages.remove().atEnd().accept(recount.takeTallies());
        }
        return 1;
    }

    /** Expands the first states of the chunk, without their hints. */
    private void expand(int count, boolean routes) {
        routesSuccessors = routes;
        for (int at = 0; at < count * shape.words(); at += shape.words()) {
            chunk[at] &= -1L << shape.hintBits();
        }
        for (int expanded = 0; expanded < count; ) {
            expanded = recount.expand(chunk, expanded, count, successors);
            takeSuccessors(successors);
        }
    }

    private void takeSuccessors(StateBuffer buffer) {
        if (routesSuccessors) {
            route.accept(buffer.words(), buffer.length() / shape.words());
        }
        buffer.setLength(0);
    }
}
