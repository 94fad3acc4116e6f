package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.symbolic.ClockLayout.ZERO;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.MomentQuery;
import org.reachline.states.clocks.Projection;
import org.reachline.states.clocks.WaitRule;

/**
 * How time passes in the markings that have one layout and the same windows on their spontaneous transitions.
 *
 * <p>Their <i>moments</i> are a set with the levels of the layout and, if time passes, one more for the clocks that
 * were 0. Its levels are called positions here, and count from 0.
 *
 * <p>Threads share it. Its queries are interned, so it does no harm if several make one at once.
 */
final class Timing {

    final ClockLayout layout;

    /** The layout's level at each position, and the position of each level, or -1 for zeros that stay 0. */
    final int[] levelAt;

    final int[] positionOf;

    /** The value at which each position's clock stops. */
    final long[] stops;

    /** Is null if no time passes on any clock. */
    final @Nullable WaitRule rule;

    /** Turns a set into its first moments. */
    final Projection addZeros;

    private final List<Box> feasible = new ArrayList<>();
    /** Where a starter is feasible that falls due. */
    private final List<Box> fallingDue = new ArrayList<>();

    private final List<Box> due = new ArrayList<>();
    private final boolean mayStick;
    private final boolean mayRest;
    private @Nullable MomentQuery neverFeasible;
    private @Nullable MomentQuery neverDue;

    /** An interval on one level of the layout. */
    record Window(int level, Interval interval) {}

    /** A spontaneous transition's windows, and whether it is due only at the end of one, or never. */
    record Starter(List<Window> windows, boolean lingers, boolean anytime) {}

    /**
     * @param starters is null if no time passes
     * @param watched where moments are wanted though no starter is feasible. Each state's last moment always is.
     */
    Timing(DiagramSets sets, ClockLayout layout, @Nullable List<Starter> starters, List<Window> watched) {

        this.layout = layout;
        positionOf = new int[layout.levelCount() + 1];
        Arrays.fill(positionOf, -1);
        int[] order = new int[positionOf.length];
        int positions = 0;
        for (int level : layout.levels) {
            if (positionOf[level] < 0 && (level != ZERO || starters != null)) {
                order[positions] = level;
                positionOf[level] = positions++;
            }
        }
        levelAt = Arrays.copyOf(order, positions);
        Projection zeros = positionOf[ZERO] < 0 ? Projection.IDENTITY : sets.insert(Projection.IDENTITY);
        for (int position = 0; position < positionOf[ZERO]; position++) {
            zeros = sets.keep(Interval.ALL, INFINITY, zeros);
        }
        addZeros = zeros;
        if (starters != null) {
            starters.stream().distinct().forEach(this::add);
        }
        mayStick = starters != null && feasible.stream().allMatch(Box::closes);
        mayRest = starters != null && fallingDue.stream().allMatch(Box::closes);
        stops = new long[positions];
        Arrays.setAll(stops, position -> layout.levelStops[levelAt[position]]);
        List<Box> active = new ArrayList<>(feasible);
        watched.forEach(window -> active.add(everything().meet(positionOf[window.level()], window.interval())));
        rule = starters == null || positions == 0 ? null : sets.waitRule(stops, due, active);
    }

    private void add(Starter starter) {
        Box box = narrow(everything(), starter.windows());
        if (box == null) {
            return;
        }
        feasible.add(box);
        if (starter.anytime()) {
            return;
        }
        fallingDue.add(box);
        if (!starter.lingers()) {
            due.add(box);
            return;
        }
        for (int position = 0; position < levelAt.length; position++) {
            long deadline = box.side(position).high();
            if (deadline != INFINITY) {
                due.add(box.meet(position, new Interval(deadline, deadline)));
            }
        }
    }

    Box everything() {
        return Box.all(levelAt.length);
    }

    /** Returns the moments of a box that lie in some windows, or null if there can be none. */
    @Nullable
    Box narrow(Box within, List<Window> windows) {
        Box box = within;
        for (Window window : windows) {
            if (positionOf[window.level()] >= 0) {
                box = box.meet(positionOf[window.level()], window.interval());
            } else if (!window.interval().contains(0)) {
                return null;
            }
        }
        return box.isEmpty() ? null : box;
    }

    /** Whether time passes on some clock. */
    boolean waits() {
        return rule != null;
    }

    /** Whether a step may come where nothing is due, and so also after all clocks have stopped. */
    boolean hasAnytime() {
        return fallingDue.size() < feasible.size();
    }

    int moments(DiagramSets sets, int set) {
        return rule == null ? set : sets.moments(sets.project(set, addZeros), rule);
    }

    /** Returns the question which states pass a moment in a guard. Time {@link #waits}. */
    MomentQuery passing(DiagramSets sets, Box guard) {
        return sets.momentQuery(positionOf[ZERO], due, guard);
    }

    /** Counts the states of a set from which no wait leads to a step. Where no time passes, there are none. */
    long countStuck(DiagramSets sets, int set) {
        if (!mayStick || feasible.isEmpty() || set == EMPTY) {
            return mayStick ? sets.size(set) : 0;
        }
        if (neverFeasible == null) {
            neverFeasible = sets.momentQuery(positionOf[ZERO], feasible, Box.all(levelAt.length));
        }
        return countEndless(sets, set, neverFeasible);
    }

    /** Counts the states of a set in which time passes and nothing ever falls due. */
    long countAtRest(DiagramSets sets, int set) {
        if (!hasAnytime()) {
            return countStuck(sets, set);
        }
        if (!mayRest || fallingDue.isEmpty() || set == EMPTY) {
            return mayRest ? sets.size(set) : 0;
        }
        if (neverDue == null) {
            neverDue = sets.momentQuery(positionOf[ZERO], fallingDue, Box.all(levelAt.length));
        }
        return countEndless(sets, set, neverDue);
    }

    private long countEndless(DiagramSets sets, int set, MomentQuery query) {
        long afterAllStops = Longs.max(layout.levelStops) + 1;
        return sets.count(set, query, new Interval(afterAllStops, afterAllStops));
    }
}
