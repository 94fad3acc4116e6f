package org.reachline.semantics.interpreter;

import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;

/** One edge that leaves a state. */
public record Edge(Move move, State target) {
    /** The target of every switch that leads {@link Switch#OUTSIDE}. */
    static final State OUTSIDE = new State(Switch.OUTSIDE, new int[0], new long[0]);

    /** Whether the edge leaves the model, so that its target is no state of it. */
    public boolean leadsOutside() {
        return target.configuration() == Switch.OUTSIDE;
    }
}
