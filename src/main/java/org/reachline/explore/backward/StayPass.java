package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.function.IntUnaryOperator;
import org.reachline.states.clocks.ClockSets;

/** Finds how long each state can stay within a set, as {@link BackwardSets timed} sets. A longer time for a state is news. */
final class StayPass extends BackwardPass {
    private final IntUnaryOperator within;
    private final int[] stays = newColumn();

    /** Every stay is finite. */
    StayPass(Ground ground, IntUnaryOperator within) {
        super(ground);
        this.within = within;
    }

    @Override
    void begin(int marking) {
        int outside = backward.difference(markings.visited.cells[marking], within.applyAsInt(marking));
        offer(marking, outside == EMPTY ? EMPTY : preimages.withNoTime(outside));
    }

    @Override
    int accept(int marking, int states) {
        long added = diagrams.addNew(stays[marking], states);
        stays[marking] = ClockSets.unionOf(added);
        return diagrams.intern(backward.intersection(states, preimages.lasting(ClockSets.newOf(added), 0)));
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        offer(source, sources(source, within.applyAsInt(source), effect, news));
    }

    @Override
    int result(int marking) {
        return stays[marking];
    }
}
