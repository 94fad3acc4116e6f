package org.reachline.explore.backward;

import java.util.function.IntUnaryOperator;

/** Finds the states of a set from which steps can go on within it for ever. The news are the states from which they cannot. */
final class EndlessStepsPass extends EveryPathPass {
    EndlessStepsPass(Ground ground, StateColumn within, IntUnaryOperator outside) {
        super(ground, within, outside, ground.steps(), true);
    }

    @Override
    int result(int marking) {
        return left.get(marking);
    }
}
