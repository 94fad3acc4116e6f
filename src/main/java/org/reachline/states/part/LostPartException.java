package org.reachline.states.part;

/** A part of a kept graph is gone or damaged, so the graph must be computed again. */
public final class LostPartException extends RuntimeException {
    public LostPartException() {
        super("a part of the kept graph is lost");
    }
}
