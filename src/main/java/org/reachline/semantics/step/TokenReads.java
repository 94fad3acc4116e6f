package org.reachline.semantics.step;

/** Hears of all that the step rules read of a marking. */
@FunctionalInterface
public interface TokenReads {
    /** They have asked whether a place holds at least so many tokens. */
    void compared(int place, long tokens);
}
