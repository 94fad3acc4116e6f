package org.reachline.semantics.interpreter;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.reachline.model.Configuration;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;

/**
 * A bound on what may follow a state while nothing that falls due fires. It stands for all states with the same tokens
 * and no earlier clocks, except on the {@code unknown} places, which may hold anything. Nobody changes that set.
 */
record Prospect(State state, BitSet unknown) {
    /**
     * Returns the prospect that also covers any number of anytime steps, or nothing if a transition that falls due
     * might fire within it.
     */
    Optional<Prospect> afterAnytimeSteps(Configuration net, SearchBudget budget) {
        List<Transition> transitions = net.transitions();
        Prospect wider = new Prospect(state, (BitSet) unknown.clone());
        BitSet mayFire = new BitSet();
        int before;
        do {
            before = mayFire.cardinality();
            budget.spendOnEdge(net);
            for (int index = mayFire.nextClearBit(0);
                    index < transitions.size();
                    index = mayFire.nextClearBit(index + 1)) {
                Transition transition = transitions.get(index);
                if (wider.mayEnable(transition) && transition.isTriggeredBy(mayFire::get)) {
                    if (transition.fallsDue()) {
                        return Optional.empty();
                    }
                    mayFire.set(index);
                    transition.touchedPlaces().forEach(wider.unknown::set);
                }
            }
        } while (mayFire.cardinality() > before);
        return Optional.of(wider);
    }

    boolean mayOpen(Switch change) {
        return change.guard().holds(state.marking()) || change.guard().places().anyMatch(unknown::get);
    }

    /** Returns the prospect after a switch inside the model, given where it leads from this state with no wait. */
    Prospect after(Switch change, State target) {
        BitSet carried = new BitSet();
        change.kept().forEach(place -> carried.set(place.target(), unknown.get(place.source())));
        return new Prospect(target, carried);
    }

    private boolean mayEnable(Transition transition) {
        for (Transition.Take take : transition.takes()) {
            int place = take.place();
            if (!unknown.get(place)
                    && (state.marking()[place] < take.weight() || state.clocks()[place] > take.latest())) {
                return false;
            }
        }
        return transition.passesIf(test -> test.mayHold(state.marking(), unknown));
    }
}
