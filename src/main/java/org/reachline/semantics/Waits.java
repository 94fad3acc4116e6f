package org.reachline.semantics;

/** The waits, in time units, after which something can happen. */
public final class Waits {
    /** The horizon of a state in which nothing ever falls due. */
    public static final long FOREVER = Long.MAX_VALUE;

    private Waits() {}

    /** Returns a running clock's value after a finite wait. */
    public static long advance(long clock, long wait, long stop) {
        return Math.min(clock + wait, stop);
    }
}
