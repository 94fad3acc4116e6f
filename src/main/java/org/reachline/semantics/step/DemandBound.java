package org.reachline.semantics.step;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.reachline.model.Transition.Take;

/**
 * Bounds from above what some transitions can take from a place in one step, where they exclude each other by other
 * places. It is valid for one branch of a {@link CrowdingSearch}. One thread uses it at a time.
 *
 * <p>Each taker is put into one group, by another place that it needs. No more of a group can fire than that place has
 * tokens for. A taker may also count as a part of each of the drivers without any of which
 * it cannot fire. Any grouping gives a true bound, so the choice of groups matters only for speed.
 */
final class DemandBound {
    private final Take[][] takes;
    private final CrowdingSearch.Tokens tokens;
    private final BitSet possible;
    private final long[] taken;
    private final long[] demand;
    private final IntFunction<int[]> drivers;
    private final Map<Integer, Long> bounds = new HashMap<>();
    private final Map<Integer, Long> supplies = new HashMap<>();

    /** Takers that all need one other place: what they take in all, the most that one takes, and the least that one needs. */
    private record Group(long total, long mostTaken, long leastNeeded) {
        Group with(Group other) {
            return new Group(
                    total + other.total,
                    Math.max(mostTaken, other.mostTaken),
                    Math.min(leastNeeded, other.leastNeeded));
        }
    }

    /** Each possible transition has its tokens beside those that are {@code taken}. Together they take {@code demand}. One that has {@code drivers} needs one of them. */
    DemandBound(
            Take[][] takes,
            CrowdingSearch.Tokens tokens,
            BitSet possible,
            long[] taken,
            long[] demand,
            IntFunction<int[]> drivers) {
        this.drivers = drivers;
        this.takes = takes;
        this.tokens = tokens;
        this.possible = possible;
        this.taken = taken;
        this.demand = demand;
    }

    /** Groups by the place with the least demand, such as a part, and by the most overdrawn, such as a shared tool. */
    long of(int place) {
        return bounds.computeIfAbsent(
                place,
                _ -> IntStream.of(0, 1, Integer.MAX_VALUE)
                        .mapToObj(mostDrivers -> weightsOn(place, mostDrivers))
                        .distinct()
                        .mapToLong(weights -> of(place, weights))
                        .min()
                        .orElseThrow());
    }

    /** Returns what each transition takes from a place, with those of its followers that have up to so many drivers. */
    private Map<Integer, Long> weightsOn(int place, int mostDrivers) {
        Map<Integer, Long> weights = new HashMap<>();
        for (int taker = possible.nextSetBit(0); taker >= 0; taker = possible.nextSetBit(taker + 1)) {
            long weight = weightOf(taker, place);
            if (weight > 0) {
                limitersOf(taker, place, mostDrivers).forEach(limiter -> weights.merge(limiter, weight, Long::sum));
            }
        }
        return weights;
    }

    private long of(int place, Map<Integer, Long> weights) {
        return Math.min(
                grouped(place, weights, Comparator.comparingLong(need -> demand[need.place()])),
                grouped(
                        place,
                        weights,
                        Comparator.comparingDouble(need -> (double) supplyOf(need.place()) / demand[need.place()])));
    }

    /** Returns the nearest causes of a taker that have rivals, if it cannot fire without one of them, and else the taker. */
    private List<Integer> limitersOf(int taker, int place, int mostDrivers) {
        List<Integer> limiters = new ArrayList<>();
        Set<Integer> seen = new HashSet<>();
        for (Queue<Integer> followers = new ArrayDeque<>(List.of(taker)); !followers.isEmpty(); ) {
            int[] causes = drivers.apply(followers.remove());
            if (causes.length == 0 || causes.length > mostDrivers) {
                return List.of(taker);
            }
            for (int cause : causes) {
                if (seen.add(cause)) {
                    (overdrawnNeeds(cause, place).isEmpty() ? followers : limiters).add(cause);
                }
            }
        }
        return limiters;
    }

    private long grouped(int place, Map<Integer, Long> weights, Comparator<Take> preference) {
        Map<Integer, Group> groups = new HashMap<>();
        long bound = 0;
        for (Map.Entry<Integer, Long> taker : weights.entrySet()) {
            long weight = taker.getValue();
            List<Take> needs = overdrawnNeeds(taker.getKey(), place);
            if (needs.isEmpty()) {
                bound += weight;
            } else {
                Take need = needs.stream().min(preference).orElseThrow();
                groups.merge(need.place(), new Group(weight, weight, need.weight()), Group::with);
            }
        }
        for (Map.Entry<Integer, Group> entry : groups.entrySet()) {
            Group group = entry.getValue();
            bound += Math.min(group.total(), supplyOf(entry.getKey()) / group.leastNeeded() * group.mostTaken());
        }
        return bound;
    }

    private long weightOf(int transition, int place) {
        long weight = 0;
        for (Take take : takes[transition]) {
            weight += take.place() == place ? take.weight() : 0;
        }
        return weight;
    }

    private List<Take> overdrawnNeeds(int transition, int ignoredPlace) {
        List<Take> needs = new ArrayList<>();
        for (Take take : takes[transition]) {
            int place = take.place();
            if (place != ignoredPlace && take.weight() > 0 && !tokens.holds(place, taken[place] + demand[place])) {
                needs.add(take);
            }
        }
        return needs;
    }

    /** Returns the tokens that are not yet taken from an overdrawn place. The marking can only be compared, so it bisects. */
    private long supplyOf(int place) {
        return supplies.computeIfAbsent(place, _ -> {
            long held = 0;
            long lacking = demand[place];
            while (lacking - held > 1) {
                long middle = (held + lacking) / 2;
                if (tokens.holds(place, taken[place] + middle)) {
                    held = middle;
                } else {
                    lacking = middle;
                }
            }
            return held;
        });
    }
}
