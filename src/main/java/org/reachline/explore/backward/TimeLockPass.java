package org.reachline.explore.backward;

import java.util.function.IntUnaryOperator;

/** Finds the states of a set from which no steps lead through it to a state in which time is free to pass. */
final class TimeLockPass extends SomePathPass {
    /** {@code free} gives the states of the set in which time can pass, all clocks have stopped or an urgent switch is open. */
    TimeLockPass(Ground ground, StateColumn among, IntUnaryOperator free) {
        super(ground, among, free, ground.steps());
    }

    @Override
    int result(int marking) {
        return left.get(marking);
    }
}
