package org.reachline.semantics.warning;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;

/** Finds the groups of places that arcs join, and that always hold exactly one token between them. */
final class StateMachines {
    private StateMachines() {}

    static List<List<Integer>> in(Configuration net) {
        DisjointSets joined = new DisjointSets(net.places().size());
        List<Integer> unbalanced = new ArrayList<>();
        for (Transition transition : net.transitions()) {
            List<Integer> places = transition.touchedPlaces().boxed().toList();
            places.forEach(place -> joined.join(places.getFirst(), place));
            if (transition.takes().stream().mapToLong(Transition.Take::weight).sum()
                    != transition.puts().stream()
                            .mapToLong(Transition.Put::weight)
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
