package org.reachline.explore.backward;

import java.util.function.IntUnaryOperator;

/** Finds the states of a set from which steps can go on within it for ever. The news are the states from which they cannot. */
final class EndlessStepsPass extends EveryPathPass {
    EndlessStepsPass(Ground ground, IntUnaryOperator within, IntUnaryOperator outside) {
        super(ground, within, outside);
    }

    /** A state may have no step at all, so each gets a first turn. */
    @Override
    void begin(int marking) {
        super.begin(marking);
        offer(marking, left[marking]);
    }

    @Override
    boolean takes(int effect) {
        return !preimages.isSwitch(effect);
    }

    @Override
    int result(int marking) {
        return left[marking];
    }
}
