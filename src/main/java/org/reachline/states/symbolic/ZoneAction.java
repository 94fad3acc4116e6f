package org.reachline.states.symbolic;

import java.util.Arrays;
import java.util.List;
import org.reachline.states.zones.RowBounds;
import org.reachline.states.zones.ZoneCounts;

/** What a step or a switch does to the moments of a {@link ZoneTiming}. Immutable. */
final class ZoneAction {
    final ZoneTiming timing;
    final RowBounds guard;

    /** Whether it only asks if any moment lies in the guard. */
    final boolean tests;

    /** For each clock of the target, the row of the moments that it goes on from, which is 0 if it starts anew. */
    final int[] rowOfClock;

    final LayoutMap image;

    /** The moments that give edges. A wait gives no further one once all clocks have stopped, or for a switch all that it keeps. */
    final ZoneCounts.Choice edges;

    /** Takes zones into a layout: each of its levels gets some row, which is then stopped. */
    record LayoutMap(ClockLayout layout, int[] rows) {
        /** Returns the map that gives each clock of a layout its row. The clocks of a level have the same. */
        static LayoutMap of(ClockLayout layout, int[] rowOfClock) {
            int[] rows = new int[layout.levelCount() + 1];
            for (int clock = 0; clock < rowOfClock.length; clock++) {
                rows[layout.levels[clock]] = rowOfClock[clock];
            }
            return new LayoutMap(layout, rows);
        }
    }

    ZoneAction(ClockLayouts layouts, ZoneTiming timing, List<Timing.Window> windows, ClockAction.Target target) {
        this.timing = timing;
        guard = timing.boundsOf(windows);
        tests = target.kind() == Effect.Kind.TEST;
        rowOfClock = Arrays.stream(target.sources())
                .map(level -> level == ClockAction.RESET ? 0 : timing.rowOf(level))
                .toArray();
        image = LayoutMap.of(
                layouts.sharing(
                        target.stops(), Arrays.stream(rowOfClock).asLongStream().toArray()),
                rowOfClock);
        boolean switches = target.kind() == Effect.Kind.SWITCH;
        edges = new ZoneCounts.Choice(guard, switches ? keptStops(target.stops()) : timing.stops, switches);
    }

    private long[] keptStops(long[] targetStops) {
        long[] limits = new long[timing.waitRow + 1];
        Arrays.fill(limits, 0, timing.waitRow, -1);
        for (int clock = 0; clock < rowOfClock.length; clock++) {
            limits[rowOfClock[clock]] = Math.max(limits[rowOfClock[clock]], targetStops[clock]);
        }
        return limits;
    }
}
