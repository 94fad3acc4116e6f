package org.reachline.semantics.interpreter;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.Rules;
import org.reachline.model.State;

/** A state after a wait: decides which sets of transitions are feasible, and which are steps. */
record Moment(InterpretedNet net, State state, long delay) {
    boolean feasibleAlone(int transition) {
        return Window.of(net, transition, state).contains(delay);
    }

    /** Whether a feasible set stays feasible with one more transition. */
    boolean admits(TransitionSet set, int transition) {
        return feasibleAlone(transition) && tokensSuffice(set, transition);
    }

    boolean tokensSuffice(TransitionSet set, int transition) {
        return set.leavesTokensFor(transition, state.marking());
    }

    /** Whether no forced transition can join a feasible set. */
    boolean isMaximal(TransitionSet set) {
        return set.triggered(forced -> admits(set, forced)).isEmpty();
    }

    /** Decides whether some transitions are a step without listing the steps, which may be very many. */
    boolean isStep(List<Integer> transitions, Rules.Firing firing) {
        TransitionSet set = new TransitionSet(net, new BitSet());
        BitSet start = new BitSet();
        for (int member : transitions) {
            if (!net.hasTransition(member) || set.contains(member) || !admits(set, member)) {
                return false;
            }
            set.add(member);
            start.set(member, net.transition(member).spontaneous());
        }
        return (firing == Rules.Firing.SINGLE ? start.cardinality() == 1 : !start.isEmpty())
                && (start.equals(set.members())
                        || new TransitionSet(net, start)
                                .closure(set::contains)
                                .members()
                                .equals(set.members()))
                && isMaximal(set);
    }
}
