package org.reachline.explore.backward;

import org.reachline.property.MoveFilter;
import org.reachline.states.symbolic.MovePreimages;

/** Finds the states with one of some moves into a set. Only the set's own states are ever news. */
final class PredecessorPass extends BackwardPass {
    private final StateColumn targets;
    private final MoveFilter.Delay delays;
    private final SetColumn left = newColumn();

    PredecessorPass(Ground ground, StateColumn targets, MoveFilter moves) {
        super(ground, moves, null);
        this.targets = targets;
        delays = moves.delay();
    }

    @Override
    void begin(int marking) {
        left.set(marking, markings.all(marking));
        offer(marking, targets.get(marking));
    }

    @Override
    int accept(int marking, int states) {
        return states == markings.all(marking) ? MovePreimages.EVERYTHING : states;
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        boolean mustWait = delays == MoveFilter.Delay.BEFORE_ALL
                || (delays == MoveFilter.Delay.BEFORE_SWITCHES && preimages.isSwitch(effect));
        MovePreimages.Delay delay = mustWait ? MovePreimages.Delay.POSITIVE : MovePreimages.Delay.ANY;
        int found = preimages.sources(left.get(source), markings.shapeOf(source), effect, news, delay);
        left.set(source, clockSets.intern(clockSets.difference(left.get(source), found)));
    }

    @Override
    int result(int marking) {
        return clockSets.difference(markings.all(marking), left.get(marking));
    }
}
