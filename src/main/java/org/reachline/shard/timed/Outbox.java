package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.reachline.shard.Shards;
import org.reachline.symbolic.MarkingStore;
import org.reachline.symbolic.SetGraph;

/** The markings whose states are to leave for other owners. One thread uses it at a time. */
final class Outbox {
    private static final int LARGE_MARKINGS = 1 << 15;
    private static final int BATCHES_PER_DRAIN = 4;

    private final SetGraph graph;
    private final MarkingStore markings;
    private final int batchBytes;
    private final IntConsumer afterLeaving;
    private final List<IntArrayList> byOwner = new ArrayList<>();
    private int size;
    private int nextOwner;

    Outbox(SetGraph graph, MarkingStore markings, int batchBytes, IntConsumer afterLeaving) {
        this.batchBytes = batchBytes;
        this.graph = graph;
        this.markings = markings;
        this.afterLeaving = afterLeaving;
    }

    int size() {
        return size;
    }

    boolean isLarge() {
        return size >= LARGE_MARKINGS;
    }

    /** The marking is not listed. */
    void add(int owner, int marking) {
        while (byOwner.size() <= owner) {
            byOwner.add(new IntArrayList());
        }
        byOwner.get(owner).add(marking);
        size++;
    }

    void clear() {
        byOwner.clear();
        size = 0;
    }

    /** Writes at most one batch for each owner. They take turns if not all fit. */
    void drain(Shards.Outlet outlet) {
        long bytes = 0;
        for (int turn = 0; turn < byOwner.size() && bytes < (long) BATCHES_PER_DRAIN * batchBytes; turn++) {
            nextOwner = (nextOwner + 1) % byOwner.size();
            IntArrayList leaving = byOwner.get(nextOwner);
            if (!leaving.isEmpty()) {
                BatchWriter writer = new BatchWriter(graph, markings, batchBytes);
                int count = 0;
                for (; count < leaving.size() && !writer.full(); count++) {
                    writer.add(leaving.getInt(count));
                    afterLeaving.accept(leaving.getInt(count));
                }
                leaving.removeElements(0, count);
                size -= count;
                byte[] batch = writer.finish();
                bytes += batch.length;
                outlet.send(nextOwner, batch);
            }
        }
    }
}
