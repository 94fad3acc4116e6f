package org.reachline.compose.layout;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.ordering.DisjointSets;
import org.reachline.states.encoding.structure.PlaceConcurrency;
import org.reachline.states.encoding.structure.PlaceEffect;

/**
 * Recovers the sequential processes of a net, which nested-unit Petri nets call units: sets of places that hold at most one
 * token between them. A unit grows along the ways that its token takes, the surest way first.
 */
final class PlaceUnits {
    private static final int MAX_WAYS_OF_A_TRANSITION = 400;
    private static final int LIKENESS_POWER = 8;

    private final PlaceConcurrency concurrency;
    private final DisjointSets units;
    private final BitSet[] members;
    private final BitSet[] concurrent;

    /** Two places between which a token may move. */
    private record Way(int one, int other) {}

    private PlaceUnits(int places, PlaceConcurrency concurrency) {
        this.concurrency = concurrency;
        units = new DisjointSets(places);
        members = new BitSet[places];
        concurrent = new BitSet[places];
        for (int place = 0; place < places; place++) {
            members[place] = new BitSet();
            members[place].set(place);
            concurrent[place] = (BitSet) concurrency.with(place).clone();
        }
    }

    /** Returns a partition of the places. Those that are never marked form one unit. */
    static List<List<Integer>> of(int places, List<PlaceTransition> fireable, PlaceConcurrency concurrency) {
        PlaceUnits found = new PlaceUnits(places, concurrency);
        found.ways(fireable).forEach(way -> found.join(way.one(), way.other()));
        int[] unmarked = IntStream.range(0, places)
                .filter(place -> !concurrency.isMarkable(place))
                .toArray();
        for (int place : unmarked) {
            found.join(unmarked[0], place);
        }
        return IntStream.range(0, places)
                .filter(place -> found.units.leastWith(place) == place)
                .mapToObj(place -> found.members[place].stream().boxed().toList())
                .toList();
    }

    /** A way is sure if most transitions at both of its places move a token along it, and move few other tokens. */
    private List<Way> ways(List<PlaceTransition> fireable) {
        Map<Way, Double> evidence = new LinkedHashMap<>();
        int[] degrees = new int[members.length];
        for (PlaceTransition transition : fireable) {
            int[] from = safePlaces(transition, -1);
            int[] to = safePlaces(transition, 1);
            IntStream.concat(IntStream.of(from), IntStream.of(to)).forEach(place -> degrees[place]++);
            if (from.length * to.length <= MAX_WAYS_OF_A_TRANSITION) {
                for (int source : from) {
                    for (int target : to) {
                        evidence.merge(
                                new Way(Math.min(source, target), Math.max(source, target)),
                                1.0 / Math.max(from.length, to.length),
                                Double::sum);
                    }
                }
            }
        }
        evidence.replaceAll((way, sum) -> sum
                / Math.sqrt((double) degrees[way.one()] * degrees[way.other()])
                * Math.pow(likeness(way), LIKENESS_POWER));
        return evidence.entrySet().stream()
                .sorted(Map.Entry.<Way, Double>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The places of one process are concurrent with much the same others. Returns the share that both have. */
    private double likeness(Way way) {
        BitSet both = (BitSet) concurrent[way.one()].clone();
        both.and(concurrent[way.other()]);
        int common = both.cardinality();
        return (common + 1.0)
                / (concurrent[way.one()].cardinality() + concurrent[way.other()].cardinality() - common + 1);
    }

    private int[] safePlaces(PlaceTransition transition, int change) {
        return transition.effects().stream()
                .filter(effect -> effect.change() == change && concurrency.isSafe(effect.place()))
                .mapToInt(PlaceEffect::place)
                .toArray();
    }

    private void join(int one, int other) {
        int kept = Math.min(units.leastWith(one), units.leastWith(other));
        int added = Math.max(units.leastWith(one), units.leastWith(other));
        if (kept != added && !concurrent[kept].intersects(members[added])) {
            units.join(kept, added);
            members[kept].or(members[added]);
            concurrent[kept].or(concurrent[added]);
        }
    }
}
