package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.longs.LongArrayList;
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
        return get(layouts.intern(key, id -> new ClockLayout(id, stops, levels)));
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

    /** Returns the coarsest layout that can hold the sets of two layouts of a marking. Its levels are in the order of their first clocks. */
    ClockLayout refinement(ClockLayout one, ClockLayout other) {
        LongArrayList pairs = LongArrayList.of(0);
        int[] levels = new int[one.levels.length];
        for (int clock = 0; clock < levels.length; clock++) {
            long pair = (long) one.levels[clock] << Integer.SIZE | other.levels[clock];
            if (!pairs.contains(pair)) {
                pairs.add(pair);
            }
            levels[clock] = pairs.indexOf(pair);
        }
        return of(one.stops, levels);
    }
}
