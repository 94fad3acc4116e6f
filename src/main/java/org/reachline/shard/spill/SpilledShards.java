package org.reachline.shard.spill;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.reachline.graph.Tally;
import org.reachline.shard.Sample;
import org.reachline.shard.ShardMap;
import org.reachline.shard.Shards;
import org.reachline.shard.Sighting;
import org.reachline.task.NoVerdictException;

/**
 * An owner's shards in files, of which one {@link Slice} at a time is in tables of another kind.
 *
 * <p>A search that mostly leaves its slice after a few steps, such as a long chain, would swap for days. So it ends
 * without a verdict once swapping has taken many times as long as expanding, or far too long for the states that it gains.
 */
public final class SpilledShards implements Shards {
    private static final int SWAPPING_PER_EXPANDING = 8;
    private static final int MOST_SWAPPING_NANOS_PER_STATE = 1_000_000;
    private static final int MOST_BYTES_PER_DRAIN = 4 << 20;

    private final int configurations;
    private final LongSupplier clock;
    private final BatchStore store;
    private final Slices slices = new Slices();
    private final Swapper swapper;
    private final List<List<Tally>> tallies = new ArrayList<>();
    private long swappingNanosLeft;
    private long expandingNanos;
    private double paidStates;
    private int sightingsTaken;

    public SpilledShards(
            int configurations,
            Supplier<Shards> newTables,
            SpillFiles files,
            SpillBudget budget,
            LongSupplier nanoClock) {
        this.configurations = configurations;
        clock = nanoClock;
        swappingNanosLeft = budget.swappingNanos();
        store = new BatchStore(files, budget.diskBytes());
        swapper = new Swapper(newTables, budget.memoryBytes(), store, slices);
    }

    @Override
    public void assign(ShardMap map, int self) {
        checkState(settled(), "shards move only at a cut");
        slices.assign(map, self);
    }

    @Override
    public void addEntries() {
        swapper.sort(Shards::addEntries);
    }

    @Override
    public void absorb(byte[] batch) {
        slices.unsorted.add(store.put(batch));
    }

    @Override
    public boolean expand() {
        long startNanos = clock.getAsLong();
        Optional<Turn.Step> step = swapper.advance(true);
        long nanos = clock.getAsLong() - startNanos;
        if (step.equals(Optional.of(Turn.Step.EXPANDED))) {
            expandingNanos += nanos;
        } else if (step.isPresent()) {
            swappingNanosLeft += takeEarnedNanos() - nanos;
        }
        if (swappingNanosLeft < 0) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.OVER_BUDGET, "out of memory, and far too slow with its states on disk");
        }
        return step.isPresent();
    }

    /** The first step after a load can be slow however little it finds, so time earns only as far as it yields states. */
    private long takeEarnedNanos() {
        if (expandingNanos == 0) {
            return 0;
        }
        double states = Arrays.stream(states()).asDoubleStream().sum();
        double earned = Math.clamp(
                MOST_SWAPPING_NANOS_PER_STATE * (states - paidStates),
                0,
                (double) SWAPPING_PER_EXPANDING * expandingNanos);
        expandingNanos = 0;
        paidStates = states;
        return (long) earned;
    }

    @Override
    public boolean settle() {
        return swapper.advance(false).isPresent();
    }

    @Override
    public boolean settled() {
        return swapper.turn().isEmpty()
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
        if (tallies.size() == slices.all().size()) {
            return Optional.of(tallies.stream()
                    .reduce((some, others) -> Streams.zip(some.stream(), others.stream(), Tally::plus)
                            .toList())
                    .orElseGet(() -> Collections.nCopies(configurations, new Tally(0, 0, new long[0], false))));
        }
        Turn turn = swapper.turn().orElseGet(() -> swapper.begin(slices.all().get(tallies.size())));
        if (turn.load()) {
            // Nothing is saved, so the log is of no use.
            var _ = turn.tables.takeLogged(true);
        } else {
            turn.tables.countSome().ifPresent(counted -> {
                tallies.add(counted);
                swapper.endTurn();
            });
        }
        return Optional.empty();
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

    /** A batch that is not yet taken in counts as one. */
    @Override
    public long pendingMarkings() {
        return slices.unsorted.size()
                + slices.all().stream().mapToLong(Slice::waitingWork).sum()
                + swapper.turn().map(turn -> turn.tables.pendingMarkings()).orElse(0L);
    }

    @Override
    public long memoryBytes() {
        return swapper.memoryBytes();
    }

    @Override
    public List<Sighting> takeSightings() {
        List<Sighting> fresh = swapper.sightings().stream().skip(sightingsTaken).toList();
        sightingsTaken += fresh.size();
        return fresh;
    }

    /** Only the slice in memory is sampled. The sample has no work, and no content, if there is none. */
    @Override
    public Sample takeSample(int size) {
        return swapper.turn().map(turn -> turn.tables.takeSample(size)).orElseGet(() -> new Sample(0, new byte[0]));
    }

    @Override
    public void close() {
        try (store) {
            swapper.close();
        }
    }
}
