package org.reachline.shard.timed;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.symbolic.RecordTable.NONE;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.clocks.ClockSets;
import org.reachline.graph.Tally;
import org.reachline.shard.MarkingList;
import org.reachline.shard.Portions;
import org.reachline.shard.RoundWork;
import org.reachline.shard.Sample;
import org.reachline.shard.ShardMap;
import org.reachline.shard.Shards;
import org.reachline.shard.Sighting;
import org.reachline.symbolic.Layout;
import org.reachline.symbolic.MarkingKeys;
import org.reachline.symbolic.MarkingStore;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StandstillFinder;
import org.reachline.symbolic.Successors;
import org.reachline.task.Goal;
import org.reachline.task.MemoryAccount;
import org.reachline.task.MemoryPool;

/**
 * One owner's markings, and the path of each set through it: offered to its marking, reduced to what is new, expanded,
 * and offered again, here or by a batch to another owner.
 *
 * <p>Other owners' markings are in the same store. What they are offered gathers there, united, until it is drained.
 * Adding a set twice changes nothing, so states and edges are counted once, at the end.
 */
final class ClockSetShards implements Shards {
    /** Work is counted in words of new nodes. A visit costs about this much besides. */
    private static final int WORK_PER_VISIT = 40;

    /** Cheap visits are made several at once, so that their waits for memory overlap. */
    private static final int MOST_VISITS_AT_ONCE = 32;

    private static final long WORK_AT_ONCE = 4_000;

    private static final int MARKINGS_PER_COUNT = 64;

    /** A marking's tag is 0, or its shard plus 1. */
    private static final int NO_SHARD = 0;

    private final Portions portions;
    private final MemoryAccount memory;
    private final SetGraph graph;
    private final ClockSets sets;
    private final MarkingStore markings;
    private final Frontier frontier = new Frontier();
    private final Outbox outbox;
    private final EdgeSampler sampler = new EdgeSampler();
    private final EdgeCensus census;
    private final MarkingLister lister;
    private final GrowthWatch growth;
    private final StandstillFinder standstills;
    private final long[] states;
    private final Set<Goal> goalsMet = new HashSet<>();
    private final List<Sighting> sightings = new ArrayList<>();
    private final IntArrayList targets = new IntArrayList();
    private final Consumer<Goal> sight = this::sight;
    private final IntArrayList taken = new IntArrayList();
    private final List<Visit> visits = new ArrayList<>();
    private final Successors successors = new Successors();
    private final IntArrayList unplacedKey = new IntArrayList();
    private final IntArrayList key = new IntArrayList();
    private final IntArrayList moves = new IntArrayList();
    private final boolean[] deadlocked;
    private ShardMap map = new ShardMap(new byte[0], new short[0]);
    private ShardFunction function;
    private int self;
    private int visitsAtOnce = 1;
    private int lastCounted = NONE;

    /** A visit whose successors, which end at this index, are yet to be offered. */
    private record Visit(int marking, boolean expandedBefore, int work, int successorsEnd) {}

    ClockSetShards(MarkingKeys keys, MemoryPool pool, Portions portions) {
        this.portions = portions;
        memory = new MemoryAccount(pool);
        try {
            graph = new SetGraph(keys, memory);
            markings = new MarkingStore(graph, memory);
        } catch (RuntimeException | Error failure) {
            memory.close();
            throw failure;
        }
        sets = graph.sets();
        states = new long[keys.nets().size()];
        deadlocked = new boolean[states.length];
        outbox = new Outbox(graph, markings, portions.batchBytes(), this::release);
        census = new EdgeCensus(graph);
        lister = new MarkingLister(graph);
        growth = new GrowthWatch(graph);
        standstills = new StandstillFinder(graph);

        function = new ShardFunction(keys, map.function());
    }

    @Override
    public void assign(ShardMap newMap, int newSelf) {
        boolean sameShards = Arrays.equals(map.function(), newMap.function());
        map = newMap;
        self = newSelf;
        function = sameShards ? function : new ShardFunction(graph.keys(), map.function());
        frontier.clear();
        outbox.clear();
        for (int marking = markings.next(NONE); marking != NONE; marking = markings.next(marking)) {
            if (!sameShards) {
                markings.setTag(marking, NO_SHARD);
            }
            if (markings.visited(marking) != EMPTY || markings.pending(marking) != EMPTY) {
                int owner = ownerOf(marking);
                if (owner != self) {
                    outbox.add(owner, marking);
                } else if (markings.pending(marking) != EMPTY) {
                    frontier.add(marking, markings.visited(marking) != EMPTY, false);
                }
            }
        }
    }

    @Override
    public void addEntries() {
        graph.keys().nets().task().entries().forEach(entry -> graph.entry(entry, this::offer));
    }

    @Override
    public void absorb(byte[] batch) {
        collectIfDue();
        BatchReader.read(batch, graph, (arrived, layout, visited, pending) -> {
            if (visited != EMPTY) {
                int marking = markings.intern(arrived);
                int owner = ownerOf(marking);
                if (owner != self && holdsNothing(marking)) {
                    outbox.add(owner, marking);
                }
                count(marking, markings.restore(marking, layout, visited));
            }
            if (pending != EMPTY) {
                offer(arrived, layout, pending);
            }
        });
    }

    @Override
    public boolean expand() {
        boolean any = frontier.hasNext();
        for (long work = 0; work < portions.work() && frontier.hasNext(); ) {
            collectIfDue();
            work += visitSome();
        }
        return any;
    }

    @Override
    public RoundWork roundWork() {
        return frontier.roundWork();
    }

    @Override
    public void beginRound(boolean admit) {
        frontier.beginRound(admit);
    }

    private long visitSome() {
        frontier.take(visitsAtOnce, taken);
        markings.prefetch(taken);
        visits.clear();
        successors.clear();
        for (int index = 0; index < taken.size(); index++) {
            visits.add(visit(taken.getInt(index)));
        }
        markings.intern(successors, targets);
        long work = 0;
        for (int index = 0; index < visits.size(); index++) {
            work += offerSuccessors(
                    visits.get(index), index == 0 ? 0 : visits.get(index - 1).successorsEnd());
        }
        // Under concurrent firing, neighbours in the queue often lead to each other, and would be visited twice.
        int most = graph.reusable() ? MOST_VISITS_AT_ONCE : 1;
        visitsAtOnce = Math.clamp(Math.min(WORK_AT_ONCE, portions.work()) * visits.size() / work, 1, most);
        return work;
    }

    private Visit visit(int marking) {
        int wordsBefore = sets.youngWords();
        boolean expandedBefore = markings.visited(marking) != EMPTY;
        int fresh = markings.visit(marking);
        if (fresh != EMPTY) {
            count(marking, sets.size(fresh));
            examine(marking, fresh);
            growth.see(key, markings.layout(marking), fresh);
            graph.expand(key, moves, fresh, successors);
        }
        return new Visit(marking, expandedBefore, WORK_PER_VISIT + sets.youngWords() - wordsBefore, successors.size());
    }

    /** Returns the work of the whole visit. */
    private int offerSuccessors(Visit visit, int start) {
        int wordsBefore = sets.youngWords();
        for (int index = start; index < visit.successorsEnd(); index++) {
            enqueue(targets.getInt(index), markings.tag(visit.marking()));
            markings.offer(targets.getInt(index), successors, index);
        }
        int work = visit.work() + sets.youngWords() - wordsBefore;
        frontier.recordWork(work, visit.expandedBefore());
        sampler.record(visit.marking(), targets, start, visit.successorsEnd(), work);
        return work;
    }

    /** Reads a marking's key and moves, and notes the goals that some of its states meet. */
    private void examine(int marking, int set) {
        markings.readKey(marking, key);
        markings.readMoves(marking, key, set, moves, sight);
        int configuration = key.getInt(0);
        if (!deadlocked[configuration] && graph.anyDeadlock(moves, set)) {
            deadlocked[configuration] = true;
            sight(new Goal(Goal.Kind.DEADLOCK, configuration, 0));
        }
    }

    private void offer(IntArrayList target, Layout layout, int set) {
        int marking = markings.intern(target);
        enqueue(marking, NO_SHARD);
        markings.offer(marking, layout, set);
    }

    /** Lists a marking that is about to be offered a set, unless it is listed. */
    private void enqueue(int marking, int sourceTag) {
        int owner = ownerOf(marking);
        if (owner != self) {
            if (holdsNothing(marking)) {
                outbox.add(owner, marking);
            }
        } else if (markings.pending(marking) == EMPTY) {
            boolean fromOtherShard = sourceTag != NO_SHARD && sourceTag != markings.tag(marking);
            frontier.add(marking, markings.visited(marking) != EMPTY, fromOtherShard);
        }
    }

    private int ownerOf(int marking) {
        if (markings.tag(marking) == NO_SHARD) {
            markings.readKey(marking, unplacedKey);
            markings.setTag(marking, function.shardOf(unplacedKey) + 1);
        }
        return map.owners()[markings.tag(marking) - 1];
    }

    private boolean holdsNothing(int marking) {
        return markings.visited(marking) == EMPTY && markings.pending(marking) == EMPTY;
    }

    private void count(int marking, long gained) {
        int configuration = markings.configuration(marking);
        states[configuration] = Math.addExact(states[configuration], gained);
    }

    /** Forgets the states of a marking that has left in a batch. */
    private void release(int marking) {
        count(marking, -sets.size(markings.visited(marking)));
        markings.clear(marking);
    }

    private void sight(Goal goal) {
        if (goalsMet.add(goal)) {
            sightings.add(new Sighting(goal, graph.keys().unpackTokens(key)));
        }
    }

    private void collectIfDue() {
        markings.collectIfDue((_, _) -> {});
    }

    @Override
    public boolean hasOutgoing() {
        return outbox.size() > 0;
    }

    @Override
    public boolean outgoingIsLarge() {
        return outbox.isLarge();
    }

    @Override
    public void drain(Outlet outlet) {
        outbox.drain(outlet);
    }

    @Override
    public Iterator<byte[]> snapshot() {
        return new AbstractIterator<>() {
            private int marking = markings.next(NONE);

            @Override
            protected byte @Nullable [] computeNext() {
                if (marking == NONE) {
                    return endOfData();
                }
                BatchWriter batch = new BatchWriter(graph, markings, portions.batchBytes());
                for (; marking != NONE && !batch.full(); marking = markings.next(marking)) {
                    if (!holdsNothing(marking)) {
                        batch.add(marking);
                    }
                }
                return batch.finish();
            }
        };
    }

    @Override
    public Optional<List<Tally>> countSome() {
        for (int counted = 0; counted < MARKINGS_PER_COUNT; counted++) {
            int marking = markings.next(lastCounted);
            if (marking == NONE) {
                return Optional.of(census.tallies());
            }
            lastCounted = marking;
            collectIfDue();
            if (markings.visited(marking) != EMPTY) {
                examine(marking, markings.visited(marking));
                census.add(key.getInt(0), moves, markings.visited(marking));
                boolean standstill = seekStandstill(marking);
                lister.add(key, moves, markings.visited(marking), standstill);
            }
        }
        return Optional.empty();
    }

    /** Returns whether it has sighted one. The marking's key and moves are read. */
    private boolean seekStandstill(int marking) {
        Goal goal = new Goal(Goal.Kind.STANDSTILL, key.getInt(0), 0);
        boolean found = graph.keys().nets().task().seeksStandstill()
                && !goalsMet.contains(goal)
                && standstills
                        .find(key, markings.layout(marking), moves, markings.visited(marking))
                        .isPresent();
        if (found) {
            sight(goal);
        }
        return found;
    }

    @Override
    public void listWhileCounting(int mostBytes) {
        lister.begin(markings.size(), mostBytes);
    }

    @Override
    public Optional<List<MarkingList>> markingLists() {
        return lister.finish();
    }

    @Override
    public long[] states() {
        return states.clone();
    }

    @Override
    public long pendingMarkings() {
        return frontier.size();
    }

    @Override
    public long pendingWork() {
        return Math.max(pendingMarkings(), frontier.pendingWork() / WORK_PER_VISIT);
    }

    @Override
    public long memoryBytes() {
        return memory.heldBytes();
    }

    @Override
    public List<Sighting> takeSightings() {
        List<Sighting> taken = List.copyOf(sightings);
        sightings.clear();
        return taken;
    }

    @Override
    public Sample takeSample(int size) {
        return sampler.take(markings, size);
    }

    @Override
    public void close() {
        memory.close();
    }
}
