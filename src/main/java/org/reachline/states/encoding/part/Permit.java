package org.reachline.states.encoding.part;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.model.State;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/** What one transition asks of one part, by its arcs and tests there. Immutable. */
final class Permit {
    private final List<Transition.Take> takes = new ArrayList<>();
    private final List<TokenCondition> tests = new ArrayList<>();

    private Permit() {}

    /**
     * Returns the permits that a transition needs to be feasible alone, by the index of their part. It also needs its
     * {@link #spanningChoices}.
     */
    static SortedMap<Integer, Permit> of(Transition transition, PartLayout layout) {
        SortedMap<Integer, Permit> permits = new TreeMap<>();
        for (Transition.Take take : transition.takes()) {
            permits.computeIfAbsent(layout.partOf(take.place()), _ -> new Permit())
                    .takes
                    .add(new Transition.Take(
                            layout.local(take.place()), take.weight(), take.earliest(), take.latest()));
        }
        for (TokenCondition condition : transition.guard()) {
            int[] parts = partsRead(condition, layout);
            if (parts.length == 1) {
                permits.computeIfAbsent(parts[0], _ -> new Permit()).tests.add(condition.renumbered(layout::local));
            }
        }
        return permits;
    }

    /** Returns the choices in a transition's guard that read several parts. */
    static List<TokenCondition.Junction> spanningChoices(Transition transition, PartLayout layout) {
        return transition.choices().stream()
                .filter(choice -> partsRead(choice, layout).length > 1)
                .toList();
    }

    private static int[] partsRead(TokenCondition condition, PartLayout layout) {
        return condition.places().map(layout::partOf).distinct().toArray();
    }

    boolean isGranted(State local) {
        for (Transition.Take take : takes) {
            if (!take.isOpen(local)) {
                return false;
            }
        }
        for (TokenCondition test : tests) {
            if (!test.holds(local.marking())) {
                return false;
            }
        }
        return true;
    }
}
