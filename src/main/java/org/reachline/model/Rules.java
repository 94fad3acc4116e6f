package org.reachline.model;

/** The firing and timing rules of a model. */
public record Rules(Firing firing, Timing timing) {
    public static final Rules DEFAULT = new Rules(Firing.SINGLE, Timing.WINDOWS);

    /** How many spontaneous transitions a step may start with. */
    public enum Firing {
        SINGLE,
        CONCURRENT
    }

    /** Whether a transition with an open window may wait. */
    public enum Timing {
        WINDOWS,
        EARLIEST
    }
}
