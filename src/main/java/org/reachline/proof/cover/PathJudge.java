package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.reachline.proof.cover.PathFormula.All;
import org.reachline.proof.cover.PathFormula.CanReach;
import org.reachline.proof.cover.PathFormula.CanReachAfter;
import org.reachline.proof.cover.PathFormula.Fact;
import org.reachline.proof.cover.PathFormula.FairSignals;
import org.reachline.proof.cover.PathFormula.FallsDue;
import org.reachline.proof.cover.PathFormula.FollowsFrom;
import org.reachline.proof.cover.PathFormula.HasEdge;
import org.reachline.proof.cover.PathFormula.HasFairPath;
import org.reachline.proof.cover.PathFormula.MovesOrEnds;
import org.reachline.proof.cover.PathFormula.MustReach;
import org.reachline.proof.cover.PathFormula.Negation;
import org.reachline.proof.cover.PathFormula.OnNoLoop;
import org.reachline.proof.cover.PathFormula.Settles;
import org.reachline.proof.cover.PathFormula.Unknown;
import org.reachline.proof.cover.PathFormula.WaitsEnd;

/**
 * Finds the markings of a cover in all of whose real states a {@link PathFormula} holds, and those in some of whose it may. Either set
 * errs to its safe side. One thread uses it at a time.
 */
final class PathJudge {
    private final Arena arena;
    private final CoverGraph graph;
    private final boolean switching;
    private final Map<PathFormula, BitSet> known = new HashMap<>();
    private final Map<FairSignals, EndlessPaths> endless = new HashMap<>();

    /** @param switching whether paths may take switches */
    PathJudge(Arena arena, boolean switching) {
        this.arena = arena;
        this.switching = switching;
        graph = arena.graph;
    }

    /** Callers do not change the set. */
    BitSet surely(PathFormula formula) {
        BitSet holding = known.get(formula);
        if (holding == null) {
            holding = findSurely(formula);
            known.put(formula, arena.kept(holding));
        }
        return holding;
    }

    private BitSet findSurely(PathFormula formula) {
        return switch (formula) {
            case Fact(int fact, int _) -> arena.where(marking -> graph.holds(fact, marking));
            case Unknown() -> new BitSet();
            case FallsDue() -> arena.where(marking -> arena.limited.get(marking) && !graph.mayBeFrozen(marking));
            case HasEdge() ->
                arena.where(marking -> arena.limited.get(marking)
                        || arena.anyEdge(
                                marking, edge -> graph.isLate(edge) || (graph.isSure(edge) && isOnPaths(edge))));
            case FollowsFrom(PathFormula sufficient) -> surely(sufficient);
            case Negation(PathFormula operand) -> arena.allBut(maybe(operand));
            case All(List<PathFormula> operands) ->
                common(operands.stream().map(this::surely).toList());
            case CanReach reach -> surelyReaching(reach);
            case CanReachAfter(int signal, List<Integer> goals) -> {
                Game game =
                        gameOf(new CanReach(PathFormula.TRUE, new Negation(PathFormula.TRUE), goals, CoverQuery.NONE));
                game.solve();
                yield arena.where(marking -> game.winsAfter(signal, marking));
            }
            case MustReach(PathFormula goal, FairSignals fairness) -> mustReach(goal, fairness);
            case MovesOrEnds ends ->
                arena.where(marking -> !arena.anyEdge(marking, edge -> isPossible(edge) && !movesOrEnds(edge, ends)));
            case HasFairPath(FairSignals fairness, List<Integer> unavoidable, int escape) ->
                FairPaths.from(
                        arena,
                        withRenamings(fairness),
                        withRenamings(unavoidable),
                        withAllRenamingsOf(escape),
                        switching);
            case OnNoLoop(int signal, int barred, int switches) ->
                arena.allBut(EndlessPaths.loopsWith(signal, arena, edge -> {
                    CoverSwitch change = graph.move(edge).change();
                    return change == null
                            ? !graph.move(edge).has(barred)
                            : change.marks().get(switches);
                }));
            case Settles settles -> settling(settles);
            case WaitsEnd(WaitSides sides, FairSignals fairness) -> waitsEnd(sides, fairness);
        };
    }

    BitSet maybe(PathFormula formula) {
        return switch (formula) {
            case Fact(int _, int fact) -> arena.where(marking -> graph.holds(fact, marking));
            case Negation(PathFormula operand) -> arena.allBut(surely(operand));
            case All(List<PathFormula> operands) ->
                common(operands.stream().map(this::maybe).toList());
            case CanReach reach -> maybeReaching(reach);
            case Unknown _,
                    MovesOrEnds _,
                    HasFairPath _,
                    FollowsFrom _,
                    FallsDue _,
                    HasEdge _,
                    CanReachAfter _,
                    Settles _,
                    OnNoLoop _,
                    MustReach _,
                    WaitsEnd _ -> arena.reached;
        };
    }

    /** Its signals are sorted, as those of its renamings are. */
    private Orbit<CanReach> orbitOf(CanReach reach) {
        return new Orbit<>(
                graph.symmetry,
                graph.symmetry.isTrivial()
                        ? reach
                        : graph.symmetry.renaming(Symmetry.IDENTITY).of(reach),
                CoverRenaming::of);
    }

    private Game gameOf(CanReach reach) {
        return new Game(arena, orbitOf(reach), this::surely, switching);
    }

    private BitSet surelyReaching(CanReach reach) {
        Game game = gameOf(reach);
        List<BitSet> won = game.solve();
        IntStream.range(0, won.size())
                .forEach(member -> known.put(game.goals.members.get(member), arena.kept(won.get(member))));
        return won.getFirst();
    }

    private BitSet settling(Settles settles) {
        EndlessPaths paths = endless.computeIfAbsent(
                settles.fairness(), lines -> EndlessPaths.among(arena, arena.reached, edge -> !isSwitch(edge), lines));
        BitSet restless = arena.where(marking -> paths.divergent.get(marking)
                && ((settles.fact() != CoverQuery.NONE && !graph.holds(settles.fact(), marking))
                        || arena.anyEdge(
                                marking,
                                edge -> paths.repeating.get(edge)
                                        && graph.move(edge).has(settles.signal()))));
        return arena.allBut(arena.reaching(restless, arena.reached, edge -> !isSwitch(edge)));
    }

    private BitSet maybeReaching(CanReach reach) {
        Orbit<CanReach> orbit = orbitOf(reach);
        List<BitSet> passable =
                orbit.members.stream().map(member -> maybe(member.through())).toList();
        List<BitSet> goals = IntStream.range(0, orbit.size())
                .mapToObj(member -> maybeAtGoal(orbit.members.get(member), passable.get(member)))
                .toList();
        return arena.reaching(orbit, goals, passable, this::isOnPaths).getFirst();
    }

    private BitSet maybeAtGoal(CanReach reach, BitSet passable) {
        BitSet goals = arena.where(marking -> passable.get(marking)
                && arena.anyEdge(
                        marking,
                        edge -> leaves(edge)
                                || (arena.isTaken(edge)
                                        && reach.signals().stream().anyMatch(graph.move(edge)::has))));
        goals.or(maybe(reach.goal()));
        return goals;
    }

    private BitSet withAllRenamingsOf(int fact) {
        List<Integer> all = new Orbit<>(graph.symmetry, fact, CoverRenaming::fact).members;
        return arena.where(
                marking -> fact != CoverQuery.NONE && all.stream().allMatch(own -> graph.holds(own, marking)));
    }

    /** More lines only make a fair path harder to show. */
    private FairSignals withRenamings(FairSignals lines) {
        return new FairSignals(withRenamings(lines.fair()), withRenamings(lines.rare()), List.of());
    }

    private List<Integer> withRenamings(List<Integer> signals) {
        return signals.stream()
                .flatMap(signal -> new Orbit<>(graph.symmetry, signal, CoverRenaming::signal).members.stream())
                .distinct()
                .toList();
    }

    private BitSet common(List<BitSet> sets) {
        BitSet common = (BitSet) arena.reached.clone();
        sets.forEach(common::and);
        return common;
    }

    private boolean isPossible(int edge) {
        return arena.isTaken(edge) || graph.move(edge).isExit();
    }

    private boolean movesOrEnds(int edge, MovesOrEnds ends) {
        CoverMove move = graph.move(edge);
        if (move.isExit()) {
            return requireNonNull(move.change()).marks().get(ends.endingExits());
        }
        int target = graph.knownTarget(edge);
        int planned = graph.symmetry.renaming(graph.renaming(edge)).fact(ends.planned());
        return move.natural() || (graph.holds(planned, target) && !arena.anyEdge(target, this::isPossible));
    }

    private boolean isSwitch(int edge) {
        return graph.move(edge).change() != null;
    }

    private boolean isOnPaths(int edge) {
        return switching || !isSwitch(edge);
    }

    /** Nothing is known of what follows an exit. */
    private boolean leaves(int edge) {
        return switching && graph.move(edge).isExit();
    }

    /** Without switches, a path may end where an urgent one is open. With them, it may take them for ever in no time. */
    private BitSet mustReach(PathFormula goal, FairSignals fairness) {
        BitSet ends =
                arena.where(marking -> switching ? arena.anyEdge(marking, this::leaves) : graph.mayBeFrozen(marking));
        return arena.allBut(
                EndlessPaths.from(arena, arena.allBut(surely(goal)), this::isOnPaths, this::isSwitch, ends, fairness));
    }

    private BitSet waitsEnd(WaitSides sides, FairSignals fairness) {
        IntPredicate urgent = edge -> graph.move(edge).mayLoop();
        BitSet endless = EndlessPaths.from(
                arena,
                arena.where(marking -> !graph.holds(sides.answers(), marking)),
                edge -> sides.continues(graph.move(edge)),
                urgent,
                new BitSet(),
                fairness);
        return arena.where(marking -> !(sides.beginsIn(graph, marking) && endless.get(marking))
                && !arena.anyEdge(
                        marking,
                        edge -> arena.isTaken(edge)
                                && sides.triggers(graph, marking, graph.move(edge))
                                && !sides.answersItself(graph, marking, graph.move(edge))
                                && endless.get(graph.knownTarget(edge))));
    }
}
