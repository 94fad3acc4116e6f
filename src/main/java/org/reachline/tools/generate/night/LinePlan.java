package org.reachline.tools.generate.night;

import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.line.Line;

/** One of a night's lines, before it is designed. {@code states} is the estimate for all its configurations. */
record LinePlan(String name, Family family, double states, boolean degrades, boolean runsOut, boolean hasProperties) {
    /** A line that can change its mode in mid-production has about this many times the states of one that cannot. */
    private static final int GROWTH_BY_MODES = 3;

    private static final int GROWTH_BY_EXTENSION = 100;

    Line design() {
        double firstStates = degrades ? states / GROWTH_BY_MODES : states;
        Line line = family.design(name, firstStates, Family.COUNTED_SEED).withDegradedModes(degrades ? 1 : 0);
        return runsOut ? line.withRunOutMode() : line;
    }

    /** Tells whether the line can come to a stop in its first configuration, as vehicles do that block each other. */
    boolean canLockUp() {
        return family == Family.AGV;
    }

    LinePlan extended() {
        return new LinePlan(name, family, GROWTH_BY_EXTENSION * states, degrades, runsOut, hasProperties);
    }
}
