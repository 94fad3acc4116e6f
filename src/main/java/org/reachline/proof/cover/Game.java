package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Finds markings of a cover from each of whose real states some real path reaches a goal. A cover has more paths than the model, so a path in
 * it shows nothing. A <i>prover</i> must win against an opponent who decides all that the cover does not know. It has two ways.
 *
 * <ul>
 *   <li>It takes a sure option or switch at once.
 *   <li>It lets the line run by itself: no switch, no {@code anytime} step, and each step when it is due. The opponent then picks the time
 *       and the group of each step, and the prover a step within that group. Time diverges on such a run. So the run must leave any set
 *       of markings in which one clock has a bound and does not restart.
 * </ul>
 *
 * <p>Use once, on one thread.
 */
final class Game {
    private static final int NO_CLOCK = -1;

    private final Arena arena;
    private final CoverGraph graph;
    private final BitSet through;
    private final int[] signals;
    private final boolean switching;
    private final int winningExits;

    private final BitSet won;

    /** While a set is tried, its markings and the place whose clock forces the run out of it. */
    private BitSet held = new BitSet();

    private int clock = NO_CLOCK;

    /** A goal is one of some markings, a step with one of some signals, or an exit with some mark. */
    Game(Arena arena, BitSet through, BitSet goals, List<Integer> signals, boolean switching, int winningExits) {
        this.arena = arena;
        this.through = through;
        this.signals = signals.stream().mapToInt(Integer::intValue).toArray();
        this.switching = switching;
        this.winningExits = winningExits;
        graph = arena.graph;
        won = (BitSet) goals.clone();
    }

    BitSet solve() {
        won.or(arena.where(this::winsByOneMove));
        arena.spread(won, won, this::winsByOneMove);
        for (boolean gaining = true; gaining && won.cardinality() < arena.reached.cardinality(); ) {
            gaining = false;
            for (int place : arena.stoppedBy.keySet()) {
                BitSet forced = forcedOutBy(place);
                if (!forced.isEmpty()) {
                    won.or(forced);
                    arena.spread(won, forced, this::winsByOneMove);
                    gaining = true;
                }
            }
        }
        return won;
    }

    /** Whether each group of a marking's steps with a signal has a step that wins. It is asked once the game is solved. */
    boolean winsAfter(int signal, int marking) {
        return eachGroupWins(
                marking,
                graph.firstEdge(marking),
                graph.firstEdge(marking + 1),
                edge -> graph.move(edge).has(signal));
    }

    private boolean winsByOneMove(int marking) {
        return through.get(marking)
                && (hasWinningOption(marking, false)
                        || hasWinningSwitch(marking)
                        || (arena.limited.get(marking) && runsByItself(marking) && eachNaturalGroupWins(marking)));
    }

    private boolean runsByItself(int marking) {
        return !graph.mayBeFrozen(marking)
                && graph.net.modes().get(graph.mode(marking)).timeDiverges();
    }

    /** Returns the largest set of further markings that a run stays in, without restarting a place's clock, until it wins. */
    private BitSet forcedOutBy(int place) {
        clock = place;
        held = (BitSet) arena.stoppedBy.getOrDefault(place, new BitSet()).clone();
        held.and(through);
        held.andNot(won);
        IntArrayList dropped = new IntArrayList();
        arena.search.spend(held.cardinality());
        for (int marking = held.nextSetBit(0); marking >= 0; marking = held.nextSetBit(marking + 1)) {
            dropUnlessHeld(marking, dropped);
        }
        while (!dropped.isEmpty()) {
            arena.forEachSource(dropped.popInt(), source -> dropUnlessHeld(source, dropped));
        }
        clock = NO_CLOCK;
        return held;
    }

    private void dropUnlessHeld(int marking, IntArrayList dropped) {
        if (held.get(marking)
                && !(runsByItself(marking) && (eachNaturalGroupWins(marking) || hasWinningOption(marking, true)))) {
            held.clear(marking);
            dropped.add(marking);
        }
    }

    private boolean eachNaturalGroupWins(int marking) {
        return eachGroupWins(
                marking,
                graph.firstEdge(marking),
                graph.firstEdge(marking + 1),
                edge -> graph.move(edge).natural());
    }

    private boolean hasWinningOption(int marking, boolean onlyNatural) {
        int last = graph.firstEdge(marking + 1);
        for (int edge = graph.firstEdge(marking), end; edge < last; edge = end) {
            CoverMove move = graph.move(edge);
            end = edge + 1;
            if (graph.isSure(edge) && move.change() == null) {
                while (end < last && graph.move(end).option() == move.option()) {
                    end++;
                }
                if ((move.natural() || !onlyNatural) && eachGroupWins(marking, edge, end, _ -> true)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean hasWinningSwitch(int marking) {
        return switching
                && arena.anyEdge(marking, edge -> {
                    CoverSwitch change = graph.move(edge).change();
                    if (change == null || !graph.isSure(edge)) {
                        return false;
                    }
                    return change.target() == CoverSwitch.EXIT
                            ? winningExits != CoverQuery.NONE && change.marks().get(winningExits)
                            : arena.isTaken(edge) && won.get(graph.knownTarget(edge));
                });
    }

    /** Looks at the groups among some edges in which the opponent has a taken edge to pick. */
    private boolean eachGroupWins(int marking, int first, int last, IntPredicate opponents) {
        for (int edge = first; edge < last; ) {
            int end = arena.endOfGroup(marking, edge);
            boolean picked = false;
            boolean wins = false;
            for (; edge < end; edge++) {
                if (arena.isTaken(edge)) {
                    picked |= opponents.test(edge);
                    wins |= wins(edge);
                }
            }
            if (picked && !wins) {
                return false;
            }
        }
        return true;
    }

    private boolean wins(int edge) {
        int target = graph.knownTarget(edge);
        CoverMove move = graph.move(edge);
        if (won.get(target)
                || (clock != NO_CLOCK && held.get(target) && !move.restarts().get(clock))) {
            return true;
        }
        for (int signal : signals) {
            if (move.has(signal)) {
                return true;
            }
        }
        return false;
    }
}
