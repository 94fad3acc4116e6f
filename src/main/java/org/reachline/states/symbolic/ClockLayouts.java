package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/** Finds {@link ClockLayout}s. One thread uses it at a time, and its siblings find the same. */
public final class ClockLayouts {
    private final Instances<ClockLayout> layouts;
    private final InstanceKey key = new InstanceKey();

    ClockLayouts(Instances<ClockLayout> layouts) {
        this.layouts = layouts;
    }

    public ClockLayout get(int id) {
        return layouts.get(id);
    }

    ClockLayout of(long[] stops, int[] levels) {
        key.clear();
        for (int clock = 0; clock < levels.length; clock++) {
            key.write((int) stops[clock]);
            key.write(levels[clock]);
        }
        return get(layouts.intern(
                key, levels.length, Long.BYTES + Integer.BYTES, id -> new ClockLayout(id, stops, levels)));
    }

    public static void write(ClockLayout layout, NumberWriter out) {
        out.write(layout.levels.length);
        for (int clock = 0; clock < layout.levels.length; clock++) {
            out.write(layout.stops[clock]).write(layout.levels[clock]);
        }
    }

    public ClockLayout read(NumberReader in) {
        long[] stops = new long[in.readInt()];
        int[] levels = new int[stops.length];
        for (int clock = 0; clock < levels.length; clock++) {
            stops[clock] = in.readLong();
            levels[clock] = in.readInt();
        }
        return of(stops, levels);
    }

    /** Returns the coarsest layout that can hold the sets of two layouts of a marking. */
    ClockLayout refinement(ClockLayout one, ClockLayout other) {
        long[] pairs = new long[one.levels.length];
        Arrays.setAll(pairs, clock -> (long) one.levels[clock] << Integer.SIZE | other.levels[clock]);
        return sharing(one.stops, pairs);
    }

    /** Returns the layout in which the clocks with equal keys share a level, and those with 0 have none. Its levels are in the order of their first clocks. */
    ClockLayout sharing(long[] stops, long[] keys) {
        LongArrayList distinct = LongArrayList.of(0);
        int[] levels = new int[keys.length];
        for (int clock = 0; clock < levels.length; clock++) {
            if (!distinct.contains(keys[clock])) {
                distinct.add(keys[clock]);
            }
            levels[clock] = distinct.indexOf(keys[clock]);
        }
        return of(stops, levels);
    }
}
