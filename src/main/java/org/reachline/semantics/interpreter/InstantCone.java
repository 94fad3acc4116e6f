package org.reachline.semantics.interpreter;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.State;
import org.reachline.model.Transition;

/**
 * The part of a net that decides what some transition does from a state on, as long as no time passes. All else may fire
 * in any order without touching it, so a loop in the cone can be judged without going through those orders.
 *
 * @param transitions they contain every transition that may fire and that drives one of them, or touches a place that
 *     one of them touches or tests
 * @param knownPlaces those that no other transition may touch
 */
record InstantCone(BitSet transitions, BitSet knownPlaces) {
    /** Returns the cone of each of some transitions, the smallest first and without repeats. */
    static List<InstantCone> of(Configuration net, State state, IntStream seeds, SearchBudget budget) {
        BitSet mayFire = mayFire(net, state, budget);
        return seeds.mapToObj(seed -> around(seed, net, mayFire, budget))
                .distinct()
                .sorted(Comparator.comparingInt(cone -> cone.transitions().cardinality()))
                .toList();
    }

    /** Returns a model of one configuration, in which the other transitions never fire. Indexes stay as they are. */
    Model alone(Configuration net, Rules rules) {
        Transition idle =
                new Transition("", List.of(), List.of(), List.of(), List.of(List.of()), false, false, Location.NONE);
        List<Transition> kept = IntStream.range(0, net.transitions().size())
                .mapToObj(index -> transitions.get(index) ? net.transitions().get(index) : idle)
                .toList();
        return new Model(
                List.of(new Configuration(net.name(), net.places(), kept, List.of(), net.instances(), net.location())),
                List.of(),
                rules,
                0);
    }

    private static BitSet mayFire(Configuration net, State state, SearchBudget budget) {
        BitSet mayFire = new BitSet();
        BitSet touched = new BitSet();
        for (int before = -1; before < mayFire.cardinality(); ) {
            before = mayFire.cardinality();
            budget.spendOnEdge(net);
            for (int index = 0; index < net.transitions().size(); index++) {
                Transition transition = net.transitions().get(index);
                if (!mayFire.get(index)
                        && mayEnable(transition, state, touched)
                        && transition.isTriggeredBy(mayFire::get)) {
                    mayFire.set(index);
                    transition.touchedPlaces().forEach(touched::set);
                }
            }
        }
        return mayFire;
    }

    /** The clock of a place that was touched stays at 0. */
    private static boolean mayEnable(Transition transition, State state, BitSet touched) {
        return transition.takes().stream()
                        .allMatch(take -> take.isOpen(state) || (touched.get(take.place()) && take.earliest() == 0))
                && transition.passesIf(test -> test.mayHold(state.marking(), touched));
    }

    private static InstantCone around(int seed, Configuration net, BitSet mayFire, SearchBudget budget) {
        List<Transition> all = net.transitions();
        BitSet members = new BitSet();
        BitSet places = new BitSet();
        members.set(seed);
        for (int before = -1; before < members.cardinality(); ) {
            before = members.cardinality();
            budget.spendOnEdge(net);
            for (int index : members.stream().toArray()) {
                Transition member = all.get(index);
                member.touchedPlaces().forEach(places::set);
                member.testedPlaces().forEach(places::set);
                member.triggers().stream()
                        .flatMap(List::stream)
                        .filter(mayFire::get)
                        .forEach(members::set);
            }
            mayFire.stream()
                    .filter(index -> all.get(index).touchedPlaces().anyMatch(places::get))
                    .forEach(members::set);
        }
        BitSet known = new BitSet();
        known.set(0, net.places().size());
        mayFire.stream()
                .filter(index -> !members.get(index))
                .flatMap(index -> all.get(index).touchedPlaces())
                .forEach(known::clear);
        return new InstantCone(members, known);
    }
}
