package org.reachline.semantics.interpreter;

import org.reachline.model.Move;

/** A step or switch that can be taken after each wait from that of {@code earliest} to {@code latest}. */
public record Choice(Move earliest, long latest) {
    public boolean allows(long wait) {
        return earliest.delay() <= wait && wait <= latest;
    }
}
