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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.proof.cover.PathFormula.CanReach;

/**
 * Finds markings of a cover from each of whose real states some real path reaches a goal. A cover has more paths than the model, so a path in
 * it shows nothing. A <i>prover</i> must win against an opponent who decides all that the cover does not know. It has two ways.
 *
 * <ul>
 *   <li>It takes a sure option or switch at once.
 *   <li>It lets the line run by itself: no switch, no {@code anytime} step, and each step when it is due. The opponent then picks the time
 *       and the group of each step, and the prover a step within that group. Time diverges on such a run. So the run must leave any set
 *       of markings in which one clock has a bound and does not restart. If an operator's step waits for that clock, the prover takes it
 *       once the clock has come so far.
 * </ul>
 *
 * <p>Edges rename their targets, so it plays for all renamings of the goal at once, and follows the clock through them. Use once, on one thread.
 */
final class Game {
    private final Arena arena;
    private final CoverGraph graph;
    private final Orbit<CanReach> goals;
    private final boolean switching;
    private final IntPredicate isSure;
    private final IntPredicate isSureAndNatural;

    /** By goal. */
    private final List<BitSet> through;

    private final int[][] signals;
    private final List<BitSet> won;

    /** While sets are tried, each one's markings, and its goal and clock. */
    private List<BitSet> held = List.of();

    private @Nullable Orbit<Hold> holds;

    /** The goal that the tests of edges are about, and its index among the holds while there are any. */
    private int goal;

    private int hold;

    /** A goal, and the place whose clock forces a run out of a set. */
    private record Hold(int goal, int place) {}

    /** @param surely gives the markings in which an operand surely holds */
    Game(Arena arena, Orbit<CanReach> goals, Function<PathFormula, BitSet> surely, boolean switching) {
        this.arena = arena;
        this.goals = goals;
        this.switching = switching;
        graph = arena.graph;
        isSure = graph::isSure;
        isSureAndNatural = edge -> graph.isSure(edge) && graph.move(edge).natural();
        through = goals.members.stream().map(CanReach::through).map(surely).toList();
        signals = goals.members.stream()
                .map(member -> Ints.toArray(member.signals()))
                .toArray(int[][]::new);
        won = goals.members.stream()
                .map(member -> (BitSet) surely.apply(member.goal()).clone())
                .toList();
    }

    private Orbit<Hold> holdsOf(Hold first) {
        return new Orbit<>(
                graph.symmetry,
                first,
                (renaming, own) -> new Hold(
                        goals.indexOf(renaming.of(goals.members.get(own.goal))), renaming.places()[own.place]));
    }

    /** Returns the markings for each goal. */
    List<BitSet> solve() {
        IntStream.range(0, goals.size())
                .forEach(member -> won.get(member).or(arena.where(marking -> winsByOneMove(member, marking))));
        arena.spread(goals, won, won, this::winsByOneMove);
        List<Orbit<Hold>> orbits = allHolds();
        for (boolean gaining = true; gaining && !isAllWon(); ) {
            gaining = false;
            for (Orbit<Hold> some : orbits) {
                List<BitSet> forced = forcedOutBy(some);
                if (!forced.stream().allMatch(BitSet::isEmpty)) {
                    IntStream.range(0, goals.size())
                            .forEach(member -> won.get(member).or(forced.get(member)));
                    arena.spread(goals, won, forced, this::winsByOneMove);
                    gaining = true;
                }
            }
        }
        return won;
    }

    private boolean isAllWon() {
        return won.stream().allMatch(own -> own.cardinality() == arena.reached.cardinality());
    }

    private List<Orbit<Hold>> allHolds() {
        List<Orbit<Hold>> orbits = new ArrayList<>();
        Set<Hold> seen = new HashSet<>();
        for (int place : Sets.union(arena.stoppedBy.keySet(), arena.waitingOn.keySet())) {
            for (int member = 0; member < goals.size(); member++) {
                if (!seen.contains(new Hold(member, place))) {
                    orbits.add(holdsOf(new Hold(member, place)));
                    seen.addAll(orbits.getLast().members);
                }
            }
        }
        return orbits;
    }

    /** Whether each group of a marking's steps with a signal has a step that wins. It is asked once the game for a single goal is solved. */
    boolean winsAfter(int signal, int marking) {
        return eachGroupWins(
                marking,
                graph.firstEdge(marking),
                graph.firstEdge(marking + 1),
                edge -> graph.move(edge).has(signal));
    }

    private boolean winsByOneMove(int member, int marking) {
        goal = member;
        return through.get(goal).get(marking)
                && (hasWinningOption(marking, isSure)
                        || hasWinningSwitch(marking)
                        || (arena.limited.get(marking) && runsByItself(marking) && eachNaturalGroupWins(marking)));
    }

    private boolean runsByItself(int marking) {
        return !graph.mayBeFrozen(marking)
                && graph.net.modes().get(graph.mode(marking)).timeDiverges();
    }

    /** Returns for each goal the largest set of further markings that a run stays in, without restarting one clock, until it wins. */
    private List<BitSet> forcedOutBy(Orbit<Hold> some) {
        holds = some;
        held = some.members.stream().map(this::candidatesOf).toList();
        IntArrayList dropped = new IntArrayList();
        Arena.MemberAction dropUnlessHeld = (member, marking) -> {
            if (held.get(member).get(marking) && !isHeld(some.members.get(member), member, marking)) {
                held.get(member).clear(marking);
                dropped.push(marking);
                dropped.push(member);
            }
        };
        for (int member = 0; member < some.size(); member++) {
            BitSet own = held.get(member);
            arena.search.spend(own.cardinality());
            for (int marking = own.nextSetBit(0); marking >= 0; marking = own.nextSetBit(marking + 1)) {
                dropUnlessHeld.accept(member, marking);
            }
        }
        while (!dropped.isEmpty()) {
            arena.forEachSource(some, dropped.popInt(), dropped.popInt(), dropUnlessHeld);
        }
        holds = null;
        List<BitSet> forced = Stream.generate(BitSet::new).limit(goals.size()).toList();
        IntStream.range(0, some.size())
                .forEach(member -> forced.get(some.members.get(member).goal).or(held.get(member)));
        return forced;
    }

    private BitSet candidatesOf(Hold own) {
        BitSet candidates =
                (BitSet) arena.stoppedBy.getOrDefault(own.place, new BitSet()).clone();
        candidates.or(arena.waitingOn.getOrDefault(own.place, new BitSet()));
        candidates.and(through.get(own.goal));
        candidates.andNot(won.get(own.goal));
        return candidates;
    }

    private boolean isHeld(Hold own, int index, int marking) {
        goal = own.goal;
        hold = index;
        BitSet stopped = arena.stoppedBy.get(own.place);
        return runsByItself(marking)
                && (eachNaturalGroupWins(marking) || hasWinningOption(marking, isSureAndNatural))
                && ((stopped != null && stopped.get(marking))
                        || hasWinningOption(
                                marking,
                                edge -> graph.isLate(edge) && graph.move(edge).waitsOn() == own.place));
    }

    private boolean eachNaturalGroupWins(int marking) {
        return eachGroupWins(
                marking,
                graph.firstEdge(marking),
                graph.firstEdge(marking + 1),
                edge -> graph.move(edge).natural());
    }

    private boolean hasWinningOption(int marking, IntPredicate usable) {
        int last = graph.firstEdge(marking + 1);
        for (int edge = graph.firstEdge(marking), end; edge < last; edge = end) {
            CoverMove move = graph.move(edge);
            end = edge + 1;
            if (usable.test(edge) && move.change() == null) {
                while (end < last && graph.move(end).option() == move.option()) {
                    end++;
                }
                if (eachGroupWins(marking, edge, end, _ -> true)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean hasWinningSwitch(int marking) {
        int winningExits = goals.members.get(goal).winningExits();
        return switching
                && arena.anyEdge(marking, edge -> {
                    CoverSwitch change = graph.move(edge).change();
                    if (change == null || !graph.isSure(edge)) {
                        return false;
                    }
                    return change.target() == CoverSwitch.EXIT
                            ? winningExits != CoverQuery.NONE && change.marks().get(winningExits)
                            : arena.isTaken(edge) && leadsToWon(edge);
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
        CoverMove move = graph.move(edge);
        if (leadsToWon(edge)
                || (holds != null
                        && held.get(holds.after(graph.renaming(edge), hold)).get(graph.knownTarget(edge))
                        && !move.restarts().get(holds.members.get(hold).place))) {
            return true;
        }
        for (int signal : signals[goal]) {
            if (move.has(signal)) {
                return true;
            }
        }
        return false;
    }

    private boolean leadsToWon(int edge) {
        return won.get(goals.after(graph.renaming(edge), goal)).get(graph.knownTarget(edge));
    }
}
