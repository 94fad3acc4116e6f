package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.function.IntUnaryOperator;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.WaitEffect;

/**
 * Finds how long each state can stay within a set, as {@link org.reachline.states.clocks.BackwardSets timed} sets. A larger time
 * for a state is news. For the shortest stays, the time is what a stay leaves of {@link ReachableSets#LONGEST_STAY}.
 */
final class StayPass extends BackwardPass {
    private final IntUnaryOperator within;
    private final WaitEffect waits;

    /** The time of a stay that has ended. */
    private final long ended;

    private final int[] stays = newColumn();

    /** See {@link ReachableSets#longestStays}. */
    StayPass(Ground ground, IntUnaryOperator within, MoveFilter moves, boolean longest) {
        super(ground, moves);
        this.within = within;
        waits = longest ? WaitEffect.ADDS : WaitEffect.SUBTRACTS;
        ended = longest ? 0 : ReachableSets.LONGEST_STAY;
    }

    @Override
    void begin(int marking) {
        int inside = within.applyAsInt(marking);
        int outside = backward.difference(markings.visited.cells[marking], inside);
        offer(marking, outside == EMPTY ? EMPTY : preimages.withTime(outside, ended));
        MarkingGraph.Lists leaving = markings.leaving();
        for (int at = leaving.first()[marking];
                inside != EMPTY && at < leaving.first()[marking + 1];
                at += MarkingGraph.PAIR) {
            int label = leaving.cells()[at + 1];
            if (!takes(label) && !preimages.isSwitch(effectOf(label))) {
                offer(
                        marking,
                        preimages.timedSources(inside, markings.shapeOf(marking), effectOf(label), ended, waits));
            }
        }
    }

    @Override
    int accept(int marking, int states) {
        long added = diagrams.addNew(stays[marking], states);
        stays[marking] = ClockSets.unionOf(added);
        return diagrams.intern(backward.intersection(states, preimages.lasting(ClockSets.newOf(added), 0)));
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        offer(source, preimages.sources(within.applyAsInt(source), markings.shapeOf(source), effect, news, waits));
    }

    @Override
    int result(int marking) {
        return stays[marking];
    }
}
