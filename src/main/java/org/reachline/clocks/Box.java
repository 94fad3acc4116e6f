package org.reachline.clocks;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** An interval for each level, from the top down. */
public record Box(List<Interval> sides) {
    public static Box all(int levels) {
        return new Box(Collections.nCopies(levels, Interval.ALL));
    }

    public Interval side(int level) {
        return sides.get(level);
    }

    /** Returns the part of this box in which a level lies in an interval. */
    public Box meet(int level, Interval interval) {
        List<Interval> narrowed = new ArrayList<>(sides);
        narrowed.set(level, side(level).meet(interval));
        return new Box(narrowed);
    }

    public boolean isEmpty() {
        for (Interval side : sides) {
            if (side.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Returns how many levels it constrains, from one on. */
    int constraintsFrom(int level) {
        int count = 0;
        for (int index = level; index < sides.size(); index++) {
            count += side(index).isAll() ? 0 : 1;
        }
        return count;
    }
}
