package org.reachline.property;

import java.util.Arrays;
import org.reachline.model.Model;

/**
 * Finds the states from which switches alone can keep the line within a set while time passes without end.
 *
 * <p>That is the largest part in which each state can stay for some positive time, and any such time gives the same part. Asking for one unit
 * would take out one unit of a running timer in each round. So the time doubles, and the rounds are about as many as the timer has digits.
 */
final class EndlessSwitching {
    /** Shorter timers take few rounds anyway, which are cheaper without times. */
    private static final long LONG_TIMER = 200;

    private EndlessSwitching() {}

    /** Whether a model has a timer that is long enough for this search to pay. */
    static boolean suits(Model model) {
        return model.configurations().stream()
                .flatMapToLong(net -> Arrays.stream(net.clockStops()))
                .anyMatch(stop -> stop >= LONG_TIMER);
    }

    /** Only the switches that a filter takes count. */
    static int within(int set, MoveFilter moves, SetAlgebra algebra, ExploredSets sets) {
        MoveFilter switches = MoveFilter.SWITCHES.barring(moves.barredSwitches());
        try (SetAlgebra scratch = algebra.scratch()) {
            int left = set;
            for (long time = 1; ; time = Math.min(2 * time, ReachableSets.LONGEST_STAY)) {
                ClaimTurn.payForRound();
                int known = left;
                long wanted = time;
                left = scratch.define(staying -> sets.computeStaying(staying, known, switches, wanted));
                if (scratch.isEmpty(left) || scratch.isEmpty(scratch.difference(known, left))) {
                    return algebra.copy(left);
                }
            }
        }
    }
}
