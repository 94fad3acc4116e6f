package org.reachline.explore.tables;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.Shards;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.LabelledSets;

/** The states that are to leave for other owners. One thread uses it at a time. */
public final class SetOutbox implements ClockSets.Roots {
    private static final int BATCHES_PER_DRAIN = 4;

    /** About what a marking and the names of its sets take in a batch. */
    private static final int BYTES_PER_MARKING = 16;

    /** All links together remember about so many nodes, at some 30 bytes each. Fewer do if memory is short. */
    private static final int MOST_REMEMBERED = 1 << 20;

    private static final int ROOM_PER_REMEMBERED = 512;

    private final LabelledSets sets;
    private final int words;
    private final int batchBytes;
    private final MemoryAccount memory;
    private final List<Link> links = new ArrayList<>();
    private int self = BatchWriter.ALONE;
    private int size;
    private int nextOwner;

    /** The way to one owner. A record's two ints are its visited and its pending set. */
    private static final class Link {
        final RecordQueue waiting;
        final IntArrayList labels = new IntArrayList();

        @Nullable
        BatchWriter writer;

        Link(RecordQueue waiting) {
            this.waiting = waiting;
        }
    }

    public SetOutbox(LabelledSets sets, int words, int batchBytes, MemoryAccount memory) {
        this.sets = sets;
        this.words = words;
        this.batchBytes = batchBytes;
        this.memory = memory;
    }

    /** Begins anew as the owner with an index, or -1. It is empty. */
    public void assign(int newSelf) {
        self = newSelf;
        links.forEach(link -> memory.free(link.waiting.cells));
        links.clear();
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public boolean isLarge() {
        return size >= batchBytes / BYTES_PER_MARKING;
    }

    public void add(int owner, int[] markings, int at, int visited, int pending) {
        add(owner, markings, at, visited, pending, 0);
    }

    /** See {@link BatchWriter} for the label. */
    public void add(int owner, int[] markings, int at, int visited, int pending, int label) {
        while (links.size() <= owner) {
            links.add(new Link(new RecordQueue(words, memory)));
        }
        links.get(owner).waiting.add(markings, at, visited, pending);
        links.get(owner).labels.add(label);
        size++;
    }

    /** Writes at most one batch for each owner. They take turns if not all fit. */
    public void drain(Shards.Outlet outlet) {
        long bytes = 0;
        long mostRemembered = Math.min(MOST_REMEMBERED, memory.roomBytes() / ROOM_PER_REMEMBERED) / (links.size() + 1);
        for (int turn = 0; turn < links.size() && bytes < (long) BATCHES_PER_DRAIN * batchBytes; turn++) {
            nextOwner = (nextOwner + 1) % links.size();
            Link link = links.get(nextOwner);
            if (!link.waiting.isEmpty()) {
                int sender = outlet.keepsOrder() ? self : BatchWriter.ALONE;
                BatchWriter writer = link.writer != null ? link.writer : new BatchWriter(sets, words, sender);
                byte[] batch = write(link, writer);
                link.writer = sender != BatchWriter.ALONE && writer.remembered() <= mostRemembered ? writer : null;
                bytes += batch.length;
                outlet.send(nextOwner, batch);
            }
        }
    }

    @Override
    public void update(IntUnaryOperator keep) {
        for (Link link : links) {
            link.writer = null;
            link.waiting.replace(0, keep);
            link.waiting.replace(1, keep);
        }
    }

    private byte[] write(Link link, BatchWriter writer) {
        RecordQueue waiting = link.waiting;
        int written = 0;
        do {
            int record = waiting.remove();
            writer.add(
                    waiting.cells,
                    record,
                    waiting.first(record),
                    waiting.second(record),
                    link.labels.getInt(written++));
        } while (!waiting.isEmpty() && writer.length() < batchBytes);
        size -= written;
        link.labels.removeElements(0, written);
        waiting.trim();
        return writer.finish();
    }
}
