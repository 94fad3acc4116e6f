package org.reachline.explore.disk;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BatchStore;
import org.reachline.explore.shard.MemoryShards;

/**
 * One stay of a slice in memory: it is loaded, takes in its inbox and the unsorted batches, expands all that it can, and is
 * saved. Or it is only loaded and counted. One thread uses it.
 *
 * <p>Nothing takes effect before the turn is committed. So a turn that runs out of memory can simply be closed.
 */
final class SliceTurn implements AutoCloseable {
    private static final int MOST_REMEMBERED = 16;

    final Slice slice;
    final MemoryShards tables;
    private final boolean counting;
    private final int mostSorted;
    private final Slices slices;
    private final BatchStore store;
    private final List<Slices.Addressed> sent = new ArrayList<>();
    private final List<BatchStore.Stored> logged = new ArrayList<>();
    private final List<BatchStore.Stored> saved = new ArrayList<>();
    private List<Slices.Addressed> lastSent = List.of();
    private int loaded;
    private int absorbed;
    private int sorted;
    private int expansions;
    private boolean passingOn;
    private boolean ending;
    private @Nullable Iterator<byte[]> snapshot;

    /** The tables are empty. It ends early if there are more than {@code mostSorted} unsorted batches. */
    SliceTurn(Slice slice, boolean counting, int mostSorted, MemoryShards tables, Slices slices, BatchStore store) {
        this.slice = slice;
        this.counting = counting;
        this.mostSorted = mostSorted;
        this.tables = tables;
        this.slices = slices;
        this.store = store;
        loaded = counting ? slice.logLength() : 0;
    }

    /** Whether it has added to what was saved, and may add more. */
    boolean growing() {
        return absorbed + sorted + expansions > 0 && !ending;
    }

    /** Returns the last few batches that it sent. It has just committed. */
    List<Slices.Addressed> lastSent() {
        return lastSent;
    }

    /** Returns how many of the unsorted batches it has begun to take in. */
    int sorted() {
        return sorted;
    }

    /** Makes it save, whatever else it could do. */
    void cutShort() {
        ending = true;
    }

    /** Does a bounded amount of work, and returns false once it has committed. */
    boolean advance(boolean expanding) {
        if (loaded < slice.saved.size()) {
            tables.reload(store.read(slice.saved.get(loaded++)));
        } else if (counting) {
            slice.tallies = tables.countSome().orElse(null);
            return slice.tallies == null;
        } else if (snapshot == null) {
            work(expanding);
        } else if (snapshot.hasNext()) {
            saved.add(store.put(snapshot.next()));
        } else {
            commit();
            return false;
        }
        return true;
    }

    private void work(boolean expanding) {
        tables.takeLogged(ending).ifPresent(batch -> logged.add(store.put(batch)));
        passingOn &= tables.hasOutgoing();
        if (passingOn || tables.outgoingIsLarge() || (ending && tables.hasOutgoing())) {
            tables.drain((owner, batch) -> sent.add(new Slices.Addressed(owner, store.put(batch))));
        } else if (ending) {
            snapshot = tables.snapshot();
        } else if (absorbed < slice.inbox.size()) {
            tables.absorb(store.read(slice.inbox.get(absorbed++)));
        } else if (sorted == mostSorted && sorted < slices.unsorted.size()) {
            ending = true;
        } else if (sorted < slices.unsorted.size()) {
            tables.absorb(store.read(slices.unsorted.get(sorted++)));
            // What is outgoing keeps no order, so it leaves before more joins it.
            passingOn = true;
        } else if (expanding && tables.expand()) {
            expansions++;
        } else {
            ending = true;
        }
    }

    private void commit() {
        slice.update(logged, saved, absorbed).forEach(store::delete);
        List<BatchStore.Stored> taken = slices.unsorted.subList(0, sorted);
        taken.forEach(store::delete);
        slice.states = tables.states();
        slice.memoryBytes = tables.memoryBytes();
        slice.pendingMarkings = tables.pendingMarkings();
        sent.forEach(slices::deliver);
        lastSent = sent.reversed().stream().limit(MOST_REMEMBERED).toList();
        List.of(taken, logged, saved, sent).forEach(List::clear);
    }

    @Override
    public void close() {
        tables.close();
        logged.forEach(store::delete);
        saved.forEach(store::delete);
        sent.forEach(batch -> store.delete(batch.batch()));
    }
}
