package org.reachline.semantics.step;

import org.reachline.model.Transition.Take;

/** The waits, in time units, after which something can happen. */
public final class WaitRange {
    /** The horizon of a state in which nothing ever falls due. */
    public static final long FOREVER = Long.MAX_VALUE;

    private WaitRange() {}

    /** Returns the least wait after which the clocks, by places, have reached the intervals of some arcs. */
    public static long opening(Take[] takes, long[] clocks) {
        long opening = 0;
        for (Take take : takes) {
            opening = Math.max(opening, take.earliest() - clocks[take.place()]);
        }
        return opening;
    }

    /** Returns the greatest wait after which they have passed none. It is negative if one has already. */
    public static long closing(Take[] takes, long[] clocks) {
        long closing = FOREVER;
        for (Take take : takes) {
            if (take.hasDeadline()) {
                closing = Math.min(closing, take.latest() - clocks[take.place()]);
            }
        }
        return closing;
    }

    /** Returns the wait after which a spontaneous transition is due that is feasible between these two. */
    public static long due(IndexedNet net, int transition, long opening, long closing) {
        return net.anytime(transition) ? FOREVER : net.lingers(transition) ? closing : opening;
    }

    /** Returns a running clock's value after a finite wait. */
    public static long advance(long clock, long wait, long stop) {
        return Math.min(clock + wait, stop);
    }
}
