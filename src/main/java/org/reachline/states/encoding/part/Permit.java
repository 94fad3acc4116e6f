package org.reachline.states.encoding.part;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.model.State;
import org.reachline.model.Transition;

/** What one transition asks of one part, by its arcs and tests there. Immutable. */
final class Permit {
    private final List<Transition.Take> takes = new ArrayList<>();
    private final List<Transition.Test> tests = new ArrayList<>();

    private Permit() {}

    /** Returns the permits that a transition needs to be feasible alone, by the index of their part. */
    static SortedMap<Integer, Permit> of(Transition transition, PartLayout layout) {
        SortedMap<Integer, Permit> permits = new TreeMap<>();
        for (Transition.Take take : transition.takes()) {
            permits.computeIfAbsent(layout.partOf(take.place()), _ -> new Permit())
                    .takes
                    .add(new Transition.Take(
                            layout.local(take.place()), take.weight(), take.earliest(), take.latest()));
        }
        for (Transition.Test test : transition.tests()) {
            if (test.place() != Transition.Test.NO_PLACE) {
                permits.computeIfAbsent(layout.partOf(test.place()), _ -> new Permit())
                        .tests
                        .add(new Transition.Test(layout.local(test.place()), test.threshold(), test.atLeast()));
            }
        }
        return permits;
    }

    boolean isGranted(State local) {
        for (Transition.Take take : takes) {
            if (!take.isOpen(local)) {
                return false;
            }
        }
        for (Transition.Test test : tests) {
            if (!test.holds(local.marking())) {
                return false;
            }
        }
        return true;
    }
}
