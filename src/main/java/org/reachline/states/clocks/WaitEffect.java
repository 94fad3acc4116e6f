package org.reachline.states.clocks;

/** What a wait does to the times of a {@link BackwardSets timed} set. It makes no difference to any other set. */
public enum WaitEffect {
    ADDS,

    /** A member whose time would fall below 0 is left out. */
    SUBTRACTS
}
