package org.reachline.states.encoding.probe;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Transition;
import org.reachline.model.task.Task;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.warning.InstantTransitions;

/**
 * All of a configuration that can affect one place: the transitions with an arc to or from it, what they take from and
 * test, their drivers, and so on. Callers do not change its sets.
 *
 * <p>Where no switch is urgent, the rest of the net can hold the cone back only by keeping time from passing. If it
 * cannot do that, every run of the cone alone is also part of a run of the whole. A walk through the cone comes round
 * to an earlier state long before the timers of the whole line up again.
 */
record Cone(IndexedNet net, BitSet places, BitSet transitions) {
    static Cone of(IndexedNet net, int place) {
        List<List<Integer>> neighbours = transitionsByPlace(net);
        Cone cone = new Cone(net, new BitSet(), new BitSet());
        cone.places.set(place);
        Deque<Integer> pending = new ArrayDeque<>(neighbours.get(place));
        while (!pending.isEmpty()) {
            int index = pending.pop();
            if (!cone.transitions.get(index)) {
                cone.transitions.set(index);
                net.transition(index).triggers().forEach(pending::addAll);
                for (int needed : neededPlaces(net.transition(index))) {
                    if (!cone.places.get(needed)) {
                        cone.places.set(needed);
                        pending.addAll(neighbours.get(needed));
                    }
                }
            }
        }
        return cone;
    }

    /** Whether the cone never waits, or the rest of the net surely lets time pass while it does. */
    boolean runsFreely() {
        List<Integer> waiting = transitions.stream().boxed().toList();
        return places.stream().allMatch(place -> net.stop(place) == 0)
                || !new InstantTransitions(net.configuration(), net.rules(), waiting).mayCycle();
    }

    /** Returns a task of one configuration, with the same indexes and names, in which only the cone moves. */
    Nets alone() {
        Configuration whole = net.configuration();
        Configuration cut = new Configuration(
                whole.name(),
                whole.places(),
                IntStream.range(0, net.transitionCount()).mapToObj(this::cut).toList(),
                List.of(),
                whole.instances(),
                whole.location());
        return new Nets(Task.of(new Model(List.of(cut), List.of(), net.rules(), 0)));
    }

    /** A transition outside the cone waits for an event that has no driver. */
    private Transition cut(int index) {
        Transition whole = net.transition(index);
        if (!transitions.get(index)) {
            return new Transition(
                    whole.name(), List.of(), List.of(), List.of(), List.of(List.of()), false, false, whole.location());
        }
        return new Transition(
                whole.name(),
                whole.takes(),
                whole.puts().stream().filter(put -> places.get(put.place())).toList(),
                whole.guard(),
                whole.triggers(),
                whole.needsAllTriggers(),
                whole.anytime(),
                whole.location());
    }

    private static List<Integer> neededPlaces(Transition transition) {
        return IntStream.concat(transition.takes().stream().mapToInt(Transition.Take::place), transition.testedPlaces())
                .boxed()
                .toList();
    }

    private static List<List<Integer>> transitionsByPlace(IndexedNet net) {
        List<List<Integer>> neighbours = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(net.placeCount())
                .toList();
        for (int index = 0; index < net.transitionCount(); index++) {
            for (Transition.Take take : net.transition(index).takes()) {
                neighbours.get(take.place()).add(index);
            }
            for (Transition.Put put : net.transition(index).puts()) {
                neighbours.get(put.place()).add(index);
            }
        }
        return neighbours;
    }
}
