package org.reachline.semantics.space;

import java.util.List;
import org.reachline.model.State;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/**
 * A transition in its component's own indexes.
 *
 * @param tests the parts of its guard that read only the component's own places
 * @param conditions the other parts
 * @param triggers must all be present: names joined by {@code or} form one trigger. Empty when spontaneous.
 */
record LocalTransition(
        List<Transition.Take> takes,
        List<Transition.Put> puts,
        List<TokenCondition> tests,
        List<Literal> conditions,
        List<Trigger> triggers,
        boolean anytime) {
    /** Present when one of the component's own drivers fires, or the event input holds. */
    record Trigger(List<Integer> drivers, int input) {
        static final int NO_INPUT = -1;
    }

    boolean spontaneous() {
        return triggers.isEmpty();
    }

    /** Returns the component's own drivers of each trigger. */
    List<List<Integer>> drivers() {
        return triggers.stream().map(Trigger::drivers).toList();
    }

    /** Whether the transition is feasible alone, given that its conditions hold. */
    boolean enabled(State state) {
        for (Transition.Take take : takes) {
            if (!take.isOpen(state)) {
                return false;
            }
        }
        for (TokenCondition test : tests) {
            if (!test.holds(state.marking())) {
                return false;
            }
        }
        for (Literal condition : conditions) {
            if (conditions.contains(condition.negated())) {
                return false;
            }
        }
        return true;
    }
}
