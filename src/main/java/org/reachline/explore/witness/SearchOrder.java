package org.reachline.explore.witness;

import static org.reachline.explore.witness.ReachedMarkings.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.task.Goal;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.marking.Fields;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.MarkingField;

/**
 * Says which marking a {@link WitnessSearch} expands next. One thread uses it at a time.
 *
 * <p>Four orders take turns. The first is breadth first, but takes the markings that were expanded least often before
 * all others: most markings are reached long before most clock values are, and by short paths. The others join in only
 * once that has taken a while, or has grown wide. One takes the marking that differs least from one that is known to meet a goal. The other
 * two find the detours on which that one is stuck: one takes only markings with some {@link MarkingNovelty}, and the last makes
 * for the {@link Thresholds}.
 *
 * <p>A search that mostly returns to known markings lacks clock values, not markings. It must then follow the clocks'
 * drift among the markings near the goal, which the other orders would keep flooding with new states. So the nearest
 * markings then get most turns. They share those with any markings that were never expanded, in case that guess is wrong.
 */
final class SearchOrder {
    private static final int TURNS_BEFORE_GUIDANCE = 20_000;
    private static final int FRONTIER_BEFORE_GUIDANCE = 4_000;
    private static final int BYTES_PER_ENTRY = 32;
    private static final int ORDERS = 4;
    private static final int LEAST_TURNS_FOR_A_THRESHOLD = 4_000;

    /** A search lacks clock values once it has had more turns than this for each marking that it knows. */
    private static final int MOST_TURNS_PER_MARKING = 2;

    /** The orders then share one turn in so many, and the rest are extra turns. */
    private static final int TURNS_PER_SHARED_TURN = 8;

    /** Only the places that an invariant reads must become as in the sighted marking, so their tokens count more. */
    private static final int FOCUS_WEIGHT = 30;

    /** Markings that have only a new pair of facts rank this much further back. */
    private static final int NEW_PAIR_PENALTY = Integer.MAX_VALUE / 4;

    private final MarkingCodec codec;
    private final ReachedMarkings markings;
    private final MemoryAccount memory;
    private final TreeMap<Integer, IntArrayFIFOQueue> byExpansions = new TreeMap<>();
    private final TreeMap<Integer, IntArrayFIFOQueue> byDistance = new TreeMap<>();
    private final TreeMap<Integer, IntArrayFIFOQueue> byNovelty = new TreeMap<>();
    private final TreeMap<Integer, IntArrayFIFOQueue> byShortfall = new TreeMap<>();
    private final MarkingNovelty novelty;
    private final Thresholds thresholds;

    // The guide by class of places. A class that its configuration lacks weighs nothing.
    private final int[] goalTokensOfClass;
    private final int[] weightOfClass;

    private int[] goalKey = {};
    private @Nullable Sighting guide;
    private int[] focus = {};
    private long turns;
    private long extraTurns;
    private long guidedSince;
    private long aimedSince;

    SearchOrder(MarkingCodec codec, ReachedMarkings markings, MemoryAccount memory) {
        this.codec = codec;
        this.markings = markings;
        this.memory = memory;
        novelty = new MarkingNovelty(codec, memory);
        thresholds = new Thresholds(codec);
        goalTokensOfClass = new int[codec.order().classLimit()];
        weightOfClass = new int[goalTokensOfClass.length];
    }

    /** A marking with this key has come to have pending states, from a predecessor. */
    void add(int marking, int[] key, int[] predecessor) {
        if (markings.expansions(marking) == 0) {
            memory.take(BYTES_PER_ENTRY);
        }
        enqueue(byExpansions, markings.expansions(marking), marking);
        if (guide != null) {
            addGuided(marking, key, predecessor);
            addAimed(marking, key);
        }
    }

    /** Returns a marking with pending states, or none if there is none. */
    int next(Sighting goal) {
        int marking = isExtraTurn(goal) ? nextInExtraTurn() : NONE;
        if (marking == NONE) {
            return nextInTurn(goal);
        }
        extraTurns++;
        return marking;
    }

    private int nextInExtraTurn() {
        int unexpanded = extraTurns % 2 == 0 ? dequeue(byExpansions.headMap(0, true)) : NONE;
        return unexpanded != NONE ? unexpanded : dequeue(byDistance);
    }

    private boolean isExtraTurn(Sighting goal) {
        long allTurns = turns + extraTurns;
        return allTurns > (long) MOST_TURNS_PER_MARKING * markings.size()
                && allTurns % TURNS_PER_SHARED_TURN != 0
                && goal.equals(guide);
    }

    private int nextInTurn(Sighting goal) {
        turns++;
        if ((turns > TURNS_BEFORE_GUIDANCE || markings.size() - turns > FRONTIER_BEFORE_GUIDANCE)
                && goal.hasMarking()
                && !goal.equals(guide)
                && (guide == null || turns - guidedSince > markings.size() / 16)) {
            guideTo(goal);
        }
        if (guide != null && !thresholds.isEmpty() && isTimeToTurn()) {
            aimAtNextThreshold();
        }
        int guided = switch ((int) (turns % (byShortfall.isEmpty() ? ORDERS - 1 : ORDERS))) {
            case 1 -> dequeue(byDistance);
            case 2 -> dequeue(byNovelty);
            case 3 -> dequeue(byShortfall);
            default -> NONE;
        };
        return guided != NONE ? guided : dequeue(byExpansions);
    }

    private void guideTo(Sighting goal) {
        guide = goal;
        guidedSince = turns;
        goalKey = codec.pack(goal.goal().configuration(), goal.marking());
        focus = focusOf(goal.goal());
        int configuration = goal.goal().configuration();
        Arrays.fill(weightOfClass, 0);
        for (int place = 0; place < goal.marking().length; place++) {
            goalTokensOfClass[codec.order().classOf(configuration, place)] = goal.marking()[place];
            weightOfClass[codec.order().classOf(configuration, place)] = 1;
        }
        Arrays.stream(focus)
                .forEach(place -> weightOfClass[codec.order().classOf(configuration, place)] += FOCUS_WEIGHT);
        byDistance.clear();
        byNovelty.clear();
        novelty.forget();
        forEachPending(marking -> {
            Interruption.poll();
            addGuided(marking, markings.key(marking), null);
        });
    }

    /** A turn goes through all markings, so it waits until some part of that work has been done since the last. */
    private boolean isTimeToTurn() {
        long elapsed = turns - aimedSince;
        return thresholds.isReached()
                ? elapsed > markings.size() / 256
                : elapsed > Math.max(LEAST_TURNS_FOR_A_THRESHOLD, markings.size() / 16);
    }

    private void aimAtNextThreshold() {
        aimedSince = turns;
        thresholds.turn();
        byShortfall.clear();
        forEachPending(marking -> addAimed(marking, markings.key(marking)));
    }

    private void addAimed(int marking, int[] key) {
        int shortfall = thresholds.shortfall(key);
        if (shortfall != Thresholds.USELESS) {
            enqueue(byShortfall, shortfall + markings.expansions(marking), marking);
        }
    }

    private void forEachPending(IntConsumer action) {
        for (int marking = markings.next(NONE); marking != NONE; marking = markings.next(marking)) {
            if (markings.isPending(marking)) {
                action.accept(marking);
            }
        }
    }

    /**
     * Expansions count as distance, so that no marking near the goal is expanded for ever. They count by their root,
     * since a path on which clocks drift passes the same markings again and again.
     */
    private void addGuided(int marking, int[] key, int @Nullable [] predecessor) {
        int distance = distanceToGoal(key);
        int rank = distance + (int) Math.sqrt(markings.expansions(marking));
        enqueue(byDistance, rank, marking);
        switch (novelty.rate(key, predecessor, distance)) {
            case NEW_FACT -> enqueue(byNovelty, rank, marking);
            case NEW_PAIR -> enqueue(byNovelty, rank + NEW_PAIR_PENALTY, marking);
            case NOTHING_NEW -> {}
        }
    }

    /** Returns by how many tokens a marking differs from the guide. */
    private int distanceToGoal(int[] key) {
        int configuration = codec.configurationOf(key, 0);
        if (configuration != codec.configurationOf(goalKey, 0)) {
            return distanceOverSwitches(configuration, key);
        }
        Fields fields = codec.fields(configuration);
        long distance = 0;
        for (MarkingField field : fields.all()) {
            distance += field.distance(field.valueIn(key, 0), field.valueIn(goalKey, 0));
        }
        long inFocus = 0;
        for (int place : focus) {
            inFocus += Math.abs(fields.tokens(key, 0, place) - fields.tokens(goalKey, 0, place));
        }
        return (int) (Math.min(distance, Integer.MAX_VALUE / 2) + FOCUS_WEIGHT * Math.min(inFocus, Short.MAX_VALUE));
    }

    /**
     * Compares the places that switches keep. A buffer may fill only at full speed, and then be kept by the switch into a
     * slower mode. A configuration that keeps nothing for the guide is far away.
     */
    private int distanceOverSwitches(int configuration, int[] key) {
        long distance = 1;
        boolean anyKept = false;
        for (int place : codec.order().places(configuration)) {
            int placeClass = codec.order().classOf(configuration, place);
            if (weightOfClass[placeClass] > 0) {
                long tokens = codec.fields(configuration).tokens(key, 0, place);
                distance += weightOfClass[placeClass] * Math.abs(tokens - goalTokensOfClass[placeClass]);
                anyKept = true;
            }
        }
        return anyKept ? (int) Math.min(distance, Short.MAX_VALUE) : Short.MAX_VALUE;
    }

    /** Returns the places that a violated invariant reads. */
    private int[] focusOf(Goal goal) {
        if (goal.kind() != Goal.Kind.INVARIANT) {
            return new int[0];
        }
        Configuration configuration =
                codec.nets().task().model().configurations().get(goal.configuration());
        Formula read = configuration.invariants().get(goal.index()).formula();
        return read.places().distinct().mapToInt(place -> place).toArray();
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
            if (markings.isPending(marking)) {
                return marking;
            }
        }
        return NONE;
    }
}
