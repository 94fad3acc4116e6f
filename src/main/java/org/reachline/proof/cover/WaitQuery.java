package org.reachline.proof.cover;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.ordering.DisjointSets;

/**
 * Asks for a bound on the times of a {@code leads to}. The observer's clock runs from the oldest open wait's start for the longest time,
 * and from the newest one's for the shortest. A bound on the longest shows that no wait ends at rest, takes time for ever, or is caught in
 * a loop of urgent switches. It says nothing of steps that repeat in no time.
 *
 * @param shortest whether the bound is a lower one
 * @param limit the search ends without a proof once the bound is beyond this
 * @param zonesOutside the most zones of a marking while no wait is open
 * @param zonesInside the same during a wait. One hull there loses how the wait's time relates to the other clocks.
 * @param turns serves only an upper bound
 */
public record WaitQuery(
        WaitSides sides, boolean shortest, long limit, int zonesOutside, int zonesInside, UserTurns turns)
        implements CoverQuery<WaitQuery.TimeBound>, BreakableQuery {
    private static final int CLOSED = 0;

    /** The {@link UserTurns} that have ended within the wait are added to it. */
    private static final int OPEN = 1;

    public WaitQuery(WaitSides sides, boolean shortest, long limit, int zonesOutside, int zonesInside) {
        this(sides, shortest, limit, zonesOutside, zonesInside, UserTurns.NONE);
    }

    /** The time means nothing unless it is proved. A lower bound of {@link Long#MAX_VALUE} says that no response comes.
     *
     * @param oldest for an upper bound that is proved, the greatest age of a wait in each mode, also of one that a switch carries there only to answer it
     * @param lateMode the mode of a marking in which a wait has passed an upper limit, or {@link CoverQuery#NONE}
     * @param lateTokens that marking
     */
    public record TimeBound(boolean proved, long time, List<Integer> oldest, int lateMode, List<Integer> lateTokens) {}

    @Override
    public Class<TimeBound> answerType() {
        return TimeBound.class;
    }

    @Override
    public TimeBound answer(CoverSearch search) {
        CoverGraph graph = search.newSortedGraph(horizon(), sides.fixed(turns.underWay()));
        Watch watch = shortest ? new ShortestWatch(this, graph) : new LongestWatch(this, graph);
        search.run(graph, watch);
        if (watch.late == NONE) {
            return new TimeBound(
                    watch.isProved(), watch.time, Ints.asList(inAllImages(watch.oldest, graph)), NONE, List.of());
        }
        CoverRun.Visit late = graph.visit(watch.late);
        return new TimeBound(false, watch.time, List.of(), late.mode(), Ints.asList(late.tokens()));
    }

    /** A sorted marking also stands for those of the modes that swaps exchange its own with. */
    private static int[] inAllImages(int[] oldest, CoverGraph graph) {
        DisjointSets alike = new DisjointSets(oldest.length);
        graph.symmetry.swaps.forEach(
                swap -> IntStream.range(0, oldest.length).forEach(mode -> alike.join(mode, swap.modes()[mode])));
        int[] byLeast = new int[oldest.length];
        IntStream.range(0, oldest.length)
                .forEach(mode ->
                        byLeast[alike.leastWith(mode)] = Math.max(byLeast[alike.leastWith(mode)], oldest[mode]));
        return IntStream.range(0, oldest.length)
                .map(mode -> byLeast[alike.leastWith(mode)])
                .toArray();
    }

    @Override
    public int mostZones() {
        return zonesOutside * zonesInside;
    }

    @Override
    public long horizon() {
        return limit == Long.MAX_VALUE ? 0 : limit;
    }

    RunObserver newObserverOfRuns(CoverGraph graph) {
        return shortest ? new ShortestWatch(this, graph) : new LateWatch(this, graph);
    }

    private abstract static class Watch implements RunObserver {
        final WaitQuery query;
        final WaitSides sides;
        final CoverGraph graph;
        final int[] oldest;
        long time;
        int late = NONE;

        Watch(WaitQuery query, CoverGraph graph) {
            this.query = query;
            this.graph = graph;
            sides = query.sides;
            oldest = new int[graph.net.modes().size()];
        }

        boolean isProved() {
            return !hasSeenEnough();
        }

        @Override
        public int tagAt(int entry) {
            return sides.beginsIn(graph, entry) && !graph.holds(sides.answers(), entry) ? OPEN : CLOSED;
        }

        @Override
        public int tagAfter(int tag, int source, CoverMove move, int target) {
            if (graph.holds(sides.answers(), target)) {
                return CLOSED;
            }
            boolean goesOn = tag >= OPEN && sides.continues(move);
            boolean begins = sides.beginsIn(graph, target)
                    || (sides.triggers(graph, source, move) && !sides.answersItself(graph, source, move));
            if (begins && (query.shortest || !goesOn)) {
                return OPEN | RESTART;
            }
            return goesOn ? OPEN + query.turns.endedAfter(tag - OPEN, graph, source, move, target) : CLOSED;
        }

        @Override
        public boolean hasClock(int tag) {
            return tag >= OPEN;
        }

        @Override
        public int mostZones(int tag) {
            return tag >= OPEN ? query.zonesInside : query.zonesOutside;
        }
    }

    private static final class LongestWatch extends Watch {
        private final MutableGraph<Integer> urgentSwitches =
                GraphBuilder.directed().allowsSelfLoops(true).build();

        LongestWatch(WaitQuery query, CoverGraph graph) {
            super(query, graph);
        }

        private static boolean goesOn(int after) {
            return after >= OPEN && after < RESTART;
        }

        @Override
        public boolean allows(int target, int after, int[] moments, int rows) {
            return !goesOn(after)
                    || query.turns.allow(after - OPEN, graph, target, OpenZones.highest(moments, rows, rows - 1));
        }

        @Override
        public void moved(int tag, int source, CoverMove move, int target, int after, int[] moments, int rows) {
            if (move.mayLoop() && tag >= OPEN && goesOn(after)) {
                urgentSwitches.putEdge(source, target);
            }
            if (tag >= OPEN && move.change() != null && sides.continues(move)) {
                int mode = graph.mode(target);
                oldest[mode] = Math.max(oldest[mode], OpenZones.highest(moments, rows, rows - 1));
            }
        }

        @Override
        public void reached(int tag, int marking, int[] moments, int rows) {
            if (tag >= OPEN) {
                int age = OpenZones.highest(moments, rows, rows - 1);
                int mode = graph.mode(marking);
                oldest[mode] = Math.max(oldest[mode], age);
                time = Math.max(time, age);
                late = late == NONE && hasSeenEnough() ? marking : late;
                OpenZones.dropLowerBounds(moments, rows, rows - 1);
            }
        }

        @Override
        public boolean hasSeenEnough() {
            return time > Math.min(query.limit, CoverNet.LONGEST_TIME);
        }

        @Override
        boolean isProved() {
            return super.isProved() && !Graphs.hasCycle(urgentSwitches);
        }
    }

    /** Waits for a move that is made too late, since a run ends with a move, or for a marking in which a wait can last for ever. */
    private static final class LateWatch extends Watch {
        LateWatch(WaitQuery query, CoverGraph graph) {
            super(query, graph);
        }

        @Override
        public void moved(int tag, int source, CoverMove move, int target, int after, int[] moments, int rows) {
            if (tag >= OPEN) {
                time = Math.max(time, OpenZones.highest(moments, rows, rows - 1));
            }
        }

        @Override
        public void reached(int tag, int marking, int[] moments, int rows) {
            if (tag >= OPEN) {
                time = OpenZones.highest(moments, rows, rows - 1) == OpenZones.INFINITE ? OpenZones.INFINITE : time;
                OpenZones.dropLowerBounds(moments, rows, rows - 1);
            }
        }

        @Override
        public boolean hasSeenEnough() {
            return time > Math.min(query.limit, CoverNet.LONGEST_TIME);
        }

        @Override
        public boolean seeksLongTimes() {
            return true;
        }
    }

    private static final class ShortestWatch extends Watch {
        ShortestWatch(WaitQuery query, CoverGraph graph) {
            super(query, graph);
            time = Long.MAX_VALUE;
        }

        @Override
        public void moved(int tag, int source, CoverMove move, int target, int after, int[] moments, int rows) {
            boolean mayAnswer = graph.holds(sides.mayAnswer(), target);
            if (sides.triggers(graph, source, move) && (mayAnswer || sides.answersItself(graph, source, move))) {
                time = 0;
            } else if (tag >= OPEN && (move.has(sides.response()) || (mayAnswer && sides.continues(move)))) {
                time = Math.min(time, OpenZones.lowest(moments, rows - 1));
            }
        }

        @Override
        public void reached(int tag, int marking, int[] moments, int rows) {
            if (tag >= OPEN) {
                OpenZones.raiseUpperBounds(moments, rows, rows - 1, OpenZones.INFINITE);
            }
        }

        @Override
        public boolean hasSeenEnough() {
            return time < query.limit;
        }
    }
}
