package org.reachline.explore.disk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.SliceTree;

/**
 * Follows a narrow search onwards without loading any slice, and gathers the batches in which it crosses between two sides of
 * the slices. The search can then go on from all those crossings at once, so one load of a slice serves many visits to it.
 * One thread uses it.
 *
 * <p>It gathers only successors of reachable states, and counts nothing. So it changes no answer, and may be dropped at any time.
 */
final class RunAhead implements AutoCloseable {
    private static final int SIDES = 2;
    private static final int MOST_GATHERED_BYTES = 4 << 20;

    private final List<MemoryShards> sides = new ArrayList<>();
    private final List<byte[]> crossings = new ArrayList<>();
    private final Queue<byte[]> starts;
    private final SliceTree division;
    private final Supplier<MemoryShards> newTables;
    private long gatheredBytes;

    /** The division names side 0 or side 1 for each marking. */
    RunAhead(List<byte[]> starts, SliceTree division, Supplier<MemoryShards> newTables) {
        this.starts = new ArrayDeque<>(starts);
        this.division = division;
        this.newTables = newTables;
    }

    /** Does a bounded amount of work, and returns false once it has no more states or no more room. */
    boolean advance(long roomBytes) {
        if (sides.size() < SIDES) {
            addSide(sides.size());
        } else if (!starts.isEmpty()) {
            beginAt(starts.remove());
        } else if (!expandBoth()) {
            return false;
        }
        return gatheredBytes < MOST_GATHERED_BYTES && memoryBytes() + gatheredBytes < roomBytes;
    }

    private void addSide(int side) {
        sides.add(newTables.get());
        sides.getLast().assign(ShardMap.even(new byte[0], 1), 0);
        sides.getLast().confine(division.renumber(owner -> owner == side ? 0 : 1));
    }

    /** The batch may also hold states that are only moving to their slice. Those must not arrive twice, so none of it is gathered. */
    private void beginAt(byte[] batch) {
        for (MemoryShards side : sides) {
            side.absorb(batch);
            while (side.hasOutgoing()) {
                side.drain((_, _) -> {});
            }
        }
    }

    private boolean expandBoth() {
        boolean first = expand(sides.getFirst(), sides.getLast());
        return expand(sides.getLast(), sides.getFirst()) || first;
    }

    private boolean expand(MemoryShards side, MemoryShards other) {
        boolean any = side.expand();
        while (side.takeLogged(false).isPresent()) {
            // A log would only fill the heap.
        }
        while (side.hasOutgoing()) {
            side.drain((_, batch) -> {
                crossings.add(batch);
                gatheredBytes += batch.length;
                other.absorb(batch);
            });
        }
        return any;
    }

    List<byte[]> crossings() {
        return crossings;
    }

    long states() {
        return sides.stream()
                .flatMapToLong(side -> LongStream.of(side.states()))
                .sum();
    }

    long memoryBytes() {
        return sides.stream().mapToLong(MemoryShards::memoryBytes).sum();
    }

    @Override
    public void close() {
        sides.forEach(MemoryShards::close);
    }
}
