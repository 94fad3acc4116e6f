package org.reachline.semantics.step;

import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;

/** Computes where one switch inside a task leads. Immutable. */
public final class Switcher {
    private final IndexedNet source;
    private final Switch.KeptPlace[] kept;
    private final State declared;

    public Switcher(Model model, Switch declaration, IndexedNet source) {
        this.source = source;
        kept = declaration.kept().toArray(new Switch.KeptPlace[0]);
        declared = State.declared(model, declaration.target());
    }

    /** Returns the longest wait within the horizon that still changes the result: each up to it is an edge. */
    public long lastWait(State state, long horizon) {
        long lastWait = 0;
        for (Switch.KeptPlace place : kept) {
            if (place.keepsClock() && state.marking()[place.source()] > 0) {
                lastWait = Math.max(lastWait, source.stop(place.source()) - state.clocks()[place.source()]);
            }
        }
        return Math.min(lastWait, horizon);
    }

    public State take(State state, long wait) {
        int[] marking = declared.marking().clone();
        long[] clocks = new long[marking.length];
        for (Switch.KeptPlace place : kept) {
            int from = place.source();
            marking[place.target()] = state.marking()[from];
            if (place.keepsClock() && state.marking()[from] > 0) {
                clocks[place.target()] = WaitRange.advance(state.clocks()[from], wait, source.stop(from));
            }
        }
        return new State(declared.configuration(), marking, clocks);
    }
}
