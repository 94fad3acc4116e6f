package org.reachline.generate.plant;

import com.google.common.math.IntMath;
import java.util.Arrays;

/**
 * The greatest common divisor of the times that an instance's loops take. Neighbours whose periods share a factor stay
 * in step, so they meet in fewer combinations of phases.
 */
final class Period {
    private Period() {}

    /** Returns 1 for equipment that keeps no rhythm. */
    static int of(Equipment module, int setting) {
        Timer cycle = new Timer(setting, 0);
        Timer handling = module.timer(Delay.HANDLING);
        Timer checking = module.timer(Delay.CHECKING);
        Timer recovery = module.timer(Delay.RECOVERY);
        boolean recovers = module.has(Option.RECOVERY);
        int period = switch (module.kind()) {
            case FEEDER, PACKER, FURNACE -> loop(cycle);
            case CONVEYOR -> IntMath.gcd(loop(cycle), recovers ? loop(recovery) : 0);
            case MACHINE -> IntMath.gcd(loop(handling, cycle, checking), recovers ? loop(cycle, recovery) : 0);
            case TESTER ->
                IntMath.gcd(
                        IntMath.gcd(loop(cycle), module.has(Option.SHORTCUT) ? loop(checking) : 0),
                        recovers ? loop(checking, recovery) : 0);
            case GUARDED -> loop(module.timeout(), handling);
            case BUFFER, CELL, AXIS, TOOL, ROBOT, PALLET_GATE -> 1;
        };
        return Math.max(1, period);
    }

    private static int loop(Timer... timers) {
        return Arrays.stream(timers).anyMatch(timer -> timer.slack() > 0)
                ? 1
                : Arrays.stream(timers).mapToInt(Timer::earliest).sum();
    }
}
