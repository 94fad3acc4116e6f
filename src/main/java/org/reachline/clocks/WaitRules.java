package org.reachline.clocks;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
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
    private final @Nullable Activity[] activities;
    private final Map<Position, WaitRule> built = new HashMap<>();

    /** A level, and the boxes that contain the values above it. */
    private record Position(int level, List<Box> due, boolean jumps) {}

    private record Description(
            long stop,
            LongArrayList ends,
            List<@Nullable WaitRule> below,
            @Nullable Activity activity) {}

    private WaitRules(Interner interner, long[] stops) {
        this.interner = interner;
        this.stops = stops;
        activities = new Activity[stops.length + 1];
    }

    /** See {@link ClockSets#waitRule}. */
    static WaitRule build(Interner interner, long[] stops, List<Box> due, @Nullable List<Box> active) {
        WaitRules rules = new WaitRules(interner, stops);
        if (active != null) {
            rules.findActivities(active);
        }
        return rules.rule(new Position(0, due, active != null));
    }

    /** Each box is watched on one level: the one on which it opens last. */
    private void findActivities(List<Box> active) {
        List<List<Interval>> byLevel = new ArrayList<>();
        for (int level = 0; level < stops.length; level++) {
            byLevel.add(new ArrayList<>());
        }
        for (Box box : active) {
            int latest = 0;
            for (int level = 1; level < stops.length; level++) {
                if (box.side(latest).isAll()
                        || box.side(level).low() > box.side(latest).low()) {
                    latest = level;
                }
            }
            byLevel.get(latest).add(box.side(latest));
        }
        for (int level = stops.length - 1; level >= 0; level--) {
            byLevel.get(level).sort(Comparator.comparingLong(Interval::low));
            Activity.Description description = new Activity.Description(byLevel.get(level), activities[level + 1]);
            activities[level] = interner.intern(description, Activity.class, id -> new Activity(id, description));
        }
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
        Activity activity = position.jumps() ? activities[level] : null;
        return interner.intern(
                new Description(stop, ends, below, activity),
                WaitRule.class,
                id -> new WaitRule(id, stop, ends.toLongArray(), below.toArray(new WaitRule[0]), activity));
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
        // Under a clock that has stopped where it is active, the lower levels cannot tell that nothing happens.
        boolean jumps = position.jumps()
                && (value < stops[level] || requireNonNull(activities[level]).distance(value, value) > 0);
        return rule(new Position(level + 1, containing, jumps));
    }
}
