package org.reachline.states.symbolic;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.Interval;

/**
 * Says on which level of a set each clock of a marking lies. Clocks that started together share a level, which runs
 * until the last of them stops. Clocks that are 0 have none. Immutable, and valid only for the graph that made it.
 */
public final class ClockLayout {
    /** The level of a clock that is 0. The others count from 1. */
    static final int ZERO = 0;

    public final int id;

    /** For each marked timed place, in their order. */
    final long[] stops;

    final int[] levels;

    /** The largest stop on each level, {@link #ZERO} included. It is 0 for a level with no clock. */
    final long[] levelStops;

    ClockLayout(int id, long[] stops, int[] levels) {
        this.id = id;
        this.stops = stops;
        this.levels = levels;
        int count = 0;
        for (int level : levels) {
            count = Math.max(count, level);
        }
        levelStops = new long[count + 1];
        for (int clock = 0; clock < levels.length; clock++) {
            levelStops[levels[clock]] = Math.max(levelStops[levels[clock]], stops[clock]);
        }
    }

    int levelCount() {
        return levelStops.length - 1;
    }

    /** Returns each level at its own index. */
    int[] ownLevels() {
        return IntStream.range(0, levelStops.length).toArray();
    }

    /** Returns the clocks of the member that has these values on its levels. */
    long[] clocksOf(long[] member) {
        long[] clocks = new long[levels.length];
        for (int clock = 0; clock < clocks.length; clock++) {
            clocks[clock] = clockOf(member, clock);
        }
        return clocks;
    }

    /** Writes the values of the member that has these clocks, or returns false if no set in this layout can have it. */
    boolean findMember(long[] clocks, long[] member) {
        for (int clock = 0; clock < levels.length; clock++) {
            if (levels[clock] != ZERO && stops[clock] == levelStops[levels[clock]]) {
                member[levels[clock] - 1] = clocks[clock];
            }
        }
        for (int clock = 0; clock < levels.length; clock++) {
            if (clocks[clock] != clockOf(member, clock)) {
                return false;
            }
        }
        return true;
    }

    private long clockOf(long[] member, int clock) {
        return levels[clock] == ZERO ? 0 : Math.min(member[levels[clock] - 1], stops[clock]);
    }

    /** Returns the box of the members whose clocks lie in some intervals, or null if no set in this layout can have one. */
    @Nullable
    Box boxOf(Interval[] clocks) {
        Box box = Box.all(levelCount());
        for (int clock = 0; clock < clocks.length; clock++) {
            Interval values = clocks[clock];
            if (levels[clock] != ZERO) {
                box = box.meet(levels[clock] - 1, values.contains(stops[clock]) ? Interval.from(values.low()) : values);
            } else if (!values.contains(0)) {
                return null;
            }
        }
        return box.isEmpty() ? null : box;
    }
}
