package org.reachline.explore.backward;

import org.reachline.property.MoveFilter;
import org.reachline.states.clocks.WaitEffect;

/** Finds the states of a set that can stay in it for some time. Longer stays count as that time, so it ends on cycles too. */
final class StayingPass extends BackwardPass {
    private final StateColumn within;
    private final long time;
    private final SetColumn stays = newColumn();

    StayingPass(Ground ground, StateColumn within, MoveFilter moves, long time) {
        super(ground, moves, within);
        this.within = within;
        this.time = time;
    }

    @Override
    void begin(int marking) {
        if (within.has(marking)) {
            offer(marking, preimages.withTime(within.get(marking), 0, WaitEffect.ADDS));
        }
    }

    @Override
    int accept(int marking, int states) {
        return addTimed(stays, marking, clockSets.intern(preimages.capped(states, time)));
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        offer(source, preimages.sources(within.get(source), markings.shapeOf(source), effect, news, WaitEffect.ADDS));
    }

    @Override
    int result(int marking) {
        return preimages.lasting(stays.get(marking), time);
    }
}
