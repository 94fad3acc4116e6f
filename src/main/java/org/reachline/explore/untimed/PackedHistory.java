package org.reachline.explore.untimed;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.reachline.explore.shard.SenderLog;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;

/**
 * What spares an owner of packed states from expanding all of them again in a repair: a copy of its <i>base</i>, the states that it held after
 * its last move, and the successors that it has sent since. Shards mostly move while a search is young, so the base is small. Used by the owner's thread.
 *
 * <p>While it is whole, each state that the owner has expanded is in the base, or was expanded by this owner since. In the second case its
 * successors are in the log or in the owner's own shards. It is given up when shards move or memory gets short.
 */
final class PackedHistory implements AutoCloseable {
    /** To copy more would hold the search up, and a repair would hardly be quicker for it. */
    private static final long MOST_BASE_BYTES = 32 << 20;

    /** A base takes at most one part in so many of the memory that is still free. */
    private static final int ROOM_PER_BASE_BYTE = 32;

    private final MemoryAccount baseMemory;
    private final MemoryAccount logMemory;
    private final SenderLog sent;

    /** The batches of the base's visited states, and of those among them that were pending. */
    private List<byte[]> visited = List.of();

    private List<byte[]> pending = List.of();

    /**
     * What a repair has to go through.
     *
     * @param visited states whose counts and successors are to be found again
     * @param pending those of them that are not to be counted, since they were or will be expanded later
     * @param sent successors of all other states, as far as they may lie in the lost shards
     */
    record Work(Iterator<byte[]> visited, Iterator<byte[]> pending, Iterator<byte[]> sent) {
        /** Returns that of an owner without a history, which goes through all its states. */
        static Work ofAll(Iterator<byte[]> visited, Iterator<byte[]> pending) {
            return new Work(visited, pending, Collections.emptyIterator());
        }
    }

    /** {@code tableBytes} gives what the owner's tables take of the pool. */
    PackedHistory(MemoryPool pool, LongSupplier tableBytes) {
        baseMemory = new MemoryAccount(pool);
        logMemory = new MemoryAccount(pool);
        sent = new SenderLog(logMemory, () ->
                (long) (logMemory.roomBytes() * Math.min(1, (double) tableBytes.getAsLong() / pool.usedBytes())));
    }

    /** The owner has a new map. */
    void assign(ShardMap map, boolean losesShards, boolean gainsShards) {
        sent.assign(map, losesShards, gainsShards);
    }

    boolean isWhole() {
        return sent.isWhole();
    }

    /** Begins anew from the owner's present states, which take so many bytes. Returns false if those are too many. */
    boolean begin(long bytes, Iterator<byte[]> allVisited, Iterator<byte[]> allPending) {
        close();
        if (bytes > Math.min(MOST_BASE_BYTES, baseMemory.roomBytes() / ROOM_PER_BASE_BYTE)) {
            return false;
        }
        visited = keep(allVisited);
        pending = keep(allPending);
        sent.noteCheckpoint();
        return true;
    }

    private List<byte[]> keep(Iterator<byte[]> batches) {
        List<byte[]> kept = new ArrayList<>();
        batches.forEachRemaining(batch -> {
            baseMemory.take(batch.length);
            kept.add(batch);
        });
        return kept;
    }

    /** A batch of successors leaves for the owner with an index. */
    void recordSent(int owner, byte[] batch) {
        sent.add(owner, batch);
        if (!sent.isWhole()) {
            close();
        }
    }

    /** Follows the map of a repair, whose further shards are empty. Returns nothing unless it is whole. */
    Optional<Work> beginRepair(BitSet lost) {
        sent.beginRepair();
        // The owner expands the states of its further shards during the repair, so the log goes on.
        var _ = sent.endRepair();
        return sent.since(1, lost).map(batches -> new Work(visited.iterator(), pending.iterator(), batches.iterator()));
    }

    @Override
    public void close() {
        sent.keepLatest(0);
        visited = List.of();
        pending = List.of();
        baseMemory.close();
    }
}
