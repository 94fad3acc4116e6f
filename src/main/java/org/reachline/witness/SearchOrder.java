package org.reachline.witness;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.symbolic.RecordTable.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.reachline.shard.Sighting;
import org.reachline.symbolic.MarkingKeys;
import org.reachline.symbolic.MarkingStore;
import org.reachline.task.MemoryAccount;

/**
 * Says which marking a {@link WitnessSearch} expands next. One thread uses it at a time.
 *
 * <p>Three orders take turns. The first is breadth first, but takes the markings that were expanded least often before
 * all others: most markings are reached long before most clock values are, and by short paths. The others join in only
 * once that has taken a while, or has grown wide. One takes the marking that differs least from one that is known to meet a goal. The last
 * finds the detours on which that one is stuck: it takes only markings with some {@link Novelty}.
 */
final class SearchOrder {
    private static final int TURNS_BEFORE_GUIDANCE = 20_000;
    private static final int FRONTIER_BEFORE_GUIDANCE = 4_000;
    private static final int BYTES_PER_ENTRY = 32;
    private static final int ORDERS = 3;

    /** Markings that have only a new pair of facts rank this much further back. */
    private static final int NEW_PAIR_PENALTY = Integer.MAX_VALUE / 4;

    private final MarkingKeys keys;
    private final MarkingStore markings;
    private final MemoryAccount memory;
    private final TreeMap<Integer, IntArrayFIFOQueue> byExpansions = new TreeMap<>();
    private final TreeMap<Integer, IntArrayFIFOQueue> byDistance = new TreeMap<>();
    private final TreeMap<Integer, IntArrayFIFOQueue> byNovelty = new TreeMap<>();
    private final Novelty novelty;

    /** By a marking's tag. */
    private final IntArrayList expansions = new IntArrayList();

    private final IntArrayList goalKey = new IntArrayList();
    private final IntArrayList key = new IntArrayList();
    private @Nullable Sighting guide;
    private long turns;
    private long guidedSince;

    SearchOrder(MarkingKeys keys, MarkingStore markings, MemoryAccount memory) {
        this.keys = keys;
        this.markings = markings;
        this.memory = memory;
        novelty = new Novelty(keys, memory);
    }

    /** A marking with this key has come to have pending states, from a predecessor whose key is empty if unknown. */
    void add(int marking, IntArrayList itsKey, IntArrayList predecessor) {
        while (expansions.size() <= markings.tag(marking)) {
            memory.take(BYTES_PER_ENTRY);
            expansions.add(0);
        }
        enqueue(byExpansions, expansions.getInt(markings.tag(marking)), marking);
        if (guide != null) {
            addGuided(marking, itsKey, predecessor);
        }
    }

    void expanded(int marking) {
        expansions.elements()[markings.tag(marking)]++;
    }

    /** Returns a marking with pending states, or none if there is none. */
    int next(Sighting goal) {
        turns++;
        if ((turns > TURNS_BEFORE_GUIDANCE || markings.size() - turns > FRONTIER_BEFORE_GUIDANCE)
                && !goal.equals(guide)
                && (guide == null || turns - guidedSince > markings.size() / 16)) {
            guideTo(goal);
        }
        int guided = switch ((int) (turns % ORDERS)) {
            case 1 -> dequeue(byDistance);
            case 2 -> dequeue(byNovelty);
            default -> NONE;
        };
        return guided != NONE ? guided : dequeue(byExpansions);
    }

    private void guideTo(Sighting goal) {
        guide = goal;
        guidedSince = turns;
        keys.pack(goal.goal().configuration(), goal.marking(), goalKey);
        byDistance.clear();
        byNovelty.clear();
        novelty.forget();
        for (int marking = markings.next(NONE); marking != NONE; marking = markings.next(marking)) {
            if (markings.pending(marking) != EMPTY) {
                markings.readKey(marking, key);
                addGuided(marking, key, IntArrayList.of());
            }
        }
    }

    /** Each expansion counts as distance, so that no marking near the goal is expanded for ever. */
    private void addGuided(int marking, IntArrayList itsKey, IntArrayList predecessor) {
        int distance = keys.distance(itsKey, goalKey);
        int rank = distance + expansions.getInt(markings.tag(marking));
        enqueue(byDistance, rank, marking);
        switch (novelty.rate(itsKey, predecessor, distance)) {
            case NEW_FACT -> enqueue(byNovelty, rank, marking);
            case NEW_PAIR -> enqueue(byNovelty, rank + NEW_PAIR_PENALTY, marking);
            case NOTHING_NEW -> {}
        }
    }

    private static void enqueue(NavigableMap<Integer, IntArrayFIFOQueue> queues, int rank, int marking) {
        queues.computeIfAbsent(rank, _ -> new IntArrayFIFOQueue()).enqueue(marking);
    }

    /** Passes over the markings that another order has taken meanwhile. */
    private int dequeue(NavigableMap<Integer, IntArrayFIFOQueue> queues) {
        for (Map.Entry<Integer, IntArrayFIFOQueue> first; (first = queues.firstEntry()) != null; ) {
            int marking = first.getValue().dequeueInt();
            if (first.getValue().isEmpty()) {
                queues.remove(first.getKey());
            }
            if (markings.pending(marking) != EMPTY) {
                return marking;
            }
        }
        return NONE;
    }
}
