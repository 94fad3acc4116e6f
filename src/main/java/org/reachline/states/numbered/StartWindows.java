package org.reachline.states.numbered;

import static org.reachline.semantics.step.WaitRange.FOREVER;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;

/** Finds after which waits each spontaneous transition starts steps, for all states of a block at once. One thread uses it. */
final class StartWindows {
    // By the index among the enabled transitions, and by state: the least and the greatest wait that its arcs allow.
    final long[][] openings;
    final long[][] closings;

    // By state: the wait after which a step is due, and the last that makes an edge.
    final long[] horizons;
    final long[] lastWaits;

    private final IndexedNet net;
    private final NumberedStates states;

    StartWindows(IndexedNet net, NumberedStates states) {
        this.net = net;
        this.states = states;
        openings = new long[net.spontaneous().length][states.capacity];
        closings = new long[openings.length][states.capacity];
        horizons = new long[states.capacity];
        lastWaits = new long[states.capacity];
    }

    /** Takes all the spontaneous transitions that the marking enables. No time passes if an {@code urgent} switch is open. */
    void find(IntList enabled, boolean urgent) {
        Arrays.fill(horizons, 0, states.size, urgent ? 0 : FOREVER);
        for (int index = 0; index < enabled.size(); index++) {
            consider(enabled.getInt(index), openings[index], closings[index]);
        }
        for (int state = 0; state < states.size; state++) {
            lastWaits[state] = horizons[state] == FOREVER ? timeToStop(state) : horizons[state];
        }
    }

    private void consider(int transition, long[] opening, long[] closing) {
        int size = states.size;
        for (int state = 0; state < size; state++) {
            opening[state] = 0;
            closing[state] = FOREVER;
        }
        for (Take take : net.timedTakes(transition)) {
            long[] clocks = states.clocks(take.place());
            long earliest = take.earliest();
            for (int state = 0; state < size; state++) {
                opening[state] = Math.max(opening[state], earliest - clocks[state]);
            }
            if (take.hasDeadline()) {
                long latest = take.latest();
                for (int state = 0; state < size; state++) {
                    closing[state] = Math.min(closing[state], latest - clocks[state]);
                }
            }
        }
        if (!net.anytime(transition)) {
            long[] due = net.lingers(transition) ? closing : opening;
            for (int state = 0; state < size; state++) {
                horizons[state] = Math.min(horizons[state], opening[state] <= closing[state] ? due[state] : FOREVER);
            }
        }
    }

    /** Returns the wait after which all clocks have stopped. */
    private long timeToStop(int state) {
        long longest = 0;
        for (int index = 0; index < states.clockedPlaces.size(); index++) {
            int place = states.clockedPlaces.getInt(index);
            longest = Math.max(longest, net.stop(place) - states.clocks(place)[state]);
        }
        return longest;
    }
}
