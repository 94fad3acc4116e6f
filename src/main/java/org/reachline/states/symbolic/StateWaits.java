package org.reachline.states.symbolic;

import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.WaitRange;

/**
 * The waits that a shape allows one state.
 *
 * @param horizon the wait after which a transition is due
 * @param lastWait the last at which a step may fire
 * @param stuck whether time passes, and no wait leads to a step
 */
public record StateWaits(long horizon, long lastWait, boolean stuck) {
    /** The clocks are by places. Only those of the shape are read. */
    public static StateWaits of(TimingShape shape, IndexedNet net, long[] clocks) {
        long untilStopped = 0;
        for (int place : shape.clocks) {
            untilStopped = Math.max(untilStopped, net.stop(place) - clocks[place]);
        }
        long horizon = shape.instant ? 0 : WaitRange.FOREVER;
        boolean stuck = !shape.instant;
        for (int starter : shape.starters) {
            long opening = WaitRange.opening(net.timedTakes(starter), clocks);
            long closing = WaitRange.closing(net.timedTakes(starter), clocks);
            if (opening <= closing) {
                horizon = Math.min(horizon, WaitRange.due(net, starter, opening, closing));
                stuck = false;
            }
        }
        return new StateWaits(horizon, horizon == WaitRange.FOREVER ? untilStopped : horizon, stuck);
    }

    /** Whether time passes, and nothing ever falls due. */
    public boolean atRest() {
        return horizon == WaitRange.FOREVER;
    }
}
