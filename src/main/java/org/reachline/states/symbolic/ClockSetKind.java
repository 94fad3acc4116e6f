package org.reachline.states.symbolic;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;

/** How the clock values of a marking are held. */
public enum ClockSetKind {
    /** Interval decision diagrams, which suit short timers and exact delays. */
    DIAGRAMS,
    /** Unions of zones, whose cost does not depend on the unit of time. */
    ZONES,
    /**
     * One zone for each marking, the hull of all that arrive. That is a superset of the reachable states which no edge leaves. So what holds
     * in all its states holds, but its failures and counts prove nothing.
     */
    HULLS;

    /** From this width of a window on, diagrams cost more than zones. The figures are in {@code journal/zones.md}. */
    private static final long WIDE_WINDOW = 100;

    /** Returns the exact kind that is likely to be faster for a task. */
    public static ClockSetKind suiting(Nets nets) {
        long[] widths = IntStream.range(0, nets.size())
                .mapToObj(nets::get)
                .flatMapToLong(ClockSetKind::windowsOf)
                .sorted()
                .toArray();
        return widths.length > 0 && widths[widths.length / 2] >= WIDE_WINDOW ? ZONES : DIAGRAMS;
    }

    /** Returns the width of each window in which a spontaneous transition may choose its moment. */
    private static LongStream windowsOf(IndexedNet net) {
        return IntStream.of(net.spontaneous())
                .filter(transition -> net.lingers(transition) || net.anytime(transition))
                .mapToObj(net::timedTakes)
                .flatMap(Arrays::stream)
                .filter(Take::hasDeadline)
                .mapToLong(take -> take.latest() - take.earliest())
                .filter(width -> width > 0);
    }
}
