package org.reachline.explore.untimed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.ShardRepair;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.Tally;

/**
 * What an owner of packed states needs for a {@link PackedRepair}: the successors that it has sent, and those that it has received and
 * found new. Used by the owner's thread.
 *
 * <p>It is cut into periods. Each begins at a checkpoint, or at the <i>base</i>: a copy of the states that the owner held after its last
 * move. Shards mostly move while a search is young, so the base is small. The periods always reach to the present, and no shard has left the
 * owner in any of them. When memory gets short, the oldest go first.
 */
final class PackedHistory implements AutoCloseable {
    /** A repair expands a base without hints, which takes a few seconds at this size. */
    private static final long MOST_BASE_BYTES = 16 << 20;

    /** A base takes at most one part in so many of the memory that is still free. */
    private static final int ROOM_PER_BASE_BYTE = 32;

    /** The tables may grow by one part in so many at once. The mail takes at most half of what would then be free. */
    private static final int TABLE_BYTES_PER_GROWTH = 3;

    /** About what a batch takes on the heap besides its content. */
    private static final long BYTES_PER_BATCH = 48;

    /** The last checkpoint may not be committed yet. */
    private static final int CHECKPOINTS = 2;

    private final MemoryPool pool;
    private final MemoryAccount memory;
    private final LongSupplier tableBytes;

    /** The latest comes first. */
    private final Deque<Period> periods = new ArrayDeque<>();

    private long mailBytes;
    private boolean pinned;

    /** A batch that went to the owner with an index in a map, or came from it. */
    private record Mail(ShardMap map, int peer, byte[] batch) {}

    /** The batches of all visited states, and of those among them that were pending. */
    private record Base(List<byte[]> visited, List<byte[]> pending) {}

    private static final class Period {
        final List<Tally> countedBefore;
        final List<Mail> sent = new ArrayList<>();
        final List<Mail> received = new ArrayList<>();
        boolean beginsAtCheckpoint;

        @Nullable
        Base base;

        long baseBytes;
        long mailBytes;

        Period(List<Tally> countedBefore) {
            this.countedBefore = countedBefore;
        }
    }

    /**
     * What a repair has to go through.
     *
     * @param visited the states of the base, of which nothing else is known
     * @param pending those of them that had not been expanded
     * @param received the later states whose predecessors may be lost
     * @param sent the later successors that may lie in the lost shards
     */
    record Work(List<byte[]> visited, List<byte[]> pending, List<byte[]> received, List<byte[]> sent) {}

    /** {@code tableBytes} gives what the owner's tables take of the pool. */
    PackedHistory(MemoryPool pool, LongSupplier tableBytes) {
        this.pool = pool;
        this.tableBytes = tableBytes;
        memory = new MemoryAccount(pool);
    }

    /** While it is pinned it gives nothing up for lack of memory, since a repair is planned on what it has. */
    void pin(boolean needed) {
        pinned = needed;
    }

    boolean isRecording() {
        return !periods.isEmpty();
    }

    boolean hasBase() {
        return periods.stream().anyMatch(period -> period.base != null);
    }

    boolean hasRoomForBase(long bytes) {
        return bytes <= Math.min(MOST_BASE_BYTES, memory.roomBytes() / ROOM_PER_BASE_BYTE);
    }

    /** Returns to how many of the last checkpoints it reaches back. */
    int checkpoints() {
        return (int)
                periods.stream().filter(period -> period.beginsAtCheckpoint).count();
    }

    /** Begins a period at the owner's present states. It has no base. {@code counted} is what the owner has itself expanded so far. */
    void beginAtBase(List<Tally> counted, Iterator<byte[]> visited, Iterator<byte[]> pending) {
        Period period = new Period(counted);
        periods.addFirst(period);
        period.base = new Base(keep(visited, period), keep(pending, period));
    }

    private List<byte[]> keep(Iterator<byte[]> batches, Period period) {
        List<byte[]> kept = new ArrayList<>();
        batches.forEachRemaining(batch -> {
            memory.take(batch.length);
            period.baseBytes += batch.length;
            kept.add(batch);
        });
        return kept;
    }

    /** Does the same at a checkpoint. Nothing is outgoing or in flight. */
    void beginAtCheckpoint(List<Tally> counted) {
        periods.addFirst(new Period(counted));
        periods.getFirst().beginsAtCheckpoint = true;
        periods.stream()
                .filter(period -> period.beginsAtCheckpoint)
                .skip(CHECKPOINTS)
                .forEach(period -> period.beginsAtCheckpoint = false);
        dropUnreachable();
    }

    /** A batch of successors leaves for the owner with an index. */
    void recordSent(ShardMap map, int receiver, byte[] batch) {
        record(new Mail(map, receiver, batch), period -> period.sent);
    }

    /** The states of a batch have come from the owner with an index, and were new. */
    void recordReceived(ShardMap map, int sender, byte[] batch) {
        record(new Mail(map, sender, batch), period -> period.received);
    }

    private void record(Mail mail, Function<Period, List<Mail>> list) {
        long bytes = BYTES_PER_BATCH + mail.batch().length;
        while (!pinned && isRecording() && mailBytes + bytes > mostMailBytes()) {
            dropOldest();
            dropUnreachable();
        }
        if (isRecording()) {
            memory.take(bytes);
            mailBytes += bytes;
            periods.getFirst().mailBytes += bytes;
            list.apply(periods.getFirst()).add(mail);
        }
    }

    private long mostMailBytes() {
        long tables = tableBytes.getAsLong();
        double part = Math.min(1, (double) tables / pool.usedBytes());
        return (long) (part * memory.roomBytes() - (double) tables / TABLE_BYTES_PER_GROWTH) / 2;
    }

    /** Returns what the owner had itself expanded at one of the last checkpoints, where 1 is the last, or at the base for {@link ShardRepair#NO_CHECKPOINT}. */
    List<Tally> countedAt(int checkpointsBack) {
        return since(checkpointsBack).getLast().countedBefore;
    }

    /** Returns the work since the same point. If that is a checkpoint, it is from now on the only one. */
    Work returnTo(int checkpointsBack, BitSet lost) {
        List<Period> since = since(checkpointsBack);
        Period first = since.getLast();
        Base base = checkpointsBack == ShardRepair.NO_CHECKPOINT && first.base != null
                ? first.base
                : new Base(List.of(), List.of());
        periods.forEach(period -> period.beginsAtCheckpoint &= period.equals(first));
        dropUnreachable();
        return new Work(
                base.visited(),
                base.pending(),
                mailOf(lost, since, period -> period.received),
                mailOf(lost, since, period -> period.sent));
    }

    private List<Period> since(int checkpointsBack) {
        List<Period> since = new ArrayList<>();
        int passed = 0;
        for (Period period : periods) {
            since.add(period);
            passed += period.beginsAtCheckpoint ? 1 : 0;
            if (checkpointsBack == ShardRepair.NO_CHECKPOINT ? period.base != null : passed == checkpointsBack) {
                return since;
            }
        }
        throw new IllegalStateException("a repair needs more history than an owner has");
    }

    private static List<byte[]> mailOf(BitSet shards, List<Period> since, Function<Period, List<Mail>> list) {
        IdentityHashMap<ShardMap, BitSet> theirOwners = new IdentityHashMap<>();
        return since.reversed().stream()
                .flatMap(period -> list.apply(period).stream())
                .filter(mail -> theirOwners
                        .computeIfAbsent(mail.map(), map -> map.ownersOf(shards))
                        .get(mail.peer()))
                .map(Mail::batch)
                .toList();
    }

    /** The owner has gained states from a checkpoint, of which the base and the mail say nothing. */
    void dropBase() {
        for (Period period : periods) {
            memory.giveBack(period.baseBytes);
            period.baseBytes = 0;
            period.base = null;
        }
        dropUnreachable();
    }

    private void dropUnreachable() {
        while (isRecording() && !periods.getLast().beginsAtCheckpoint && periods.getLast().base == null) {
            dropOldest();
        }
    }

    private void dropOldest() {
        Period oldest = periods.removeLast();
        memory.giveBack(oldest.baseBytes + oldest.mailBytes);
        mailBytes -= oldest.mailBytes;
    }

    /** It may be used again. */
    @Override
    public void close() {
        while (isRecording()) {
            dropOldest();
        }
    }
}
