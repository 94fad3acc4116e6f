package org.reachline.proof.cover;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Comparator;
import java.util.List;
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

/** A renumbering that leaves a cover the same. Each array has the new index for each old one. Nobody changes them. */
record CoverRenaming(int[] places, int[] modes, int[] facts, int[] signals) {
    static CoverRenaming identityOf(CoverNet net) {
        CoverMode first = net.modes().getFirst();
        return new CoverRenaming(
                IntStream.range(0, net.placeCount()).toArray(),
                IntStream.range(0, net.modes().size()).toArray(),
                IntStream.range(0, first.facts().size()).toArray(),
                IntStream.range(0, first.signals().size()).toArray());
    }

    CoverRenaming andThen(CoverRenaming next) {
        return new CoverRenaming(
                images(places, next.places),
                images(modes, next.modes),
                images(facts, next.facts),
                images(signals, next.signals));
    }

    private static int[] images(int[] indexes, int[] map) {
        return IntStream.of(indexes).map(index -> map[index]).toArray();
    }

    /** Returns all its numbers, so that equal renamings have equal lists. */
    List<Integer> numbers() {
        return IntArrayList.wrap(Ints.concat(places, modes, facts, signals));
    }

    int fact(int fact) {
        return fact == CoverQuery.NONE ? fact : facts[fact];
    }

    int signal(int signal) {
        return signal == CoverQuery.NONE ? signal : signals[signal];
    }

    /** Whether {@link PathJudge} can judge a formula among markings that stand for their renamings too. */
    static boolean suits(PathFormula formula) {
        return switch (formula) {
            case Fact _, Unknown _, FallsDue _, HasEdge _, MovesOrEnds _, HasFairPath _ -> true;
            case FollowsFrom(PathFormula sufficient) -> suits(sufficient);
            case Negation(PathFormula operand) -> suits(operand);
            case All(List<PathFormula> operands) -> operands.stream().allMatch(CoverRenaming::suits);
            case CanReach reach -> suits(reach.through()) && suits(reach.goal());
            case CanReachAfter _, MustReach _, WaitsEnd _, Settles _, OnNoLoop _ -> false;
        };
    }

    /** Returns what holds of a renamed state if a formula holds of the state. The formula {@link #suits}. */
    PathFormula of(PathFormula formula) {
        return switch (formula) {
            case Fact(int surely, int maybe) -> new Fact(fact(surely), fact(maybe));
            case Unknown _, FallsDue _, HasEdge _ -> formula;
            case MovesOrEnds(int planned, int endingExits) -> new MovesOrEnds(fact(planned), endingExits);
            case HasFairPath(FairSignals lines, List<Integer> unavoidable, int escape) ->
                new HasFairPath(
                        new FairSignals(signalsOf(lines.fair()), signalsOf(lines.rare()), List.of()),
                        signalsOf(unavoidable),
                        fact(escape));
            case FollowsFrom(PathFormula sufficient) -> new FollowsFrom(of(sufficient));
            case Negation(PathFormula operand) -> new Negation(of(operand));
            case All(List<PathFormula> operands) ->
                new All(operands.stream()
                        .map(this::of)
                        .sorted(Comparator.comparing(Object::toString))
                        .toList());
            case CanReach reach -> of(reach);
            case CanReachAfter _, MustReach _, WaitsEnd _, Settles _, OnNoLoop _ ->
                throw new IllegalArgumentException("this formula is judged without symmetry");
        };
    }

    SurePath of(SurePath path) {
        return new SurePath(
                fact(path.region()), signal(path.signal()), fact(path.state()), path.opens(), signal(path.operators()));
    }

    CanReach of(CanReach reach) {
        return new CanReach(of(reach.through()), of(reach.goal()), signalsOf(reach.signals()), reach.winningExits());
    }

    private List<Integer> signalsOf(List<Integer> some) {
        return some.stream().map(this::signal).sorted().toList();
    }
}
