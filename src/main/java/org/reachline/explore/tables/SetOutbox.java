package org.reachline.explore.tables;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Sets;
import org.reachline.states.symbolic.LabelledSets;

/**
 * The states that are to leave for other owners. One thread uses it at a time.
 *
 * <p>Interned sets recur, so they wait as references, and each link spells each out once. Other sets are mostly large, and are needed only until
 * they are united with their markings' own. Interning them at both ends would cost more than computing them, so they are written at once, in runs.
 */
public final class SetOutbox implements ClockSets.Roots {
    private static final int BATCHES_PER_DRAIN = 4;

    private static final int PREFETCHED = 32;

    /** About what a marking and the names of its sets take in a batch. */
    private static final int BYTES_PER_MARKING = 16;

    /** All links together remember about so many nodes, at some 30 bytes each. Fewer do if memory is short. */
    private static final int MOST_REMEMBERED = 1 << 20;

    private static final int ROOM_PER_REMEMBERED = 512;

    /** Empty queues keep their cells only while all could take at most a sixteenth of the room. There may be thousands. */
    private static final int ROOM_PER_IDLE_CELL = 16 * Integer.BYTES;

    private final LabelledSets sets;
    private final int words;
    private final int batchBytes;
    private final MemoryAccount memory;
    private final List<Link> links = new ArrayList<>();
    private int self = BatchWriter.ALONE;
    private int size;
    private long runBytes;
    private int nextOwner;

    /** The way to one owner. A record's two ints are its visited and its pending set. */
    private static final class Link {
        final RecordQueue waiting;
        final IntArrayList labels = new IntArrayList();

        @Nullable
        BatchWriter writer;

        @Nullable
        BatchWriter runs;

        /** While markings are added: how many of them make the run that is yet to begin. */
        int nextRun;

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
        return size == 0 && runBytes == 0;
    }

    public boolean isLarge() {
        return size + runBytes / BYTES_PER_MARKING >= batchBytes / BYTES_PER_MARKING;
    }

    public void add(int owner, int[] markings, int at, int visited, int pending) {
        add(owner, markings, at, visited, pending, 0);
    }

    /** See {@link BatchWriter} for the label. */
    public void add(int owner, int[] markings, int at, int visited, int pending, int label) {
        Link link = linkTo(owner);
        link.waiting.add(markings, at, visited, pending);
        link.labels.add(label);
        size++;
    }

    /** Takes some offers whose sets need not be interned, each with its owner and its label. */
    public void addAll(Offers offers, int[] owners, int[] labels) {
        for (int index = 0; index < offers.size; index++) {
            linkTo(owners[index]).nextRun++;
        }
        for (int index = 0; index < offers.size; index++) {
            Link link = links.get(owners[index]);
            if (link.runs == null) {
                link.runs = new BatchWriter(sets, words, BatchWriter.ALONE, BatchWriter.OF_RUNS);
            } else {
                runBytes -= link.runs.length();
            }
            if (link.nextRun > 0) {
                link.runs.beginRun(link.nextRun);
                link.nextRun = 0;
            }
            link.runs.add(offers.markings, offers.starts[index], Sets.EMPTY, offers.sets[index], labels[index]);
            runBytes += link.runs.length();
        }
        offers.size = 0;
    }

    private Link linkTo(int owner) {
        while (links.size() <= owner) {
            links.add(new Link(new RecordQueue(words, memory)));
        }
        return links.get(owner);
    }

    /** Writes a few full batches' worth. The owners take turns if not all fits. */
    public void drain(ShardExchange.Outlet outlet) {
        drain(outlet.keepsOrder(), outlet);
    }

    /** Does the same. A batch refers to earlier ones only if they arrive {@code inOrder}. */
    public void drain(boolean inOrder, ShardExchange.Outlet outlet) {
        long leftBytes = (long) BATCHES_PER_DRAIN * batchBytes;
        for (int turn = 0; turn < links.size() && leftBytes > 0; turn++) {
            nextOwner = (nextOwner + 1) % links.size();
            Link link = links.get(nextOwner);
            while (leftBytes > 0 && (link.runs != null || !link.waiting.isEmpty())) {
                byte[] batch = nextBatch(link, inOrder ? self : BatchWriter.ALONE);
                leftBytes -= batch.length;
                outlet.send(nextOwner, batch);
            }
        }
    }

    /** Makes the next batch to each owner refer to no earlier one. */
    public void forgetSent() {
        links.forEach(link -> link.writer = null);
    }

    @Override
    public void update(IntUnaryOperator keep) {
        forgetSent();
        for (Link link : links) {
            link.waiting.replace(0, keep);
            link.waiting.replace(1, keep);
        }
    }

    private byte[] nextBatch(Link link, int sender) {
        BatchWriter runs = link.runs;
        if (runs != null) {
            link.runs = null;
            runBytes -= runs.length();
            return runs.finish();
        }
        BatchWriter writer =
                link.writer != null ? link.writer : new BatchWriter(sets, words, sender, BatchWriter.FIRST);
        byte[] batch = write(link, writer);
        long mostRemembered = Math.min(MOST_REMEMBERED, memory.roomBytes() / ROOM_PER_REMEMBERED) / (links.size() + 1);
        link.writer = sender != BatchWriter.ALONE && writer.remembered() <= mostRemembered ? writer : null;
        return batch;
    }

    private byte[] write(Link link, BatchWriter writer) {
        RecordQueue waiting = link.waiting;
        int written = 0;
        do {
            for (int ahead = written % PREFETCHED == 0 ? Math.min(PREFETCHED, waiting.size()) : 0; ahead > 0; ahead--) {
                writer.prefetch(waiting.second(waiting.get(ahead - 1)));
            }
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
        if (waiting.isEmpty() && (long) waiting.cells.length * links.size() > memory.roomBytes() / ROOM_PER_IDLE_CELL) {
            waiting.free();
        }
        return writer.finish();
    }
}
