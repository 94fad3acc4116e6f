package org.reachline.semantics.warning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;

/** Finds the groups of places that arcs join, and that always hold exactly one token between them. Counters, which some transition only fills or only empties, are left aside. */
final class StateMachines {
    private StateMachines() {}

    static List<List<Integer>> in(Configuration net) {
        DisjointSets joined = new DisjointSets(net.places().size());
        List<Integer> unbalanced = new ArrayList<>();
        BitSet counters = new BitSet();
        net.transitions().stream()
                .filter(transition ->
                        transition.takes().isEmpty() || transition.puts().isEmpty())
                .flatMapToInt(Transition::touchedPlaces)
                .forEach(counters::set);
        counters.stream().forEach(unbalanced::add);
        for (Transition transition : net.transitions()) {
            List<Integer> places = transition
                    .touchedPlaces()
                    .filter(place -> !counters.get(place))
                    .boxed()
                    .toList();
            places.forEach(place -> joined.join(places.getFirst(), place));
            long taken = transition.takes().stream()
                    .mapToLong(take -> counters.get(take.place()) ? 0 : take.weight())
                    .sum();
            if (taken
                    != transition.puts().stream()
                            .mapToLong(put -> counters.get(put.place()) ? 0 : put.weight())
                            .sum()) {
                unbalanced.add(places.getFirst());
            }
        }
        Map<Integer, List<Integer>> groups = IntStream.range(0, net.places().size())
                .boxed()
                .collect(Collectors.groupingBy(joined::leastWith, LinkedHashMap::new, Collectors.toList()));
        unbalanced.forEach(place -> groups.remove(joined.leastWith(place)));
        return groups.values().stream()
                .filter(places -> places.stream()
                                .mapToLong(place -> net.places().get(place).tokens())
                                .sum()
                        == 1)
                .toList();
    }
}
