package org.reachline.states.symbolic;

import java.util.Arrays;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;

/** All that the passing of time depends on in a marking. Millions of markings share a few. Immutable. */
public final class TimingShape {
    public final int id;
    public final int configuration;

    /** Whether no time passes, because a transition without a window is enabled or an urgent switch is open. */
    public final boolean instant;

    /** The places of the running clocks that open switches keep. Those lead elsewhere at each moment until these have stopped. */
    final int[] keptClocks;

    /** The marked timed places, in the order of their clocks. */
    public final int[] clocks;

    /** The enabled spontaneous transitions. Under single firing, an instant shape lists none. */
    public final int[] starters;

    /** See {@link org.reachline.states.symbolic.marking.MarkingCodec#clockHash}. */
    final int clockHash;

    /** Is false if in each of its states a transition falls due, or no time passes. */
    final boolean mayRest;

    final boolean hasAnytime;

    /** The most units of time for which a starter may be feasible while several clocks run. */
    final long widestWindow;

    /** The marked places that are timed in this or another configuration, ascending. */
    private final int[] marked;

    TimingShape(
            int id,
            IndexedNet net,
            int configuration,
            int flags,
            int[] marked,
            int[] clocks,
            int[] keptClocks,
            int[] starters,
            int clockHash) {
        this.id = id;
        this.marked = marked;
        this.clocks = clocks;
        this.starters = starters;
        this.clockHash = clockHash;
        this.configuration = configuration;
        instant = (flags & TimingShapes.INSTANT) != 0;
        this.keptClocks = keptClocks;
        boolean allMayPass = !instant;
        boolean anyAnytime = false;
        for (int starter : starters) {
            boolean closes = net.anytime(starter);
            for (Take take : net.timedTakes(starter)) {
                closes |= take.hasDeadline();
            }
            allMayPass &= closes;
            anyAnytime |= net.anytime(starter);
        }
        mayRest = allMayPass;
        hasAnytime = anyAnytime;
        widestWindow = instant || clocks.length < 2 ? 0 : findWidestWindow(net);
    }

    private long findWidestWindow(IndexedNet net) {
        long longestStop = 0;
        for (int place : clocks) {
            longestStop = Math.max(longestStop, net.stop(place));
        }
        long widest = 0;
        for (int starter : starters) {
            long width = net.anytime(starter) || net.lingers(starter) ? longestStop : 0;
            for (Take take : net.timedTakes(starter)) {
                width = take.hasDeadline() ? Math.min(width, take.latest() - take.earliest()) : width;
            }
            widest = Math.max(widest, width);
        }
        return widest;
    }

    /** The place is timed here, or is kept as a timed one. */
    boolean isMarked(int place) {
        return Arrays.binarySearch(marked, place) >= 0;
    }
}
