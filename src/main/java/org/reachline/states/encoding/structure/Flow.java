package org.reachline.states.encoding.structure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.semantics.step.Nets;

/**
 * The ways in which a configuration's marking can change. Every reachable marking is reached from the declared one by
 * firing these one at a time.
 */
record Flow(int[] declared, List<Arcs> transitions) {
    /** What one transition takes and puts. */
    record Arcs(List<Transition.Take> takes, List<Transition.Put> puts) {}

    /** A switch may bring any number of tokens to a kept place, so such a place gets a free source and a free sink. */
    static Flow of(Nets nets, int configuration) {
        List<Arcs> transitions = new ArrayList<>();
        for (Transition transition : nets.get(configuration).configuration().transitions()) {
            transitions.add(new Arcs(transition.takes(), transition.puts()));
        }
        nets.task().model().switches().stream()
                .filter(declaration -> declaration.target() == configuration)
                .flatMap(declaration -> declaration.kept().stream())
                .map(Switch.KeptPlace::target)
                .distinct()
                .forEach(place -> {
                    transitions.add(new Arcs(List.of(), List.of(new Transition.Put(place, 1))));
                    transitions.add(
                            new Arcs(List.of(new Transition.Take(place, 1, 0, Transition.Take.INFINITY)), List.of()));
                });
        return new Flow(nets.declared(configuration).marking(), transitions);
    }

    int placeCount() {
        return declared.length;
    }

    /**
     * Returns a row for each place: what each transition adds to it, and then 1 at the number of transitions plus the
     * place. A sum of rows that is 0 for all transitions thus spells out the weights of an invariant.
     */
    List<SparseVector> rows() {
        List<SortedMap<Integer, Long>> rows = new ArrayList<>();
        for (int place = 0; place < placeCount(); place++) {
            rows.add(new TreeMap<>(Map.of(transitions.size() + place, 1L)));
        }
        for (int index = 0; index < transitions.size(); index++) {
            for (Transition.Take take : transitions.get(index).takes()) {
                rows.get(take.place()).merge(index, (long) -take.weight(), Long::sum);
            }
            for (Transition.Put put : transitions.get(index).puts()) {
                rows.get(put.place()).merge(index, (long) put.weight(), Long::sum);
            }
        }
        return rows.stream().map(SparseVector::of).toList();
    }
}
