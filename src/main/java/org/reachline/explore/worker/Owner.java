package org.reachline.explore.worker;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Session;
import org.reachline.explore.log.Cursor;
import org.reachline.explore.log.StateLog;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.Counts;
import org.reachline.explore.message.Layout;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Slice;
import org.reachline.graph.StateBuffer;

/**
 * One worker's part of the states under one layout, and the path of each state through it: expanded from the log,
 * sorted by owner, sent, looked up in its owner's visited set and, if new, logged. Used by that worker's thread.
 */
final class Owner implements AutoCloseable {
    private static final int CHUNK_STATES = 512;
    private static final int CHUNKS_PER_TURN = 64;
    // Rebuilding a counterexample expands a slice of parents again for each of its steps.
    private static final int MAX_PARENTS = 1 << 16;

    private final Session session;
    private final int self;
    private final Search search;
    private final Layout layout;
    private final int words;
    private final int batchWords;
    private final Sorter sorter;
    private final Exchange exchange;
    private final Holding holding;
    private final StateBuffer buffer = new StateBuffer();

    /** The states that have been read since the sorter was last emptied. */
    private @Nullable Slice sorted;

    private boolean restoring;
    private long found;
    private long expanded;
    private long busyNanos;

    Owner(
            Session session,
            int self,
            Search search,
            Layout layout,
            Holding holding,
            BiConsumer<Integer, Message> network) {
        this.session = session;
        this.self = self;
        this.search = search;
        this.layout = layout;
        this.holding = holding;
        words = search.shape().words();
        batchWords = session.environment().limits().batchWords();
        sorter = new Sorter(search.shape(), layout, holding.ownership());
        exchange = new Exchange(session, self, search.shape(), layout, network);
        search.log().rewind();
    }

    int epoch() {
        return layout.epoch();
    }

    void accept(Message.Bundle bundle) {
        exchange.accept(bundle);
    }

    void lag(long lagNanos) {
        exchange.cadence().lag(lagNanos);
    }

    Counts counts(long bytesSent) {
        StateLog log = search.log();
        return new Counts(
                exchange.sent() + sorter.states(),
                exchange.received(),
                holding.states(),
                log.frontier().remaining(),
                log.unrestored().remaining(),
                bytesSent,
                busyNanos,
                busyNanos,
                holding.states());
    }

    Note.Load load(int sampleStates) {
        return new Note.Load(self, found, expanded, busyNanos, search.log().sample(sampleStates));
    }

    /** Takes in the waiting batches, works on some logged states, and returns the nanoseconds that it may then rest. */
    long advance(Order.Phase phase) {
        long startNanos = session.environment().nanoTime();
        takeInBatches();
        boolean busy = phase != Order.Phase.HOLD && readLog(phase == Order.Phase.RESTORE);
        long waitNanos = exchange.cadence().waitNanos(startNanos, busy);
        if (waitNanos == 0) {
            makeBatches();
            exchange.flush(startNanos);
        }
        if (phase == Order.Phase.EXPLORE) {
            busyNanos += session.environment().nanoTime() - startNanos;
        }
        return busy ? 0 : waitNanos > 0 ? waitNanos : Long.MAX_VALUE;
    }

    private void takeInBatches() {
        for (Batch batch; !search.log().congested() && (batch = exchange.take()) != null; ) {
            buffer.setLength(0);
            long[] states = buffer.reserve(batch.count() * words);
            exchange.decode(batch, states);
            takeIn(states, batch.count(), batch.parents());
        }
    }

    private void takeIn(long[] states, int count, Slice parents) {
        if (parents.equals(Slice.RESTORED)) {
            holding.restore(states, count);
        } else {
            int fresh = holding.keepNew(states, count);
            found += fresh;
            search.log().append(states, fresh, parents);
        }
    }

    /** Sorts the next logged states, or their successors, and returns whether it could. */
    private boolean readLog(boolean restore) {
        Cursor cursor = restore ? search.log().unrestored() : search.log().frontier();
        Cursor.Loaded next = cursor.peek();
        if (next == null || search.log().congested() || !exchange.hasCredit()) {
            return false;
        }
        Slice slice = next.slice();
        if (sorted != null && (restore != restoring || !sorted.leadsTo(slice))) {
            makeBatches();
        }
        restoring = restore;
        long[] states = next.content().states();
        int first = sorted == null ? slice.from() : sorted.from();
        int done = slice.from();
        boolean full = false;
        for (int chunk = 0; chunk < CHUNKS_PER_TURN && done < slice.to() && !full; chunk++) {
            int end = Math.min(slice.to(), done + Math.min(CHUNK_STATES, batchWords));
            done = restoring ? restore(states, done, end) : expand(states, new Slice(slice.segment(), done, end));
            full = sorter.fullestWords() >= batchWords || done - first >= MAX_PARENTS;
        }
        cursor.advanceTo(done);
        sorted = new Slice(slice.segment(), first, done);
        if (full) {
            makeBatches();
        }
        return true;
    }

    private void makeBatches() {
        if (sorted == null) {
            return;
        }
        for (int owner = 0; owner < layout.owners(); owner++) {
            int count = sorter.take(owner);
            if (count > 0) {
                exchange.send(owner, sorter.statesOf(owner), count, restoring ? Slice.RESTORED : sorted);
            }
        }
        sorted = null;
    }

    private int restore(long[] states, int from, int to) {
        holding.sortLacking(states, from, to, sorter);
        takeInOwn(Slice.RESTORED);
        return to;
    }

    private int expand(long[] states, Slice chunk) {
        int done = search.expand(states, chunk, buffer);
        expanded += done - chunk.from();
        Slice parents = new Slice(chunk.segment(), chunk.from(), done);
        if (self == 0 && layout.owners() == 1) {
            takeIn(buffer.words(), buffer.length() / words, parents);
        } else {
            sorter.add(buffer.words(), 0, buffer.length() / words);
            takeInOwn(parents);
        }
        return done;
    }

    private void takeInOwn(Slice parents) {
        int count = sorter.take(self);
        if (count > 0) {
            takeIn(sorter.statesOf(self), count, parents);
        }
    }

    @Override
    public void close() {
        exchange.close();
    }
}
