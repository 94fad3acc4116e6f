package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.symbolic.ClockLayout.ZERO;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.MomentQuery;
import org.reachline.states.clocks.Projection;

/** What a step or a switch does to clocks. Moves that differ only in their untimed places share one. Threads share it, as they do its {@link Timing}. */
final class ClockAction {
    /** The source of a clock that starts anew. */
    static final int RESET = -1;

    final Timing timing;

    /** Turns the moments of the timing into the successors, whose levels the normalisation then puts in order. */
    final Projection projection;

    final LayoutConversions.Conversion normalisation;

    /** Is null if no moment lies in the guard. */
    final @Nullable Box guard;

    /** Keeps the moments in the guard. */
    final Projection restriction;

    /** Whether it applies to the moments of a set, and not to the set itself. */
    final boolean waits;

    /** Whether it only asks if any moment lies in the guard. */
    final boolean tests;

    private final boolean switches;
    private final long[] keptStops;
    private @Nullable MomentQuery passing;
    private @Nullable MomentQuery repeating;

    /**
     * @param stops those of the target's clocks
     * @param sources for each of those, the level whose value it takes over, or {@link #RESET}
     */
    record Target(long[] stops, int[] sources, Effect.Kind kind) {}

    ClockAction(
            DiagramSets sets,
            ClockLayouts layouts,
            LayoutConversions conversions,
            Timing timing,
            @Nullable Box guard,
            Target target) {
        this.timing = timing;
        this.guard = guard;
        switches = target.kind() == Effect.Kind.SWITCH;
        tests = target.kind() == Effect.Kind.TEST;
        keptStops = new long[timing.levelAt.length];
        int[] levels = new int[target.sources().length];
        for (int clock = 0; clock < levels.length; clock++) {
            int source = target.sources()[clock];
            levels[clock] = source == RESET ? -1 : timing.positionOf[source];
            if (levels[clock] >= 0) {
                keptStops[levels[clock]] = Math.max(keptStops[levels[clock]], target.stops()[clock]);
            }
        }
        int[] renumbered = new int[keptStops.length];
        for (int position = 0, kept = 0; position < keptStops.length; position++) {
            renumbered[position] = keptStops[position] > 0 ? ++kept : ZERO;
        }
        Arrays.setAll(levels, clock -> levels[clock] < 0 ? ZERO : renumbered[levels[clock]]);
        int result = layouts.of(target.stops(), levels).id;
        normalisation = conversions.join(result, result);
        Projection below = Projection.IDENTITY;
        for (int position = keptStops.length - 1; position >= 0 && guard != null; position--) {
            long stop = keptStops[position];
            boolean stopsSooner = stop < timing.layout.levelStops[timing.levelAt[position]];
            below = stop == 0
                    ? sets.drop(guard.side(position), below)
                    : sets.keep(guard.side(position), stopsSooner ? stop : INFINITY, below);
        }
        projection = below;
        restriction = guard == null ? Projection.IDENTITY : sets.restriction(guard);
        waits = timing.waits();
    }

    /** Returns how many edges with this action leave a set of states. */
    long edges(DiagramSets sets, int set) {
        if (guard == null) {
            return 0;
        }
        if (!waits) {
            return sets.size(sets.project(set, restriction));
        }
        if (passing == null) {
            passing = timing.passing(sets, guard);
        }
        if (switches) {
            return edgesUntilStopped(sets, set, passing, guard, keptStops);
        }
        return timing.hasAnytime()
                ? edgesUntilStopped(sets, set, passing, guard, timing.stops)
                : sets.count(set, passing, Interval.ALL);
    }

    /**
     * A unit of waiting that begins with some clocks all stopped gives no further edge: the kept clocks for a switch, and
     * all clocks for a step.
     *
     * @param stops for each position, or 0 if its clock is none of those
     */
    private long edgesUntilStopped(DiagramSets sets, int set, MomentQuery anyMoment, Box within, long[] stops) {
        long longest = Arrays.stream(stops).max().orElseThrow();
        long edges = sets.count(set, anyMoment, new Interval(0, longest));
        if (repeating == null) {
            Box stopped = within;
            for (int position = 0; position < stops.length; position++) {
                stopped = stops[position] == 0 ? stopped : stopped.meet(position, Interval.from(stops[position] + 1));
            }
            if (stopped.isEmpty()) {
                return edges;
            }
            repeating = timing.passing(sets, stopped);
        }
        return edges - sets.count(set, repeating, new Interval(1, longest));
    }
}
