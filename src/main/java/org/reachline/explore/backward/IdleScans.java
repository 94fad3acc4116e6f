package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.MovePreimages;

/**
 * Follows news back over any number of idle turns of an exact scan cycle at once. Without it, a pass would take a round for each scan of a stroke.
 *
 * <p>An <i>idle turn</i> is a path of the cycle's steps from a marking back to it, which resets no other clock. So it adds one period to every
 * running clock. Only paths among own markings are found, and the pass would find the same states without them. One thread uses it at a time.
 */
final class IdleScans {
    /** A step may force different transitions at different times. So many turns of a marking are followed. */
    private static final int MOST_TURNS = 4;

    private final MarkingGraph markings;
    private final LinkLists leaving;
    private final MoveLabels labels;
    private final MovePreimages preimages;
    private final ClockSets sets;
    private final IntPredicate takes;
    private final IntArrayList path = new IntArrayList();

    /** It follows the moves whose labels it {@code takes}. */
    IdleScans(GraphPass.Ground ground, IntPredicate takes) {
        this.takes = takes;
        markings = ground.markings();
        leaving = markings.leaving();
        labels = ground.labels();
        preimages = ground.preimages();
        sets = ground.graph().sets().store();
    }

    /** Returns states of an own marking from which idle turns lead into some news, through passable states. They are timed if the news are. */
    int leadingInto(int marking, int news, IntUnaryOperator passable) {
        int found = EMPTY;
        for (int[] turn : turnsOf(marking)) {
            found = sets.union(found, leadingInto(marking, turn, news, passable));
        }
        return found;
    }

    /** Does the same for just one of the {@link #turnsOf} the marking. */
    int leadingInto(int marking, int[] turn, int news, IntUnaryOperator passable) {
        int able = MovePreimages.EVERYTHING;
        for (int index = turn.length - 1; index >= 0; index--) {
            int source = index == 0 ? marking : leaving.end(turn[index - 1]);
            able = sources(source, passable.applyAsInt(source), turn[index], able);
        }
        return preimages.beforeIdleScans(able, markings.shapeOf(marking), news);
    }

    /**
     * Returns passable states of an own marking from which every path takes idle turns through passable states, until it is in some news or
     * has left the doubtful states.
     *
     * @param doubtful gives {@link MovePreimages#EVERYTHING} or a set for each marking and copy
     */
    int forcedInto(int marking, int news, IntUnaryOperator passable, IntUnaryOperator doubtful) {
        int found = EMPTY;
        for (int[] turn : news == EMPTY ? List.<int[]>of() : turnsOf(marking)) {
            int forced = EMPTY;
            int straying = EMPTY;
            for (int index = turn.length - 1; index >= 0; index--) {
                int source = index == 0 ? marking : leaving.end(turn[index - 1]);
                forced = passable.applyAsInt(source);
                for (int at = leaving.first(source); at < leaving.limit(source); at++) {
                    if (takes.test(leaving.label(at))) {
                        int targets = at == turn[index] ? straying : doubtful.applyAsInt(leaving.end(at));
                        forced = sets.difference(forced, sources(source, forced, at, targets));
                    }
                }
                if (index > 0) {
                    int open = doubtful.applyAsInt(source);
                    straying = sets.difference(open == MovePreimages.EVERYTHING ? markings.all(source) : open, forced);
                }
            }
            found = sets.union(found, preimages.beforeIdleScans(forced, markings.shapeOf(marking), news));
        }
        return found;
    }

    private int sources(int marking, int set, int move, int targets) {
        return preimages.sources(
                set, markings.shapeOf(marking), labels.effectOf(leaving.label(move)), targets, MovePreimages.Delay.ANY);
    }

    /** Returns the idle turns of an own marking, each as the positions of its moves. */
    List<int[]> turnsOf(int marking) {
        List<Integer> cycle = preimages.scanFrom(markings.shapeOf(marking));
        if (cycle.isEmpty()) {
            return List.of();
        }
        List<int[]> turns = new ArrayList<>();
        extendPath(marking, marking, cycle, turns);
        return turns;
    }

    private void extendPath(int start, int last, List<Integer> cycle, List<int[]> turns) {
        for (int at = leaving.first(last); at < leaving.limit(last) && turns.size() < MOST_TURNS; at++) {
            int label = leaving.label(at);
            int target = leaving.end(at);
            boolean closes = path.size() + 1 == cycle.size();
            if ((closes ? target == start : target < markings.ownCount())
                    && takes.test(label)
                    && preimages.resetsOnlyScan(markings.shapeOf(start), labels.effectOf(label))
                    && labels.transitionsOf(label).contains(cycle.get(path.size()))) {
                path.add(at);
                if (closes) {
                    turns.add(path.toIntArray());
                } else {
                    extendPath(start, target, cycle, turns);
                }
                path.popInt();
            }
        }
    }
}
