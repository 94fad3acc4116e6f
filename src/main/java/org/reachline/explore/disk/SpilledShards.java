package org.reachline.explore.disk;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.BatchStore;
import org.reachline.explore.shard.BitCensus;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.StoredSlices;
import org.reachline.states.graph.Tally;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PlacedPart;

/**
 * An owner's markings in files, of which one {@link Slice} at a time is in tables of another kind.
 */
public final class SpilledShards implements Shards {
    private static final int MOST_BYTES_PER_DRAIN = 4 << 20;

    private final int configurations;
    private final BatchStore store;
    private final Slices slices = new Slices();
    private final Swapper swapper;
    private final SpillBudget budget;
    private final Function<StoredSlices, BackwardShards> backward;
    private int sightingsTaken;

    public SpilledShards(
            int configurations,
            Supplier<MemoryShards> newTables,
            Function<StoredSlices, BackwardShards> backward,
            SpillFiles files,
            SpillBudget budget) {
        this.configurations = configurations;
        this.backward = backward;
        this.budget = budget;
        store = new BatchStore(files, budget::requireRoomForFiles);
        swapper = new Swapper(newTables, budget, store, slices);
    }

    /** A function that is not empty is a {@link org.reachline.explore.shard.SliceTree}, which names the owners in place of the map. */
    @Override
    public void assign(ShardMap map, int self) {
        checkState(settled(), "shards move only at a cut");
        slices.assign(map, self);
        budget.requireRoomForTables(slices.memoryBytes());
    }

    @Override
    public void addEntries() {
        swapper.addEntries();
    }

    @Override
    public void absorb(byte[] batch) {
        slices.unsorted.add(store.put(batch));
    }

    @Override
    public Consumer<PlacedPart> beginLoading() {
        return swapper.beginLoading();
    }

    @Override
    public boolean expand() {
        return swapper.advance(true);
    }

    @Override
    public boolean settle() {
        return swapper.advance(false);
    }

    @Override
    public boolean settled() {
        return swapper.turn().isEmpty()
                && swapper.runAhead().isEmpty()
                && slices.unsorted.isEmpty()
                && slices.all().stream().allMatch(slice -> slice.inbox.isEmpty());
    }

    @Override
    public boolean hasOutgoing() {
        return !slices.outgoing.isEmpty();
    }

    @Override
    public boolean outgoingIsLarge() {
        return hasOutgoing();
    }

    @Override
    public void drain(Outlet outlet) {
        for (long bytes = 0; bytes < MOST_BYTES_PER_DRAIN && hasOutgoing(); ) {
            Slices.Addressed next = slices.outgoing.remove();
            byte[] batch = store.take(next.batch());
            bytes += batch.length;
            outlet.send(next.owner(), batch);
        }
    }

    @Override
    public Iterator<byte[]> snapshot() {
        checkState(settled(), "a snapshot is taken only at a cut");
        return Iterators.transform(
                slices.all().stream()
                        .flatMap(slice -> slice.saved.stream())
                        .toList()
                        .iterator(),
                store::read);
    }

    @Override
    public Optional<List<Tally>> countSome() {
        return swapper.count()
                ? Optional.empty()
                : slices.all().stream()
                        .map(slice -> requireNonNull(slice.tallies))
                        .reduce((some, others) -> Streams.zip(some.stream(), others.stream(), Tally::plus)
                                .toList());
    }

    @Override
    public BackwardShards turnBackward(ShardMap map, int self, SpillFiles files) {
        return backward.apply(slices.counted(this, store, budget));
    }

    @Override
    public Iterator<PackedPart> parts() {
        return Iterators.concat(Iterators.transform(slices.all().iterator(), swapper::parts));
    }

    @Override
    public long[] states() {
        long[] sum = new long[configurations];
        for (Slice slice : slices.all()) {
            long[] resident = swapper.turn()
                    .filter(turn -> turn.slice.index == slice.index)
                    .map(turn -> turn.tables.states())
                    .orElseGet(() -> new long[configurations]);
            long[] saved = Arrays.copyOf(slice.states, configurations);
            Arrays.setAll(sum, index -> Math.addExact(sum[index], Math.max(saved[index], resident[index])));
        }
        return sum;
    }

    /** A batch that is not yet taken in counts as one, and so does a run ahead. */
    @Override
    public long pendingMarkings() {
        return slices.unsorted.size()
                + (swapper.runAhead().isPresent() ? 1 : 0)
                + slices.all().stream().mapToLong(Slice::waitingWork).sum()
                + swapper.turn().map(turn -> turn.tables.pendingMarkings()).orElse(0L);
    }

    @Override
    public long memoryBytes() {
        return swapper.turn()
                .map(turn -> turn.tables.memoryBytes())
                .or(() -> swapper.runAhead().map(RunAhead::memoryBytes))
                .orElse(0L);
    }

    @Override
    public List<Sighting> takeSightings() {
        List<Sighting> fresh = swapper.sightings().stream().skip(sightingsTaken).toList();
        sightingsTaken += fresh.size();
        return fresh;
    }

    /** See {@link BitCensus#toSample}. */
    @Override
    public Sample takeSample(int size) {
        return swapper.census().toSample(size);
    }

    @Override
    public void close() {
        try (store) {
            swapper.close();
        }
    }
}
