package org.reachline.model.language.text;

import static com.google.common.collect.Lists.transform;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;
import org.reachline.model.Place;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Reference;
import org.reachline.platform.memory.JobBudget;

/** Turns the tree of one checked configuration into a flat net. Use once. */
final class Flattener {
    private final InstanceScope root;
    private final Signals signals;
    private final List<Place> places = new ArrayList<>();
    private final List<Transition> transitions = new ArrayList<>();
    private final List<Invariant> invariants = new ArrayList<>();

    Flattener(InstanceScope root, Signals signals) {
        this.root = root;
        this.signals = signals;
    }

    Configuration flatten() {
        root.forEach(this::add);
        rejectDriverCycles();
        return new Configuration(
                root.name.text(), places, transitions, invariants, instances(root), root.name.location());
    }

    private void add(InstanceScope scope) {
        JobBudget.spend(1);
        for (Member.Place place : scope.block.places.values()) {
            places.add(new Place(scope.prefix + place.name().text(), scope.value(place.tokens())));
        }
        for (Member.Transition transition : scope.block.transitions.values()) {
            transitions.add(transition(scope, transition));
        }
        for (Member.Invariant invariant : scope.block.invariants.values()) {
            Formula formula = new Formulas(scope, signals::output).flatten(invariant.formula());
            invariants.add(
                    new Invariant(scope.prefix + invariant.name().text(), formula, scope.locate(invariant.name())));
        }
    }

    private Transition transition(InstanceScope scope, Member.Transition declared) {
        return new Transition(
                scope.prefix + declared.name().text(),
                transform(declared.takes(), arc -> take(scope, arc)),
                transform(
                        declared.puts(),
                        arc -> new Transition.Put(scope.place(arc.place()), scope.value(arc.weight()))),
                signals.condition(scope, declared.guard()).conjuncts(),
                transform(declared.triggers(), name -> signals.drivers(scope, new Reference(List.of(name)))),
                declared.needsAllTriggers(),
                declared.anytime(),
                scope.locate(declared.name()));
    }

    private static Transition.Take take(InstanceScope scope, Member.Arc arc) {
        long latest = arc.latest() == null ? Transition.Take.INFINITY : scope.value(arc.latest());
        return new Transition.Take(
                scope.place(arc.place()), scope.value(arc.weight()), scope.value(arc.earliest()), latest);
    }

    private void rejectDriverCycles() {
        // A cycle consists of forced transitions that forced ones drive, and most nets have few of those.
        Map<Integer, List<Integer>> forcedDrivers = new LinkedHashMap<>();
        for (int index = 0; index < transitions.size(); index++) {
            for (List<Integer> drivers : transitions.get(index).triggers()) {
                for (int driver : drivers) {
                    if (!transitions.get(driver).spontaneous()) {
                        forcedDrivers
                                .computeIfAbsent(index, _ -> new ArrayList<>())
                                .add(driver);
                    }
                }
            }
        }
        DependencyOrder.of(
                forcedDrivers.keySet(),
                index -> forcedDrivers.getOrDefault(index, List.of()),
                cycle -> new ModelException(
                        transitions.get(cycle.getFirst()).location(),
                        "in configuration " + root.name + ", events drive each other in a cycle: "
                                + DependencyOrder.describe(
                                        cycle.reversed(),
                                        index -> transitions.get(index).name())));
    }

    private static List<Instance> instances(InstanceScope parent) {
        return transform(
                parent.children,
                scope -> new Instance(
                        scope.path(),
                        scope.block.name.text(),
                        range(scope.firstPlace, scope.block.places.size()),
                        range(scope.firstTransition, scope.block.transitions.size()),
                        instances(scope),
                        scope.name.location()));
    }

    private static List<Integer> range(int first, int count) {
        List<Integer> indexes = new ArrayList<>(count);
        for (int index = first; index < first + count; index++) {
            indexes.add(index);
        }
        return indexes;
    }
}
