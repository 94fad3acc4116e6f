package org.reachline.states.graph;

import org.reachline.model.State;

/** {@link #source()}, or a successor of it, does not fit the encoding. */
public final class OutgrownException extends RuntimeException {
    private final State source;

    public OutgrownException(State source) {
        super("a successor outgrew the encoding", null, false, false);
        this.source = source;
    }

    public State source() {
        return source;
    }
}
