package org.reachline.states.clocks;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.INFINITY;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks, from one level down, which members can wait for some time and then lie in a guard. Valid only for the {@link
 * DiagramSets} that made it, and its siblings. Thread-safe.
 *
 * <p>Clocks do not stop here, so that different waits lead to different moments. A member can wait until it first
 * enters a box in which time stands still. For a box on one level, that level alone tells when. For a box on several,
 * each value narrows the waits at which the box is crossed, and so leads to another query for the levels below.
 */
public final class MomentQuery {
    final int id;
    final Level level;

    /** Whether the query below depends on this level's value. */
    final boolean branches;

    private final Interner interner;
    private final List<Interval> crossings;
    private final Map<Long, Branch> byValue;
    private @Nullable Branch forAllValues;

    /**
     * What is fixed about a level.
     *
     * @param id is the same for equal levels, so that comparing two does not go through all below them
     * @param absent whether the set lacks the level, because its clock is 0
     * @param due the intervals of the boxes on this level alone, sorted by their low ends
     * @param sides this level's side of each box on several levels
     * @param lastSides whether that box constrains no level below
     */
    record Level(
            int id,
            boolean absent,
            Interval guard,
            List<Interval> due,
            List<Interval> sides,
            List<Boolean> lastSides,
            @Nullable Level next) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Level that && id == that.id;
        }

        @Override
        public int hashCode() {
            return id;
        }
    }

    private record LevelDescription(
            boolean absent,
            Interval guard,
            List<Interval> due,
            List<Interval> sides,
            List<Boolean> lastSides,
            @Nullable Level next) {}

    /** The query for the levels below, null if there are none, and the longest wait that the boxes so far allow. */
    record Branch(@Nullable MomentQuery below, long longestWait) {}

    private record Description(Level level, List<Interval> crossings) {}

    private static final Interval NEVER = new Interval(1, 0);

    private MomentQuery(int id, Interner interner, Description description) {
        this.id = id;
        this.interner = interner;
        level = description.level();
        crossings = description.crossings();
        boolean anySide = false;
        for (int box = 0; box < crossings.size(); box++) {
            anySide |= !crossings.get(box).isEmpty() && !level.sides().get(box).isAll();
        }
        branches = anySide;
        byValue = branches ? new ConcurrentHashMap<>() : Map.of();
    }

    /** See {@link DiagramSets#momentQuery}. */
    static MomentQuery of(Interner interner, int absentLevel, List<Box> due, Box guard) {
        List<Box> wide = due.stream().filter(box -> box.constraintsFrom(0) > 1).toList();
        Level level = null;
        for (int index = guard.sides().size() - 1; index >= 0; index--) {
            List<Interval> own = new ArrayList<>();
            for (Box box : due) {
                if (box.constraintsFrom(0) == 1 && !box.side(index).isAll()) {
                    own.add(box.side(index));
                }
            }
            own.sort((one, other) -> Long.compare(one.low(), other.low()));
            List<Interval> sides = new ArrayList<>();
            List<Boolean> lastSides = new ArrayList<>();
            for (Box box : wide) {
                sides.add(box.side(index));
                lastSides.add(box.constraintsFrom(index + 1) == 0);
            }
            LevelDescription wanted =
                    new LevelDescription(index == absentLevel, guard.side(index), own, sides, lastSides, level);
            level = interner.intern(
                    wanted,
                    Level.class,
                    id -> new Level(id, wanted.absent(), wanted.guard(), own, sides, lastSides, wanted.next()));
        }
        return intern(interner, requireNonNull(level), Box.all(wide.size()).sides());
    }

    private static MomentQuery intern(Interner interner, Level level, List<Interval> crossings) {
        Description description = new Description(level, crossings);
        return interner.intern(description, MomentQuery.class, id -> new MomentQuery(id, interner, description));
    }

    Branch branch(long value) {
        if (!branches) {
            Branch same = forAllValues;
            if (same == null) {
                same = follow(0);
                forAllValues = same;
            }
            return same;
        }
        Branch known = byValue.get(value);
        if (known == null) {
            known = follow(value);
            byValue.put(value, known);
        }
        return known;
    }

    private Branch follow(long value) {
        List<Interval> narrowed = new ArrayList<>();
        long longestWait = INFINITY;
        for (int box = 0; box < crossings.size(); box++) {
            Interval side = level.sides().get(box);
            Interval waits = crossings
                    .get(box)
                    .meet(new Interval(side.low() - value, side.high() == INFINITY ? INFINITY : side.high() - value));
            boolean decided = level.lastSides().get(box);
            if (decided && !waits.isEmpty()) {
                longestWait = Math.min(longestWait, waits.low());
            }
            narrowed.add(decided || waits.isEmpty() ? NEVER : waits);
        }
        Level next = level.next();
        return new Branch(next == null ? null : intern(interner, next, narrowed), longestWait);
    }
}
