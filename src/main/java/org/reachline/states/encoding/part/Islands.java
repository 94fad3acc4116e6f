package org.reachline.states.encoding.part;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Instance;
import org.reachline.model.Transition;
import org.reachline.semantics.step.IndexedNet;

/** Splits a basic instance where no arc joins it. */
final class Islands {
    private Islands() {}

    /** Returns instances that share out its places and transitions. */
    static List<Instance> of(IndexedNet net, Instance instance) {
        Map<Integer, Island> islandOfPlace = new HashMap<>();
        List<Island> islands = new ArrayList<>();
        for (int place : instance.places()) {
            islands.add(new Island());
            islands.getLast().places.add(place);
            islandOfPlace.put(place, islands.getLast());
        }
        for (int index : instance.transitions()) {
            Transition transition = net.transition(index);
            Island joined = new Island();
            joined.transitions.add(index);
            transition
                    .touchedPlaces()
                    .forEach(place -> joined.absorb(requireNonNull(islandOfPlace.get(place)), islandOfPlace));
            islands.add(joined);
        }
        return islands.stream()
                .filter(island -> !island.places.isEmpty() || !island.transitions.isEmpty())
                .map(island -> new Instance(
                        instance.path(),
                        instance.module(),
                        island.places,
                        island.transitions,
                        List.of(),
                        instance.location()))
                .toList();
    }

    private static final class Island {
        private final List<Integer> places = new ArrayList<>();
        private final List<Integer> transitions = new ArrayList<>();

        void absorb(Island other, Map<Integer, Island> islandOfPlace) {
            if (other != this) {
                other.places.forEach(place -> islandOfPlace.put(place, this));
                places.addAll(other.places);
                transitions.addAll(other.transitions);
                other.places.clear();
                other.transitions.clear();
            }
        }
    }
}
