package org.reachline.witness;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.symbolic.RecordTable.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.reachline.shard.Sighting;
import org.reachline.symbolic.MarkingKeys;
import org.reachline.symbolic.MarkingStore;
import org.reachline.task.MemoryAccount;

/**
 * Says which marking a {@link WitnessSearch} expands next. One thread uses it at a time.
 *
 * <p>Two orders take turns. The first is breadth first, but takes the markings that were expanded least often before all
 * others: most markings are reached long before most clock values are, and by short paths. The second joins in only
 * once that has taken a while. It takes the marking that differs least from one that is known to meet a goal.
 */
final class SearchOrder {
    private static final int TURNS_BEFORE_GUIDANCE = Integer.getInteger("guide", 20_000);
    private static final int BYTES_PER_ENTRY = 24;

    private final MarkingKeys keys;
    private final MarkingStore markings;
    private final MemoryAccount memory;
    private final TreeMap<Integer, IntArrayFIFOQueue> byExpansions = new TreeMap<>();
    private final TreeMap<Integer, IntArrayFIFOQueue> byDistance = new TreeMap<>();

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
    }

    /** A marking with this key has come to have pending states. */
    void add(int marking, IntArrayList itsKey) {
        while (expansions.size() <= markings.tag(marking)) {
            memory.take(BYTES_PER_ENTRY);
            expansions.add(0);
        }
        enqueue(byExpansions, expansions.getInt(markings.tag(marking)), marking);
        if (guide != null) {
            addByDistance(marking, itsKey);
        }
    }

    void expanded(int marking) {
        expansions.elements()[markings.tag(marking)]++;
    }

    /** Returns a marking with pending states, or none if there is none. */
    int next(Sighting goal) {
        if (++turns > TURNS_BEFORE_GUIDANCE
                && guide != goal
                && (guide == null || turns - guidedSince > markings.size() / 16)) {
            guideTo(goal);
        }
        int guided = guide != null && turns % 2 == 0 ? dequeue(byDistance) : NONE;
        return guided != NONE ? guided : dequeue(byExpansions);
    }

    private void guideTo(Sighting goal) {
        guide = goal;
        guidedSince = turns;
        keys.pack(goal.goal().configuration(), goal.marking(), goalKey);
        byDistance.clear();
        for (int marking = markings.next(NONE); marking != NONE; marking = markings.next(marking)) {
            if (markings.pending(marking) != EMPTY) {
                markings.readKey(marking, key);
                addByDistance(marking, key);
            }
        }
    }

    /** Each expansion counts as distance, so that no marking near the goal is expanded for ever. */
    private void addByDistance(int marking, IntArrayList itsKey) {
        enqueue(byDistance, keys.distance(itsKey, goalKey) + expansions.getInt(markings.tag(marking)), marking);
    }

    private static void enqueue(TreeMap<Integer, IntArrayFIFOQueue> queues, int rank, int marking) {
        queues.computeIfAbsent(rank, _ -> new IntArrayFIFOQueue()).enqueue(marking);
    }

    /** Passes over the markings that the other order has taken meanwhile. */
    private int dequeue(TreeMap<Integer, IntArrayFIFOQueue> queues) {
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
