package org.reachline.shard.spill;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.shard.Shards;

/**
 * One stay of a slice in memory: it is loaded, takes in its inbox, expands all that it can, and is saved. One thread
 * uses it.
 *
 * <p>Nothing takes effect before the turn is committed. So a turn that runs out of memory can simply be closed.
 */
final class Turn implements AutoCloseable {
    final Slice slice;
    final Shards tables;
    private final BatchStore store;
    private final List<Slices.Addressed> sent = new ArrayList<>();
    private final List<BatchStore.Stored> saved = new ArrayList<>();
    private int loaded;
    private int absorbed;
    private boolean ending;
    private @Nullable Iterator<byte[]> snapshot;

    /** What one step did. */
    enum Step {
        SWAPPED,
        EXPANDED,
        FINISHED
    }

    /** The tables are empty, and belong to the slice. */
    Turn(Slice slice, Shards tables, BatchStore store) {
        this.slice = slice;
        this.tables = tables;
        this.store = store;
    }

    /** Takes in one more of the saved batches, and returns false if there was none. */
    boolean load() {
        if (loaded == slice.saved.size()) {
            return false;
        }
        tables.absorb(store.read(slice.saved.get(loaded++)));
        return true;
    }

    /** Makes it save once it has loaded, whatever else it could do. */
    void cutShort() {
        ending = true;
    }

    Step advance(boolean expanding) {
        if (snapshot != null) {
            if (!snapshot.hasNext()) {
                return Step.FINISHED;
            }
            saved.add(store.put(snapshot.next()));
            return Step.SWAPPED;
        }
        tables.takeLogged(false).ifPresent(batch -> saved.add(store.put(batch)));
        if (tables.outgoingIsLarge() || (ending && tables.hasOutgoing())) {
            tables.drain((owner, batch) -> sent.add(new Slices.Addressed(owner, store.put(batch))));
        } else if (load()) {
            return Step.SWAPPED;
        } else if (ending) {
            tables.takeLogged(true).ifPresent(batch -> saved.add(store.put(batch)));
            snapshot = tables.snapshot();
        } else if (absorbed < slice.inbox.size()) {
            tables.absorb(store.read(slice.inbox.get(absorbed++)));
        } else if (expanding && tables.expand()) {
            return Step.EXPANDED;
        } else {
            ending = true;
        }
        return Step.SWAPPED;
    }

    /** It has finished. */
    void commit(Slices slices) {
        slice.replace(List.copyOf(saved), absorbed).forEach(store::delete);
        slice.states = tables.states();
        slice.memoryBytes = tables.memoryBytes();
        slice.pendingMarkings = tables.pendingMarkings();
        sent.forEach(slices::deliver);
        saved.clear();
        sent.clear();
    }

    @Override
    public void close() {
        tables.close();
        saved.forEach(store::delete);
        sent.forEach(batch -> store.delete(batch.batch()));
    }
}
