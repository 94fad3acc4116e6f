package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.reachline.explore.log.Cursor;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Slice;
import org.reachline.explore.table.Shape;
import org.reachline.graph.Expander;
import org.reachline.graph.StateBuffer;

/**
 * Walks back through one worker's log. No state has a parent pointer: its run names a slice, and expanding that slice
 * again finds the parent. Used by that worker's thread.
 */
final class Walker {
    private static final int MAX_REPLY_WORDS = 1 << 16;
    private static final int CHUNK_STATES = 256;

    private final Search search;
    private final Expander expander;
    private final Cursor cursor;
    private final StateBuffer successors = new StateBuffer();
    private final Deque<Message.Walk> walks = new ArrayDeque<>();
    private final List<long[]> met = new ArrayList<>();

    Walker(Search search) {
        this.search = search;
        expander = search.graph().newExpander();
        cursor = search.log().newCursor();
    }

    void add(Message.Walk walk) {
        walks.add(walk);
    }

    /** Takes one step back, replies if the walk then leaves this log, and returns whether it could do anything. */
    boolean advance(Consumer<Message> reply) {
        Message.Walk walk = walks.peek();
        if (walk == null) {
            return false;
        }
        search.log().seek(cursor, walk.from());
        Cursor.Loaded loaded = cursor.peek();
        if (loaded == null) {
            return false;
        }
        walks.remove();
        long[] states = loaded.content().states();
        int index = walk.successor().length == 0 ? walk.from().from() : parentOf(walk.successor(), states, walk.from());
        int words = search.shape().words();
        long[] state = Arrays.copyOfRange(states, index * words, (index + 1) * words);
        met.add(state);
        Slice next = loaded.content().parentsOf(index);
        if (search.log().keeps(next.segment()) && met.size() * words < MAX_REPLY_WORDS) {
            walks.push(new Message.Walk(walk.epoch(), walk.keeper(), walk.goal(), next, state));
        } else {
            reply.accept(new Message.Walked(walk.epoch(), walk.goal(), List.copyOf(met), next));
            met.clear();
        }
        return true;
    }

    /** Tries whole chunks, and then the states of the first chunk that leads to the successor. */
    private int parentOf(long[] successor, long[] states, Slice slice) {
        int step = CHUNK_STATES;
        for (int from = slice.from(); from < slice.to(); ) {
            successors.setLength(0);
            int done = expander.expand(states, from, Math.min(slice.to(), from + step), successors);
            if (!emitted(successor)) {
                from = done;
            } else if (done == from + 1) {
                return from;
            } else {
                step = 1;
            }
        }
        throw new IllegalStateException("a logged state has no parent in " + slice);
    }

    private boolean emitted(long[] state) {
        Shape shape = search.shape();
        for (int offset = 0; offset < successors.length(); offset += state.length) {
            if (shape.same(successors.words(), offset, state, 0)) {
                return true;
            }
        }
        return false;
    }
}
