package org.reachline.explore.backward;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.explore.shard.BatchStore;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.SliceTree;
import org.reachline.explore.shard.StoredSlices;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.SetGraph;

/**
 * The post of all the slices of one {@link BackwardSlices}. Letters wait in batches, on disk if they are many, until their slice has
 * its turn. One thread uses it at a time.
 *
 * <p>Each worker has numbered <i>boxes</i>, and a box of a worker is an <i>address</i>. Only a worker knows how it has sliced its
 * markings. So letters that name a marking of another worker go to its box 0, and it sorts them. Each further box is that of a slice.
 */
final class SlicePost implements Post {
    private static final int MOST_BYTES_PER_DRAIN = 4 << 20;

    /** Batches stay in memory until they take this part of it. Most are too small to be worth a file. */
    private static final int MEMORY_PER_HELD_BYTE = 16;

    /** Letters are put into batches once those would take this part. Until then they take some four times as much. */
    private static final int MEMORY_PER_LOOSE_BYTE = 48;

    private final StoredSlices stored;
    private final OwnerFinder workers;
    private final MemoryAccount memory;
    private final BatchPost batches;
    private final int[] naming;

    /** The size at which a batch is full. */
    private final int fullBytes;

    private final List<Queue<Waiting>> boxes = new ArrayList<>();
    private final Queue<Waiting> outgoing = new ArrayDeque<>();

    // The outbox needs small numbers for the addresses that are in use.
    private final IntList addresses = new IntArrayList();
    private final Int2IntMap links = new Int2IntOpenHashMap();

    private SliceTree tree;
    private int slices;
    private long heldBytes;
    private long waiting;
    private long outgoingBytes;

    /** A batch, whose content is taken once. */
    private record Waiting(int address, Supplier<byte[]> content) {}

    SlicePost(StoredSlices stored, OwnerFinder workers, SetGraph graph, int batchBytes, MemoryAccount memory) {
        this.stored = stored;
        this.workers = workers;
        this.memory = memory;
        fullBytes = Math.clamp(stored.memoryBytes() / MEMORY_PER_LOOSE_BYTE, 1, batchBytes);
        batches = new BatchPost(graph.sets(), stored.self(), fullBytes, memory);
        naming = new int[BackwardMail.namingInts(graph.codec().words())];
        tree = stored.tree();
        slices = stored.slices().size();
    }

    /** Divides a slice that has had no letters, and returns the number of each piece. The first keeps that of the slice. */
    int[] divide(int slice, SliceTree pieces) {
        int[] numbers = IntStream.rangeClosed(0, pieces.lastOwner())
                .map(piece -> piece == 0 ? slice : slices + piece - 1)
                .toArray();
        slices += pieces.lastOwner();
        if ((slices + 1L) * stored.owners() > BackwardMail.MOST_OWNERS) {
            throw MemoryAccount.full();
        }
        tree = tree.graft(stored.owners() + slice, pieces.renumber(piece -> stored.owners() + numbers[piece]));
        return numbers;
    }

    int addressOf(int slice) {
        return (slice + 1) * stored.owners() + stored.self();
    }

    /** Is an {@link OwnerFinder}. */
    int addressOf(int[] marking, int shard) {
        int worker = workers.ownerOf(marking, shard);
        return worker == stored.self() ? addressByTree(marking) : worker;
    }

    private int addressByTree(int[] marking) {
        int leaf = tree.ownerOf(marking, 0);
        return leaf < stored.owners() ? leaf : addressOf(leaf - stored.owners());
    }

    @Override
    public void open(int recordInts) {
        flush();
        batches.open(recordInts);
    }

    @Override
    public void send(int address, int[] record, int summary, int news) {
        int link = links.getOrDefault(address, addresses.size());
        if (link == addresses.size()) {
            links.put(address, link);
            addresses.add(address);
        }
        batches.send(link, record, summary, news);
        if (batches.outbox().isLarge()) {
            flush();
        }
    }

    /** Puts all letters into batches. Until then, they count as neither waiting nor outgoing. */
    void flush() {
        while (hasLooseLetters()) {
            batches.outbox().drain((link, batch) -> put(addresses.getInt(link), batch));
        }
    }

    private boolean hasLooseLetters() {
        return !batches.outbox().isEmpty();
    }

    private void put(int address, byte[] batch) {
        Waiting kept = new Waiting(address, keep(batch));
        if (address % stored.owners() == stored.self()) {
            box(address / stored.owners()).add(kept);
            waiting++;
        } else {
            outgoing.add(kept);
            outgoingBytes += Integer.BYTES + batch.length;
        }
    }

    private Supplier<byte[]> keep(byte[] batch) {
        if (heldBytes + batch.length > stored.memoryBytes() / MEMORY_PER_HELD_BYTE) {
            BatchStore.Stored file = stored.files().put(batch);
            return () -> stored.files().take(file);
        }
        memory.take(batch.length);
        heldBytes += batch.length;
        return () -> {
            memory.giveBack(batch.length);
            heldBytes -= batch.length;
            return batch;
        };
    }

    private Queue<Waiting> box(int number) {
        while (boxes.size() <= number) {
            boxes.add(new ArrayDeque<>());
        }
        return boxes.get(number);
    }

    private byte[] takeFrom(Queue<Waiting> box) {
        waiting--;
        return box.remove().content().get();
    }

    /** Counts the batches in all its boxes. */
    long waiting() {
        return waiting;
    }

    boolean hasMailFor(int slice) {
        return !box(slice + 1).isEmpty();
    }

    /** Gives a slice the letters of its oldest batches, until those add up to a full one. Most have only the few letters of one turn. */
    void deliver(int slice, Receiver receiver) {
        for (int bytes = 0; bytes < fullBytes && hasMailFor(slice); ) {
            byte[] batch = takeFrom(box(slice + 1));
            bytes += batch.length;
            batches.absorb(batch, receiver);
        }
    }

    /** Sorts a batch of box 0 into those of the slices, and returns false if there was none. All slices have been divided. */
    boolean sortSome() {
        if (box(0).isEmpty()) {
            return false;
        }
        open(naming.length);
        batches.absorb(takeFrom(box(0)), (record, at, summary, news) -> {
            System.arraycopy(record, at, naming, 0, naming.length);
            send(addressByTree(naming), naming, summary, news);
        });
        flush();
        return true;
    }

    /** Drops the letters that a search for a path has left. None is outgoing. */
    void clear() {
        flush();
        for (Queue<Waiting> box : boxes) {
            while (!box.isEmpty()) {
                takeFrom(box);
            }
        }
    }

    /** A worker that is alone has no reason to hurry its letters. */
    boolean hasOutgoing() {
        return hasOutgoingBatches() || (stored.owners() > 1 && hasLooseLetters());
    }

    /** Less than one drain is no reason to stop work, since batches can wait on disk. */
    boolean outgoingIsLarge() {
        return outgoingBytes >= MOST_BYTES_PER_DRAIN;
    }

    private boolean hasOutgoingBatches() {
        return !outgoing.isEmpty();
    }

    /** Each batch gets the number of its box in front. */
    void drain(ShardExchange.Outlet outlet) {
        flush();
        for (long bytes = 0; bytes < MOST_BYTES_PER_DRAIN && hasOutgoingBatches(); ) {
            Waiting next = outgoing.remove();
            byte[] batch = Bytes.concat(
                    Ints.toByteArray(next.address() / stored.owners()),
                    next.content().get());
            bytes += batch.length;
            outgoingBytes -= batch.length;
            outlet.send(next.address() % stored.owners(), batch);
        }
    }

    /** Takes what another worker has drained. */
    void absorb(byte[] batch) {
        put(
                Ints.fromByteArray(batch) * stored.owners() + stored.self(),
                Arrays.copyOfRange(batch, Integer.BYTES, batch.length));
    }

    @Override
    public void update(IntUnaryOperator keep) {
        batches.update(keep);
    }
}
