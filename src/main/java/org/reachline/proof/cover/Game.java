package org.reachline.proof.cover;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.reachline.proof.cover.PathFormula.CanReach;

/**
 * Finds markings of a cover from each of whose real states some real path reaches a goal. A cover has more paths than the model, so a path in
 * it shows nothing. A <i>prover</i> must win against an opponent who decides all that the cover does not know. It has three ways.
 *
 * <ul>
 *   <li>It takes a sure option or switch at once.
 *   <li>It lets the line run by itself: no switch, no {@code anytime} step, and each step when it is due. The opponent then picks the time
 *       and the group of each step, and the prover a step within that group, or another starter with the same windows. Time diverges on such a run. So the run must leave any set
 *       of markings in which one clock has a bound and does not restart. If an operator's step waits for that clock, the prover takes it
 *       once the clock has come so far.
 *   <li>It follows a {@link SurePath}, whose steps the opponent picks.
 * </ul>
 *
 * <p>Edges rename their targets, so it plays for all renamings of the goal at once. Use once, on one thread.
 */
final class Game {
    final Arena arena;
    final Orbit<CanReach> goals;
    final boolean switching;

    /** By goal. */
    final List<BitSet> through;

    final List<BitSet> won;

    /** Each goal and marking that has been won, in that order. */
    final IntArrayList gains = new IntArrayList();

    private final CoverGraph graph;
    private final int[][] signals;

    /** Tells the {@code anytime} steps that the prover may take. */
    private IntPredicate isAllowed = _ -> true;

    /** @param surely gives the markings in which an operand surely holds */
    Game(Arena arena, Orbit<CanReach> goals, Function<PathFormula, BitSet> surely, boolean switching) {
        this.arena = arena;
        this.goals = goals;
        this.switching = switching;
        graph = arena.graph;
        through = goals.members.stream().map(CanReach::through).map(surely).toList();
        signals = goals.members.stream()
                .map(member -> Ints.toArray(member.signals()))
                .toArray(int[][]::new);
        won = goals.members.stream()
                .map(member -> (BitSet) surely.apply(member.goal()).clone())
                .toList();
    }

    /** Returns the markings for each goal. */
    List<BitSet> solve() {
        play(graph.net.surePaths());
        return won;
    }

    /**
     * Plays with no {@code anytime} step but those with some signals, and with the cover's sure paths. It adopts each only once that wins more.
     *
     * @return the indexes of those that it has adopted, with the paths counted first
     */
    BitSet solveSparingly(List<Integer> operators) {
        List<SurePath> paths = graph.net.surePaths();
        BitSet adopted = new BitSet();
        isAllowed = edge -> adopted.stream()
                .anyMatch(index -> index >= paths.size() && graph.move(edge).has(operators.get(index - paths.size())));
        play(List.of());
        for (int before = -1; before != adopted.cardinality(); ) {
            before = adopted.cardinality();
            for (int index = 0; index < paths.size() + operators.size() && !isAllWon(); index++) {
                if (!adopted.get(index)) {
                    int gained = gains.size();
                    adopted.set(index);
                    play(adopted.get(0, paths.size()).stream()
                            .mapToObj(paths::get)
                            .toList());
                    adopted.set(index, gains.size() > gained);
                }
            }
        }
        return adopted;
    }

    private void play(List<SurePath> paths) {
        var _ = arena.meter.briefly(() -> {
            arena.meter.charge(
                    goals.size() * SearchMeter.bytesOf(arena.reached) + gains.size() / 2L * Arena.BYTES_PER_PAIR);
            winAll(paths);
            return won;
        });
    }

    private void winAll(List<SurePath> paths) {
        for (int goal = 0; goal < goals.size(); goal++) {
            int own = goal;
            arena.where(marking -> !won.get(own).get(marking) && winsByOneMove(own, marking)).stream()
                    .forEach(marking -> win(own, marking));
        }
        List<ForcedRuns> ways = waysWith(paths);
        for (int before = -1; before != gains.size(); ) {
            before = gains.size();
            for (int way = 0; way < ways.size() && !isAllWon(); way++) {
                ways.get(way).advance();
            }
        }
    }

    private boolean isAllWon() {
        return won.stream().allMatch(own -> own.cardinality() == arena.reachedCount);
    }

    private List<ForcedRuns> waysWith(List<SurePath> paths) {
        List<ForcedRuns.Way> all = new ArrayList<>();
        for (int goal = 0; goal < goals.size(); goal++) {
            for (int place : Sets.union(arena.stoppedBy.keySet(), arena.waitingOn.keySet())) {
                all.add(new ForcedRuns.Way(goal, place, null));
            }
            for (SurePath path : paths) {
                all.add(new ForcedRuns.Way(goal, CoverQuery.NONE, path));
            }
        }
        List<ForcedRuns> ways = new ArrayList<>();
        Set<ForcedRuns.Way> seen = new HashSet<>();
        IntArrayList added = new IntArrayList();
        for (ForcedRuns.Way way : all) {
            if (!seen.contains(way)) {
                ways.add(new ForcedRuns(this, way, added));
                seen.addAll(ways.getLast().ways.members);
            }
        }
        return ways;
    }

    /** Notes that a marking is won, and so is each that then wins by one move. */
    void win(int goal, int marking) {
        int next = gains.size();
        note(goal, marking);
        for (; next < gains.size(); next += 2) {
            arena.forEachSource(goals, gains.getInt(next), gains.getInt(next + 1), (own, source) -> {
                if (!won.get(own).get(source) && winsByOneMove(own, source)) {
                    note(own, source);
                }
            });
        }
    }

    private void note(int goal, int marking) {
        if (!won.get(goal).get(marking)) {
            won.get(goal).set(marking);
            arena.meter.charge(Arena.BYTES_PER_PAIR);
            gains.add(goal);
            gains.add(marking);
        }
    }

    /** Whether each group of a marking's steps with a signal has a step that wins. It is asked once the game for a single goal is solved. */
    boolean winsAfter(int signal, int marking) {
        return eachGroupWins(
                marking,
                graph.firstEdge(marking),
                graph.firstEdge(marking + 1),
                edge -> graph.move(edge).has(signal),
                edge -> wins(0, edge));
    }

    private boolean winsByOneMove(int goal, int marking) {
        IntPredicate wins = edge -> wins(goal, edge);
        return through.get(goal).get(marking)
                && (hasWinningOption(marking, graph::isSure, wins)
                        || (switching && arena.anyEdge(marking, edge -> graph.isSure(edge) && switchWins(goal, edge)))
                        || (arena.limited.get(marking)
                                && runsByItself(marking)
                                && eachNaturalGroupWins(marking, wins)));
    }

    boolean runsByItself(int marking) {
        return !graph.mayBeFrozen(marking)
                && graph.net.modes().get(graph.mode(marking)).timeDiverges();
    }

    boolean eachNaturalGroupWins(int marking, IntPredicate wins) {
        int first = graph.firstEdge(marking);
        int last = graph.firstEdge(marking + 1);
        for (int edge = first, end; edge < last; edge = end) {
            end = arena.endOfGroup(marking, edge);
            if (graph.move(edge).natural()
                    && !eachGroupWins(marking, edge, end, _ -> true, wins)
                    && !hasWinningRival(marking, graph.move(edge), wins)) {
                return false;
            }
        }
        return true;
    }

    /** Whether the prover wins by another starter that is due whenever a move's is, whatever that forces. */
    private boolean hasWinningRival(int marking, CoverMove move, IntPredicate wins) {
        return move.timer() != CoverQuery.NONE
                && arena.anyEdge(
                        marking,
                        rival -> graph.move(rival).timer() == move.timer()
                                && graph.move(rival).starter() != move.starter()
                                && eachGroupWins(
                                        marking,
                                        graph.firstEdge(marking),
                                        graph.firstEdge(marking + 1),
                                        edge -> graph.move(edge).starter()
                                                == graph.move(rival).starter(),
                                        wins));
    }

    boolean hasWinningOption(int marking, IntPredicate usable, IntPredicate wins) {
        int last = graph.firstEdge(marking + 1);
        for (int edge = graph.firstEdge(marking), end; edge < last; edge = end) {
            end = edge + 1;
            if (usable.test(edge) && graph.move(edge).change() == null) {
                CoverMove move = graph.move(edge);
                while (end < last && graph.move(end).option() == move.option()) {
                    end++;
                }
                if ((move.natural() || isAllowed.test(edge)) && eachGroupWins(marking, edge, end, _ -> true, wins)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether an edge is a switch behind which a goal is won. */
    boolean switchWins(int goal, int edge) {
        CoverSwitch change = graph.move(edge).change();
        if (change == null || change.target() != CoverSwitch.EXIT) {
            return change != null && arena.isTaken(edge) && wins(goal, edge);
        }
        int winningExits = goals.members.get(goal).winningExits();
        return winningExits != CoverQuery.NONE && change.marks().get(winningExits);
    }

    /** Looks at the groups among some edges in which the opponent has a taken edge to pick. */
    private boolean eachGroupWins(int marking, int first, int last, IntPredicate opponents, IntPredicate winning) {
        for (int edge = first; edge < last; ) {
            int end = arena.endOfGroup(marking, edge);
            boolean picked = false;
            boolean wins = false;
            for (; edge < end; edge++) {
                if (arena.isTaken(edge)) {
                    picked |= opponents.test(edge);
                    wins = wins || winning.test(edge);
                }
            }
            if (picked && !wins) {
                return false;
            }
        }
        return true;
    }

    /** Whether a taken edge reaches a goal, or a marking from which that is won. */
    boolean wins(int goal, int edge) {
        if (won.get(goals.after(graph.renaming(edge), goal)).get(graph.knownTarget(edge))) {
            return true;
        }
        for (int signal : signals[goal]) {
            if (graph.move(edge).has(signal)) {
                return true;
            }
        }
        return false;
    }
}
