package org.reachline.states.symbolic.marking;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;

/**
 * Places that arcs connect, and so all or part of a module instance. The configurations that keep them share one component.
 *
 * @param places for each configuration that has them, in the same order
 */
record PlaceComponent(Map<Integer, int[]> places, LocalStates states) {
    private static final long MOST_WORK = 100_000_000;

    /** Returns a task's components. They depend on nothing else. */
    static List<PlaceComponent> findAll(Nets nets, PlaceOrder order) {
        DisjointSets connected = connect(nets, order);
        Map<Integer, Map<Integer, Part>> parts = new TreeMap<>();
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            IndexedNet net = nets.get(configuration);
            Part[] partOfPlace = new Part[net.placeCount()];
            for (int place = 0; place < net.placeCount(); place++) {
                int placeClass = order.classOf(configuration, place);
                partOfPlace[place] = parts.computeIfAbsent(connected.leastWith(placeClass), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(configuration, _ -> new Part(net, new TreeMap<>(), new ArrayList<>()));
                partOfPlace[place].placesByClass().put(placeClass, place);
            }
            for (int index = 0; index < net.transitionCount(); index++) {
                int home = MarkingCodec.homeOf(net.transition(index));
                if (home >= 0 && net.mayPassTests(index)) {
                    partOfPlace[home].transitions().add(net.transition(index));
                }
            }
        }
        Map<List<ComponentTransitions>, LocalStates> known = new HashMap<>();
        List<PlaceComponent> components = new ArrayList<>();
        long workLeft = MOST_WORK;
        for (Map<Integer, Part> byConfiguration : parts.values()) {
            List<ComponentTransitions> local = byConfiguration.values().stream()
                    .map(Part::toNet)
                    .distinct()
                    .toList();
            LocalStates states = known.get(local);
            if (states == null) {
                states = new LocalStates(local, workLeft);
                workLeft -= states.work();
                known.put(local, states);
            }
            Map<Integer, int[]> places = new LinkedHashMap<>();
            byConfiguration.forEach((configuration, part) -> places.put(configuration, part.places()));
            components.add(new PlaceComponent(places, states));
        }
        return components;
    }

    private static DisjointSets connect(Nets nets, PlaceOrder order) {
        DisjointSets connected = new DisjointSets(order.classLimit());
        for (int index = 0; index < nets.size(); index++) {
            int configuration = index;
            for (Transition transition : nets.get(configuration).configuration().transitions()) {
                int home = MarkingCodec.homeOf(transition);
                transition
                        .touchedPlaces()
                        .forEach(place -> connected.join(
                                order.classOf(configuration, home), order.classOf(configuration, place)));
            }
        }
        return connected;
    }

    /** What one configuration has of a component. */
    private record Part(IndexedNet net, Map<Integer, Integer> placesByClass, List<Transition> transitions) {
        int[] places() {
            return placesByClass.values().stream().mapToInt(place -> place).toArray();
        }

        ComponentTransitions toNet() {
            int[] places = places();
            Map<Integer, Integer> indexes = new HashMap<>();
            IntStream.range(0, places.length).forEach(index -> indexes.put(places[index], index));
            List<Integer> declared = IntStream.of(places)
                    .mapToObj(place -> net.configuration().places().get(place).tokens())
                    .toList();
            return new ComponentTransitions(
                    declared,
                    transitions.stream()
                            .map(transition -> ruleOf(transition, indexes))
                            .toList(),
                    net.concurrent());
        }

        private static ComponentTransitions.Rule ruleOf(Transition transition, Map<Integer, Integer> indexes) {
            List<ComponentTransitions.Arc> takes = new ArrayList<>();
            for (Transition.Take take : transition.takes()) {
                takes.add(new ComponentTransitions.Arc(indexes.getOrDefault(take.place(), -1), take.weight()));
            }
            List<ComponentTransitions.Arc> puts = new ArrayList<>();
            for (Transition.Put put : transition.puts()) {
                puts.add(new ComponentTransitions.Arc(indexes.getOrDefault(put.place(), -1), put.weight()));
            }
            List<ComponentTransitions.Test> tests = new ArrayList<>();
            for (Transition.Test test : transition.requiredTests()) {
                Integer own = indexes.get(test.place());
                if (own != null) {
                    tests.add(new ComponentTransitions.Test(own, test.threshold(), test.atLeast()));
                }
            }
            return new ComponentTransitions.Rule(takes, puts, tests, transition.spontaneous());
        }
    }
}
