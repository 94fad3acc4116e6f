package org.reachline.shard.packed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.shard.ScratchFile;
import org.reachline.shard.packed.table.Shape;
import org.reachline.shard.packed.table.VisitedSet;
import org.reachline.task.MemoryPool;

/**
 * An owner's visited states, however little memory there is. One thread uses it, and every call does a bounded amount of
 * work.
 *
 * <p>While memory lasts, it is one {@link VisitedSet}. When that may not grow, it is split into two {@link Partition}s,
 * and so on. Only one of them is <i>resident</i>; the others are on disk. A state that cannot be looked up at once joins
 * its partition's mail, and the listener hears of it later if it is new.
 */
final class PartitionedSet implements AutoCloseable {
    private static final int WORDS_PER_STEP = 1 << 14;
    private static final int SAMPLE_STATES = 2_000;

    private final Shape shape;
    private final MemoryPool memory;
    private final ScratchFile disk;
    private final long seed;
    private final Listener listener;
    private final TableBudget budget;
    private final List<Partition> partitions = new ArrayList<>();
    private @Nullable PartitionMap map;
    private Sorter sorter;
    private long[] chunk = {};
    private int residentIndex;
    private Partition resident;
    private Partition evicted;
    private Activity activity = Activity.READY;
    private boolean siftingResident;

    /** Hears of the states that turn out to be new, which are the first {@code count}. */
    @FunctionalInterface
    interface Listener {
        void accept(long[] states, int count, boolean successors);
    }

    private enum Activity {
        READY,
        SPLITTING,
        EVICTING,
        LOADING
    }

    PartitionedSet(Shape shape, MemoryPool memory, ScratchFile disk, long seed, Listener listener) {
        this.shape = shape;
        this.memory = memory;
        this.disk = disk;
        this.seed = seed;
        this.listener = listener;
        budget = new TableBudget(memory);
        sorter = new Sorter(shape.words(), 1);
        resident = newPartition();
        evicted = resident;
        resident.visited.loadAll(disk);
    }

    private Partition newPartition() {
        long ownSeed = seed + ((long) partitions.size() << Integer.SIZE);
        partitions.add(
                new Partition(new VisitedSet(shape, budget.tables(), budget::allow, ownSeed), shape, memory, disk));
        return partitions.getLast();
    }

    long memoryBytes() {
        return budget.heldBytes()
                + partitions.stream().mapToLong(Partition::mailBytes).sum();
    }

    long mail() {
        return map == null ? 0 : partitions.stream().mapToLong(Partition::mail).sum();
    }

    /** Adds the first {@code count} states, and overwrites them. */
    void add(long[] states, int count, boolean successors) {
        Function<Partition, StateQueue> queue =
                successors ? partition -> partition.successors : partition -> partition.known;
        if (activity == Activity.READY && resident.inherited.size() == 0) {
            listener.accept(states, lookUp(states, count, queue), successors);
        } else {
            sort(states, 0, count);
            post(queue);
        }
    }

    /** Moves the new states of the resident partition to the front and returns their number. Others join the mail. */
    private int lookUp(long[] states, int count, Function<Partition, StateQueue> queue) {
        int own = count;
        if (map != null) {
            sort(states, 0, count);
            own = sorter.take(residentIndex, states);
            post(queue);
        }
        int fresh = resident.visited.keepNew(states, own);
        if (resident.visited.refused() > 0) {
            split();
            sort(states, own - resident.visited.refused(), own);
            post(queue);
        } else if (map == null) {
            budget.trim();
        }
        return fresh;
    }

    private void sort(long[] states, int from, int to) {
        PartitionMap positions = requireNonNull(map);
        for (int offset = from * shape.words(); offset < to * shape.words(); offset += shape.words()) {
            sorter.add(positions.partitionOf(states, offset), states, offset);
        }
    }

    private void post(Function<Partition, StateQueue> queue) {
        sorter.drain(
                WORDS_PER_STEP,
                (index, states, count) -> queue.apply(partitions.get(index)).add(states, count));
    }

    private void split() {
        if (map == null) {
            map = new PartitionMap(shape, resident.visited.sample(SAMPLE_STATES));
            chunk = new long[Math.max(WORDS_PER_STEP, shape.words())];
        }
        map.split(residentIndex);
        newPartition().unsifted = resident.unsifted;
        sorter = new Sorter(shape.words(), partitions.size());
        resident.visited.startSifting();
        siftingResident = false;
        activity = Activity.SPLITTING;
    }

    /** Takes a step towards a resident partition that is ready and has no mail. Returns false if it is so. */
    boolean serveResident() {
        switch (activity) {
            case READY -> {
                return deliver(partition -> partition.inherited, false)
                        || deliver(partition -> partition.known, true)
                        || deliver(partition -> partition.successors, true);
            }
            case SPLITTING -> {
                resident.visited.sift(statesPerStep(), this::leavesResident);
                post(partition -> partition.inherited);
                activity = resident.visited.sifting() ? Activity.SPLITTING : Activity.READY;
            }
            case EVICTING -> activity = evicted.visited.evictSome(disk) ? Activity.EVICTING : Activity.LOADING;
            case LOADING -> activity = resident.visited.loadSome(disk) ? Activity.LOADING : Activity.READY;
        }
        return true;
    }

    private boolean leavesResident(long[] state) {
        int partition = requireNonNull(map).partitionOf(state, 0);
        if (partition != residentIndex) {
            sorter.add(partition, state, 0);
        }
        return partition != residentIndex;
    }

    private boolean deliver(Function<Partition, StateQueue> queue, boolean mayBeNew) {
        StateQueue mail = queue.apply(resident);
        if (mail.size() == 0) {
            return false;
        }
        boolean successors = mail == resident.successors;
        int fresh = lookUp(chunk, mail.take(chunk, statesPerStep()), queue);
        if (mayBeNew) {
            listener.accept(chunk, fresh, successors);
        }
        return true;
    }

    boolean hasBacklog() {
        return activity != Activity.READY || mail() > 0;
    }

    /** Takes a step towards having no mail at all, and returns false if there is none. */
    boolean reduceBacklog() {
        if (serveResident()) {
            return true;
        }
        if (mail() > 0) {
            makeResident(Collections.max(partitions, Comparator.comparingLong(Partition::mail)));
        }
        return activity != Activity.READY;
    }

    private void makeResident(Partition next) {
        resident.dropMailBuffers();
        evicted = resident;
        resident = next;
        residentIndex = partitions.indexOf(next);
        siftingResident = false;
        activity = Activity.EVICTING;
    }

    /** As {@link VisitedSet#startSifting}. There is no backlog. */
    void startSifting() {
        partitions.forEach(partition -> partition.unsifted = partition.visited.size() > 0);
        siftingResident = false;
    }

    boolean sifting() {
        return resident.unsifted || (map != null && partitions.stream().anyMatch(partition -> partition.unsifted));
    }

    /** As {@link VisitedSet#sift}. */
    void sift(int count, Predicate<long[]> removes) {
        if (serveResident()) {
            return;
        }
        if (!resident.unsifted) {
            partitions.stream().filter(other -> other.unsifted).findFirst().ifPresent(this::makeResident);
            return;
        }
        if (!siftingResident) {
            resident.visited.startSifting();
        }
        resident.visited.sift(count, removes);
        siftingResident = resident.visited.sifting();
        resident.unsifted = siftingResident;
    }

    private int statesPerStep() {
        return Math.max(1, WORDS_PER_STEP / shape.words());
    }

    @Override
    public void close() {
        partitions.forEach(Partition::close);
        budget.close();
    }
}
