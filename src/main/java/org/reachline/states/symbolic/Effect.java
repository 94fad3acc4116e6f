package org.reachline.states.symbolic;

import java.util.Arrays;
import java.util.List;
import org.reachline.states.clocks.Interval;

/**
 * What a move asks of the clocks and does to them, whatever else it changes. Immutable.
 *
 * @param switchIndex that of a {@link Kind#SWITCH}
 * @param resets for a step, the timed places that it takes from or puts into, in the order of their clocks
 */
public record Effect(Kind kind, int switchIndex, Window[] guard, Reset[] resets) {
    @SuppressWarnings("EnumOrdinal") // A code stands only in keys that never leave the process.
    public enum Kind {
        STEP,
        SWITCH,

        /** Only asks whether any moment lies in the guard. */
        TEST;

        int code() {
            return ordinal();
        }

        static Kind of(int code) {
            return values()[code];
        }
    }

    /** Whether it is that of a step which resets only the clocks of some places. */
    boolean resetsOnly(List<Integer> places) {
        return kind == Kind.STEP && Arrays.stream(resets).allMatch(reset -> places.contains(reset.place()));
    }

    public record Window(int place, Interval interval) {}

    public record Reset(int place, boolean marked) {}
}
