package org.reachline.check.exchange;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.property.CtlCheck;

/**
 * Builds the trace that shows why a formula has a value, a task at a time.
 *
 * <p>Within a region such a path can end in several <i>ways</i>: with the reason itself, or at an exit beyond which some part of the
 * formula is still to be shown. Each way is put as a formula with only one part that a trace can follow, so it is known where the task's
 * trace has ended. An until leaves by the exit whose entry was found first, or the path might circle for ever.
 */
record FormulaPaths(EntryTruths truths) {
    /** That a formula has a value. {@code hoped} is as in {@link EntryTruths#fold}. */
    record Aim(StateFormula formula, boolean value, boolean hoped) {
        Aim of(StateFormula operand) {
            return new Aim(operand, value, hoped);
        }

        Aim ofNegated(StateFormula operand) {
            return new Aim(operand, !value, !hoped);
        }

        boolean hasPath() {
            return CtlCheck.hasPath(formula, value);
        }
    }

    /** @param beyond what is still to be shown after the exit; null if the path ends in the region */
    private record Way(
            StateFormula formula, int exit, @Nullable Aim beyond) {
        Way(StateFormula formula) {
            this(formula, -1, null);
        }

        Way within(UnaryOperator<StateFormula> outer) {
            return new Way(outer.apply(formula), exit, beyond);
        }
    }

    /** Shows an aim that is met at an entry. */
    Verdict.Trace from(int entry, Aim aim) {
        TaskRegion region = truths.inquiry.regionOf(entry);
        return follow(region, List.of(entry), ways(aim, region));
    }

    /** Shows an aim that is met in some state of a region, with a path there from one of its entries. */
    Verdict.Trace within(TaskRegion region, Aim aim) {
        return follow(
                region,
                region.entries(),
                ways(aim, region).map(way -> way.within(goal -> Folding.existsUntil(Folding.TRUE, goal))));
    }

    private Verdict.Trace follow(TaskRegion first, List<Integer> firstEntries, Stream<Way> firstWays) {
        JoinedTrace trace = new JoinedTrace();
        Optional<Way> taken = take(first, firstEntries, firstWays, trace);
        while (taken.map(Way::beyond).isPresent()) {
            Aim aim = taken.map(Way::beyond).orElseThrow();
            int exit = taken.orElseThrow().exit();
            int entry = targetOf(exit);
            trace.leaveBy(exit);
            TaskRegion region = truths.inquiry.regionOf(entry);
            taken = aim.hasPath() && trace.visit(List.of(entry, aim))
                    ? take(region, List.of(entry), ways(aim, region), trace)
                    : Optional.empty();
        }
        return trace.build();
    }

    /** Adds the piece of the first way that holds, and returns that way unless the trace is left out. */
    private Optional<Way> take(TaskRegion region, List<Integer> entries, Stream<Way> ways, JoinedTrace trace) {
        Inquiry inquiry = truths.inquiry;
        for (Way way : ways.toList()) {
            Optional<Verdict.Trace> piece = inquiry.path(region, entries, way.formula(), truths.scope);
            if (piece.isPresent() && !inquiry.hasGuessed()) {
                return trace.add(piece.orElseThrow()) ? Optional.of(way) : Optional.empty();
            }
        }
        checkState(inquiry.hasGuessed(), "no path leads where the truth at the entries says");
        var _ = trace.add(Verdict.Trace.leftOut(Witness.Path.NOT_FOUND));
        return Optional.empty();
    }

    /** One of them holds in just those states of the region that meet the aim. */
    private Stream<Way> ways(Aim aim, TaskRegion region) {
        if (!aim.hasPath()) {
            return Stream.of(new Way(withoutPath(fold(aim, region))));
        }
        return switch (aim.formula()) {
            case StateFormula.Not not -> ways(aim.ofNegated(not.operand()), region);
            case StateFormula.And and ->
                waysOfOperands(aim, and.operands().stream().map(aim::of).toList(), region);
            case StateFormula.ExistsNext next ->
                Stream.concat(
                        ways(aim.of(next.operand()), region).map(way -> way.within(Folding::existsNext)),
                        region.exits().stream()
                                .filter(exit -> truths.isEntry(targetOf(exit))
                                        && truths.holdsAt(next.operand(), targetOf(exit), aim.hoped()))
                                .map(exit -> new Way(opening(region, exit), exit, aim.of(next.operand()))));
            case StateFormula.ExistsUntil until -> {
                StateFormula through = truths.passing(until, region, aim.hoped());
                yield Stream.concat(
                        ways(aim.of(until.goal()), region)
                                .map(way -> way.within(goal -> Folding.existsUntil(through, goal))),
                        waysOut(aim, region));
            }
            default -> {
                StateFormula inside = truths.inside(aim.formula(), region, aim.hoped());
                StateFormula failing = StateFormula.not(inside);
                yield Stream.concat(
                        Stream.of(new Way(inside instanceof StateFormula.AllUntil ? failing : withoutPath(failing))),
                        waysOut(aim, region));
            }
        };
    }

    /** The trace follows the first operand that has a path. If the value is false, that must be a false one. */
    private Stream<Way> waysOfOperands(Aim whole, List<Aim> operands, TaskRegion region) {
        if (!whole.value()) {
            return operands.stream()
                    .sorted(Comparator.comparing(operand -> !operand.hasPath()))
                    .flatMap(operand -> ways(operand, region));
        }
        int followed = Iterables.indexOf(operands, Aim::hasPath);
        List<StateFormula> parts = operands.stream()
                .map(operand -> withoutPath(fold(operand, region)))
                .toList();
        return ways(operands.get(followed), region)
                .map(way -> way.within(own -> {
                    List<StateFormula> all = new ArrayList<>(parts);
                    all.set(followed, own);
                    return Folding.and(all);
                }));
    }

    private Stream<Way> waysOut(Aim until, TaskRegion region) {
        StateFormula passing = truths.passing(until.formula(), region, until.hoped());
        return truths.withPath(until.formula(), until.hoped()).stream()
                .flatMap(entry -> region.exits().stream().filter(exit -> targetOf(exit) == entry))
                .map(exit -> new Way(
                        Folding.existsUntil(passing, Folding.and(withoutPath(passing), opening(region, exit))),
                        exit,
                        until));
    }

    private StateFormula fold(Aim aim, TaskRegion region) {
        return Folding.having(aim.value(), truths.fold(aim.formula(), region, aim.hoped()));
    }

    /** Returns a formula that holds in the same states, and whose trace goes no further. */
    private static StateFormula withoutPath(StateFormula formula) {
        return CtlCheck.hasPath(formula, true) ? new StateFormula.AllUntil(Folding.FALSE, formula) : formula;
    }

    private StateFormula opening(TaskRegion region, int exit) {
        return region.opening(truths.inquiry.model, List.of(exit));
    }

    private int targetOf(int exit) {
        return truths.inquiry.model.switches().get(exit).target();
    }
}
