package org.reachline.explore.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.reachline.platform.memory.MemoryAccount;

/**
 * The batches of successors that one owner has sent since each of its last two checkpoints. To send those for some lost shards again is far
 * cheaper than to compute them again. One thread uses it at a time.
 *
 * <p>It vouches for a checkpoint only if the owner has itself expanded all states that it has gained since, and each of their successors is in
 * this log or in a shard that it still has. So it forgets all when shards move, and the oldest when memory gets short.
 */
public final class SenderLog {
    /** The last checkpoint may not be committed yet. */
    private static final int PERIODS = 2;

    /** The logs on a node together take at most one part in so many of the memory that is still free. */
    private static final int ROOM_PER_BYTE = 8;

    /** About what a batch takes on the heap besides its content. */
    private static final long BYTES_PER_BATCH = 24;

    private final MemoryAccount memory;
    private final LongSupplier roomBytes;

    /** The streams from each checkpoint to the next. The latest period comes first. */
    private final Deque<List<Stream>> periods = new ArrayDeque<>();

    /** The streams that are still growing, by the index of their receiver. */
    private final Map<Integer, Stream> open = new HashMap<>();

    private ShardMap map = ShardMap.even(new byte[0], 1);
    private long heldBytes;

    /** Whether the last map gave the owner further shards, and no repair has said that they came from a checkpoint. */
    private boolean gainedShards;

    private boolean repairing;

    /** Batches for one owner, which then had these shards. Each may refer to those before it, and to no other. */
    private record Stream(BitSet shards, List<byte[]> batches) {}

    /** {@code roomBytes} gives its owner's part of the memory that is still free. */
    public SenderLog(MemoryAccount memory, LongSupplier roomBytes) {
        this.memory = memory;
        this.roomBytes = roomBytes;
    }

    /**
     * The owner has a new map, and its next batches refer to no earlier one.
     *
     * @param losesShards whether it gives up any in which it may have kept successors
     */
    public void assign(ShardMap next, boolean losesShards, boolean gainsShards) {
        keepLatest(losesShards || gainedShards ? 0 : PERIODS);
        gainedShards = gainsShards;
        map = next;
        open.clear();
    }

    /** The shards that it has just gained hold at most a checkpoint. All that it sends in a repair is in that, or is here already. */
    public void beginRepair() {
        gainedShards = false;
        repairing = true;
    }

    /** Returns whether there was a repair. The owner's next batches must then refer to no earlier one. */
    public boolean endRepair() {
        boolean ended = repairing;
        repairing = false;
        return ended;
    }

    /** Nothing is outgoing, and the owner's next batches refer to no earlier one. */
    public void noteCheckpoint() {
        keepLatest(gainedShards ? 0 : PERIODS - 1);
        gainedShards = false;
        periods.addFirst(new ArrayList<>());
        open.clear();
    }

    public void add(int owner, byte[] batch) {
        if (repairing) {
            return;
        }
        while (!periods.isEmpty() && heldBytes + bytesOf(batch) > roomBytes.getAsLong() / ROOM_PER_BYTE) {
            keepLatest(periods.size() - 1);
        }
        if (!periods.isEmpty()) {
            memory.take(bytesOf(batch));
            heldBytes += bytesOf(batch);
            open.computeIfAbsent(owner, this::beginStream).batches().add(batch);
        }
    }

    /**
     * Returns all batches since a checkpoint that may have states of some shards, in an order in which they can be read. Returns nothing if it
     * cannot vouch for that checkpoint.
     *
     * @param checkpointsBack is 1 for the last that was noted
     */
    public Optional<Deque<byte[]>> since(int checkpointsBack, BitSet shards) {
        if (checkpointsBack > periods.size()) {
            return Optional.empty();
        }
        Deque<byte[]> batches = new ArrayDeque<>();
        periods.stream()
                .limit(checkpointsBack)
                .flatMap(List::stream)
                .filter(stream -> stream.shards().intersects(shards))
                .forEach(stream -> batches.addAll(stream.batches()));
        return Optional.of(batches);
    }

    /** Whether it vouches for the last checkpoint that was noted. */
    public boolean isWhole() {
        return !periods.isEmpty() && !gainedShards;
    }

    /**
     * Makes a checkpoint the last that was noted, and forgets all others. If it cannot vouch for that one, it vouches for none.
     *
     * @param checkpointsBack is 1 for the last that was noted
     */
    public void returnTo(int checkpointsBack) {
        keepLatest(checkpointsBack > periods.size() ? 0 : checkpointsBack);
        while (periods.size() > 1) {
            periods.getFirst().addAll(periods.removeLast());
        }
    }

    /** Keeps only so many periods. */
    public void keepLatest(int count) {
        while (periods.size() > count) {
            long bytes = periods.removeLast().stream()
                    .flatMap(stream -> stream.batches().stream())
                    .mapToLong(SenderLog::bytesOf)
                    .sum();
            memory.giveBack(bytes);
            heldBytes -= bytes;
        }
        if (periods.isEmpty()) {
            open.clear();
        }
    }

    private Stream beginStream(int owner) {
        Stream stream = new Stream(map.shardsOf(owner), new ArrayList<>());
        periods.getFirst().add(stream);
        return stream;
    }

    private static long bytesOf(byte[] batch) {
        return BYTES_PER_BATCH + batch.length;
    }
}
