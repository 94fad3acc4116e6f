package org.reachline.shard.spill;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.shard.Shards;
import org.reachline.shard.Sighting;
import org.reachline.task.Goal;
import org.reachline.task.NoVerdictException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what one owner has in memory. It sorts what has arrived, gives a turn to the slice that gains most by one, and
 * splits a slice that needs over half of the memory, since tables grow by copying. One thread uses it.
 */
final class Swapper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Swapper.class);

    /** Tables that only sort remember the markings that they have seen, so they are replaced at this part of the memory. */
    private static final int SORTING_FRACTION = 8;

    private final Supplier<Shards> newTables;

    private final long memoryBytes;
    private final BatchStore store;
    private final Slices slices;
    private final Map<Goal, Sighting> sightings = new LinkedHashMap<>();
    private @Nullable Shards sorter;
    private @Nullable Turn turn;
    private boolean crowded;

    Swapper(Supplier<Shards> newTables, long memoryBytes, BatchStore store, Slices slices) {
        this.newTables = newTables;

        this.memoryBytes = memoryBytes;
        this.store = store;
        this.slices = slices;
    }

    Optional<Turn> turn() {
        return Optional.ofNullable(turn);
    }

    /** Does a bounded amount of work, and says which, unless there was none. */
    Optional<Turn.Step> advance(boolean expanding) {
        if (turn != null) {
            return Optional.of(continueTurn(turn, expanding));
        }
        if (!slices.unsorted.isEmpty()) {
            sort(tables -> tables.absorb(store.take(slices.unsorted.remove())));
            return Optional.of(Turn.Step.SWAPPED);
        }
        Optional<Slice> next = slices.all().stream()
                .filter(slice -> expanding ? slice.waitingWork() > 0 : !slice.inbox.isEmpty())
                .max(Comparator.comparingDouble(Slice::urgency));
        next.ifPresent(this::begin);
        return next.map(_ -> Turn.Step.SWAPPED);
    }

    /** Has some states added to tables that own nothing, and sends them where they belong. */
    void sort(Consumer<Shards> add) {
        if (sorter == null) {
            sorter = newTables.get();
            sorter.assign(slices.map(), -1);
        }
        add.accept(sorter);
        while (sorter.hasOutgoing()) {
            sorter.drain((owner, batch) -> slices.deliver(new Slices.Addressed(owner, store.put(batch))));
        }
        if (slices.unsorted.isEmpty() || sorter.memoryBytes() > memoryBytes / SORTING_FRACTION) {
            closeSorter();
        }
    }

    Turn begin(Slice slice) {
        crowded = false;
        turn = new Turn(slice, newTables.get(), store);
        turn.tables.assign(slices.map(), slice.index);
        return turn;
    }

    void endTurn() {
        if (turn != null) {
            keepSightings();
            Turn ended = turn;
            turn = null;
            ended.close();
        }
    }

    /** Returns the first sighting of each goal so far. */
    Collection<Sighting> sightings() {
        keepSightings();
        return sightings.values();
    }

    long memoryBytes() {
        return (turn == null ? 0 : turn.tables.memoryBytes()) + (sorter == null ? 0 : sorter.memoryBytes());
    }

    private Turn.Step continueTurn(Turn current, boolean expanding) {
        Turn.Step step;
        try {
            step = current.advance(expanding);
        } catch (NoVerdictException failure) {
            endTurn();
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY || !slices.maySplit(current.slice)) {
                throw failure;
            }
            split(current.slice);
            return Turn.Step.SWAPPED;
        }
        if (step == Turn.Step.FINISHED) {
            current.commit(slices);
            endTurn();
            // Some unbounded models compress so well that they would take days to fill their files.
            store.requireRoomFor(
                    slices.all().stream().mapToLong(slice -> slice.memoryBytes).sum());
            if (crowded) {
                split(current.slice);
            }
        } else if (!crowded && current.tables.memoryBytes() > memoryBytes / 2 && slices.maySplit(current.slice)) {
            crowded = true;
            current.cutShort();
        }
        return step;
    }

    private void split(Slice slice) {
        slices.split(slice);
        LOG.debug("{} slices", slices.all().size());
    }

    private void keepSightings() {
        if (turn != null) {
            turn.tables.takeSightings().forEach(sighting -> sightings.putIfAbsent(sighting.goal(), sighting));
        }
    }

    private void closeSorter() {
        if (sorter != null) {
            sorter.close();
            sorter = null;
        }
    }

    @Override
    public void close() {
        closeSorter();
        endTurn();
    }
}
