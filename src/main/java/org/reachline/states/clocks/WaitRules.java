package org.reachline.states.clocks;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Builds one {@link WaitRule} from the boxes in which time stands still. */
final class WaitRules {
    private final Interner interner;
    private final long[] stops;
    /** See {@link WaitRule#activities}. */
    private final List<List<Activity>> activities;

    private final Map<Position, WaitRule> built = new HashMap<>();

    /** A level, and the boxes that contain the values above it. */
    private record Position(int level, List<Box> due) {}

    private record Description(
            long stop, LongArrayList ends, List<@Nullable WaitRule> below, List<Activity> activities) {}

    private WaitRules(Interner interner, long[] stops) {
        this.interner = interner;
        this.stops = stops;
        activities = new ArrayList<>(Collections.nCopies(stops.length, List.of()));
    }

    /** See {@link DiagramSets#waitRule}. */
    static WaitRule build(Interner interner, long[] stops, List<Box> due, List<Box> active) {
        WaitRules rules = new WaitRules(interner, stops);
        rules.findActivities(active);
        return rules.rule(new Position(0, due));
    }

    /** All boxes on a single level share one activity, and each other box has its own. */
    private void findActivities(List<Box> active) {
        List<Box> narrow =
                active.stream().filter(box -> box.constraintsFrom(0) == 1).toList();
        List<Box> open = new ArrayList<>(active);
        Activity anyNarrow = null;
        for (int level = stops.length - 1; level >= 0; level--) {
            anyNarrow = activity(narrow, level, false, anyNarrow);
        }
        for (int level = 0; level < stops.length; level++) {
            List<Activity> own = new ArrayList<>(List.of(requireNonNull(anyNarrow)));
            for (Box box : open) {
                if (box.constraintsFrom(level) == 0) {
                    return;
                }
                if (box.constraintsFrom(0) > 1) {
                    own.add(requireNonNull(allOf(box, level)));
                }
            }
            activities.set(level, own);
            anyNarrow = anyNarrow.next;
            int stopped = level;
            open.removeIf(box -> !box.side(stopped).contains(stops[stopped]));
        }
    }

    private @Nullable Activity allOf(Box box, int level) {
        return box.constraintsFrom(level) == 0 ? null : activity(List.of(box), level, true, allOf(box, level + 1));
    }

    private Activity activity(List<Box> boxes, int level, boolean needsAll, @Nullable Activity next) {
        List<Interval> sides = new ArrayList<>();
        for (Box box : boxes) {
            if (needsAll || !box.side(level).isAll()) {
                sides.add(box.side(level));
            }
        }
        sides.sort(Comparator.comparingLong(Interval::low));
        Activity.Description description = new Activity.Description(sides, needsAll, next);
        return interner.intern(description, Activity.class, id -> new Activity(id, description));
    }

    private WaitRule rule(Position position) {
        if (position.level() == stops.length) {
            return WaitRule.END;
        }
        WaitRule known = built.get(position);
        if (known == null) {
            known = divide(position);
            built.put(position, known);
        }
        return known;
    }

    private WaitRule divide(Position position) {
        int level = position.level();
        long stop = stops[level];
        TreeSet<Long> bounds = new TreeSet<>(List.of(stop, Sets.INFINITY));
        for (Box box : position.due()) {
            bounds.add(box.side(level).low());
            bounds.add(Math.min(Sets.INFINITY, box.side(level).high() + 1));
        }
        bounds.remove(0L);
        LongArrayList ends = new LongArrayList();
        List<@Nullable WaitRule> below = new ArrayList<>();
        long from = 0;
        for (long end : bounds) {
            WaitRule next = below(position, from);
            if (below.isEmpty() || below.getLast() != next) {
                below.add(next);
                ends.add(end);
            }
            ends.set(ends.size() - 1, end);
            from = end;
        }
        List<Activity> own = activities.get(level);
        return interner.intern(
                new Description(stop, ends, below, own),
                WaitRule.class,
                id -> new WaitRule(
                        id, stop, ends.toLongArray(), below.toArray(new WaitRule[0]), own.toArray(Activity[]::new)));
    }

    private @Nullable WaitRule below(Position position, long value) {
        int level = position.level();
        List<Box> containing = new ArrayList<>();
        for (Box box : position.due()) {
            if (box.side(level).contains(value)) {
                if (box.constraintsFrom(level + 1) == 0) {
                    return null;
                }
                containing.add(box);
            }
        }
        return rule(new Position(level + 1, containing));
    }
}
