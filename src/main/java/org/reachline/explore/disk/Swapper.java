package org.reachline.explore.disk;

import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BatchStore;
import org.reachline.explore.shard.BitCensus;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SliceTree;
import org.reachline.model.task.Goal;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PlacedPart;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives one owner's slices their turns in memory. It splits a slice that takes too much of it. One thread uses it.
 */
final class Swapper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Swapper.class);

    /** Each split sorts the slice again, and a half would soon be split once more. */
    private static final int PARTS_PER_SPLIT = 4;

    private static final SliceTree UNDIVIDED = SliceTree.of(0);

    private final Supplier<MemoryShards> newTables;
    private final SpillBudget budget;
    private final BatchStore store;
    private final Slices slices;
    private final Map<Goal, Sighting> sightings = new LinkedHashMap<>();
    private final LeanTurns leanTurns = new LeanTurns();
    private BitCensus census = BitCensus.empty(0);
    private @Nullable SliceTurn turn;
    private @Nullable RunAhead ahead;
    private SliceTree parts = UNDIVIDED;

    /** Whether its states come from parts, so that the tables must seek the goals as they count. */
    private boolean loading;

    private long sampledBytes;
    private long censusBytes;

    /** How many unsorted batches a turn takes in. What it only passes on fills its tables too, and no split helps that. */
    private int mostSorted = Integer.MAX_VALUE;

    Swapper(Supplier<MemoryShards> newTables, SpillBudget budget, BatchStore store, Slices slices) {
        this.newTables = newTables;
        this.budget = budget;
        this.store = store;
        this.slices = slices;
    }

    Optional<SliceTurn> turn() {
        return Optional.ofNullable(turn);
    }

    Optional<RunAhead> runAhead() {
        return Optional.ofNullable(ahead);
    }

    /** Returns the latest census of a slice. It is empty before the first turn. */
    BitCensus census() {
        return census;
    }

    /** Returns the first sighting of each goal so far. */
    Collection<Sighting> sightings() {
        keepSightings();
        return sightings.values();
    }

    void addEntries() {
        addUnsorted(MemoryShards::addEntries);
    }

    /** See {@link SpilledShards#beginLoading}. */
    Consumer<PlacedPart> beginLoading() {
        loading = true;
        return part -> addUnsorted(tables -> tables.beginLoading().accept(part));
    }

    private void addUnsorted(Consumer<MemoryShards> addStates) {
        try (MemoryShards tables = newTables.get()) {
            slices.disown(tables);
            addStates.accept(tables);
            while (tables.hasOutgoing()) {
                tables.drain((_, batch) -> slices.unsorted.add(store.put(batch)));
            }
        }
    }

    /** Does a bounded amount of work, and returns false if there was none. */
    boolean advance(boolean expanding) {
        if (turn != null) {
            continueTurn(turn, expanding);
            return true;
        }
        if (ahead != null) {
            continueAhead(ahead, expanding);
            return true;
        }
        Optional<Slice> next = slices.next(expanding);
        next.ifPresent(slice -> begin(slice, false));
        return next.isPresent();
    }

    /** Does the same to count the slices. One may have to be split even then. */
    boolean count() {
        if (advance(false)) {
            return true;
        }
        Optional<Slice> next =
                slices.all().stream().filter(slice -> slice.tallies == null).findFirst();
        next.ifPresent(slice -> begin(slice, true));
        return next.isPresent();
    }

    /** Loads a counted slice, which stays in memory until the next is loaded. */
    Iterator<PackedPart> parts(Slice slice) {
        endTurn();
        SliceTurn reading = new SliceTurn(slice, true, 0, newTables.get(), slices, store);
        turn = reading;
        slices.confine(reading.tables, slice);
        slice.saved.forEach(batch -> reading.tables.reload(store.read(batch)));
        return reading.tables.parts();
    }

    private void begin(Slice slice, boolean counting) {
        parts = UNDIVIDED;
        sampledBytes = 0;
        try {
            turn = new SliceTurn(slice, counting, mostSorted, newTables.get(), slices, store);
            slices.confine(turn.tables, slice);
            if (loading) {
                var _ = turn.tables.beginLoading();
            }
        } catch (NoVerdictException failure) {
            endTurn();
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY || !budget.payForRetry(0)) {
                throw failure;
            }
        }
    }

    private void continueTurn(SliceTurn current, boolean expanding) {
        long statesBefore = LongStream.of(current.slice.states).sum();
        try {
            if (current.advance(expanding)) {
                cutShortIfCrowded(current);
                return;
            }
        } catch (NoVerdictException failure) {
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            boolean divisible = divide(current, false);
            long tableBytes = current.tables.memoryBytes();
            endTurn();
            if (divisible) {
                split(current.slice);
            } else if (!budget.payForRetry(tableBytes)) {
                if (current.sorted() < 2) {
                    throw failure;
                }
                mostSorted = current.sorted() / 2;
            }
            return;
        }
        if (slices.unsorted.isEmpty()) {
            mostSorted = Integer.MAX_VALUE;
        }
        long newStates = LongStream.of(current.slice.states).sum() - statesBefore;
        if (newStates > 0) {
            budget.forgiveRetries();
        }
        if (expanding && !current.lastSent().isEmpty() && leanTurns.callForRunAfter(statesBefore, newStates)) {
            SliceTree sides =
                    slices.sides(current.slice, current.lastSent().getFirst().owner());
            List<byte[]> starts = current.lastSent().stream()
                    .map(sent -> store.read(sent.batch()))
                    .toList();
            ahead = new RunAhead(starts, sides, newTables);
        }
        endTurn();
        // Some unbounded models compress so well that they would take days to fill their files.
        budget.requireRoomForTables(slices.memoryBytes());
        split(current.slice);
    }

    private void continueAhead(RunAhead current, boolean expanding) {
        if (expanding && fitsAnd(() -> current.advance(budget.memoryBytes() / 2))) {
            leanTurns.ranThrough(current.states());
            return;
        }
        endRunAhead();
        var _ = fitsAnd(() -> {
            addUnsorted(tables -> current.crossings().forEach(tables::absorb));
            return true;
        });
    }

    /** Returns what some optional work returns, or false if it runs out of memory. */
    private static boolean fitsAnd(BooleanSupplier work) {
        try {
            return work.getAsBoolean();
        } catch (NoVerdictException failure) {
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            return false;
        }
    }

    private void endRunAhead() {
        runAhead().ifPresent(RunAhead::close);
        ahead = null;
    }

    private void cutShortIfCrowded(SliceTurn current) {
        long bytes = current.tables.memoryBytes();
        if (!current.growing()) {
            return;
        }
        // One that could not be divided is looked at again when it has doubled.
        if (bytes > Math.max(budget.sliceBytes(), 2 * sampledBytes)) {
            sampledBytes = bytes;
            if (divide(current, true)) {
                current.cutShort();
            }
        } else if (slices.all().size() == 1 && bytes > 2 * censusBytes) {
            // The group may need a census before any slice is crowded.
            censusBytes = bytes;
            census = current.tables.sampleBits(true);
        }
    }

    /** Chooses the parts of the present slice, and returns whether there are several. */
    private boolean divide(SliceTurn current, boolean withSteps) {
        if (!slices.maySplit()) {
            return false;
        }
        BitCensus taken = current.tables.sampleBits(withSteps);
        census = withSteps || census.markings().isEmpty() ? taken : new BitCensus(taken.markings(), census.changes());
        parts = census.divide(PARTS_PER_SPLIT);
        return parts.lastOwner() > 0;
    }

    private void split(Slice slice) {
        if (parts.lastOwner() > 0) {
            slices.split(slice, parts);
            LOG.debug("{} slices", slices.all().size());
        }
    }

    private void endTurn() {
        if (turn != null) {
            keepSightings();
            SliceTurn ended = turn;
            turn = null;
            ended.close();
        }
    }

    private void keepSightings() {
        if (turn != null) {
            turn.tables.takeSightings().forEach(sighting -> sightings.putIfAbsent(sighting.goal(), sighting));
        }
    }

    @Override
    public void close() {
        endRunAhead();
        endTurn();
    }
}
