package org.reachline.states.clocks;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/** An interval for each level, from the top down. It stores only those that constrain their level. Immutable. */
public final class Box {
    private final int levelCount;
    /** Ascending. */
    private final int[] levels;

    private final Interval[] constraints;

    private Box(int levelCount, int[] levels, Interval[] constraints) {
        this.levelCount = levelCount;
        this.levels = levels;
        this.constraints = constraints;
    }

    public static Box all(int levels) {
        return new Box(levels, new int[0], new Interval[0]);
    }

    public Interval side(int level) {
        int index = Arrays.binarySearch(levels, level);
        return index < 0 ? Interval.ALL : constraints[index];
    }

    public List<Interval> sides() {
        return new AbstractList<>() {
            @Override
            public Interval get(int level) {
                return side(level);
            }

            @Override
            public int size() {
                return levelCount;
            }
        };
    }

    /** Returns the part of this box in which a level lies in an interval. */
    public Box meet(int level, Interval interval) {
        if (interval.isAll()) {
            return this;
        }
        int index = Arrays.binarySearch(levels, level);
        if (index >= 0) {
            Interval[] narrowed = constraints.clone();
            narrowed[index] = narrowed[index].meet(interval);
            return new Box(levelCount, levels, narrowed);
        }
        int at = ~index;
        int[] moreLevels = Arrays.copyOf(levels, levels.length + 1);
        Interval[] more = Arrays.copyOf(constraints, moreLevels.length);
        System.arraycopy(levels, at, moreLevels, at + 1, levels.length - at);
        System.arraycopy(constraints, at, more, at + 1, levels.length - at);
        moreLevels[at] = level;
        more[at] = interval;
        return new Box(levelCount, moreLevels, more);
    }

    public boolean isEmpty() {
        return Arrays.stream(constraints).anyMatch(Interval::isEmpty);
    }

    /** Whether time leads every member out of it. */
    public boolean closes() {
        return Arrays.stream(constraints).anyMatch(side -> side.high() != Sets.INFINITY);
    }

    /** Returns how many levels it constrains, from one on. */
    int constraintsFrom(int level) {
        int index = Arrays.binarySearch(levels, level);
        return levels.length - (index < 0 ? ~index : index);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Box that
                && levelCount == that.levelCount
                && Arrays.equals(levels, that.levels)
                && Arrays.equals(constraints, that.constraints);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(levels) + Arrays.hashCode(constraints);
    }

    @Override
    public String toString() {
        return sides().toString();
    }
}
