package org.reachline.proof;

import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Function;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.PathFormula;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.LineSwitch;

/** Says a {@link PathGoal} in the terms of one cover, and adds to that the facts and signals which it needs. Use on one thread. */
final class PathTranslator {
    private final ModeCluster cluster;
    private final CoverBuilder builder;
    private final PathGoal goal;
    private final TimeProofs time;
    private final BitSet winningEntries;
    private final Function<Fires, List<Fires>> substitutes;
    private final Map<StateFormula, PathFormula> known = new HashMap<>();

    /** @param substitutes for steps that an interface hides, others after each of which some path has one of them */
    PathTranslator(
            ModeCluster cluster,
            CoverBuilder builder,
            PathGoal goal,
            BitSet winningEntries,
            TimeProofs time,
            Function<Fires, List<Fires>> substitutes) {
        this.cluster = cluster;
        this.builder = builder;
        this.goal = goal;
        this.winningEntries = winningEntries;
        this.time = time;
        this.substitutes = substitutes;
    }

    PathFormula whole() {
        return switch (goal.kind) {
            case FORMULA -> translate(goal.formula, true);
            case MOVES_AGAIN -> new PathFormula.CanReach(PathFormula.TRUE, new PathFormula.FallsDue(), List.of(), NONE);
            case HAS_EDGE, HAS_STEP -> new PathFormula.HasEdge();
        };
    }

    /** @param positive whether the whole formula gains from this part holding, and not from its failing */
    PathFormula translate(StateFormula formula, boolean positive) {
        return switch (formula) {
            case StateFormula.Marking marking -> known.computeIfAbsent(formula, _ -> factOf(marking.formulas()));
            case StateFormula.Not(StateFormula operand) -> new PathFormula.Negation(translate(operand, !positive));
            case StateFormula.And(List<StateFormula> operands) ->
                new PathFormula.All(operands.stream()
                        .map(operand -> translate(operand, positive))
                        .toList());
            case StateFormula.ExistsUntil until -> canReach(until, positive);
            case StateFormula.AllUntil(StateFormula through, StateFormula end) when positive -> mustReach(through, end);
            case StateFormula.Deadlock _
            when !positive && goal.takesSwitches() -> new PathFormula.Negation(new PathFormula.HasEdge());
            default -> new PathFormula.Unknown();
        };
    }

    private PathFormula factOf(List<Formula> byMode) {
        Map<Integer, LineCondition> conditions = new HashMap<>();
        cluster.modes.forEach(mode -> conditions.put(mode, cluster.line.condition(mode, byMode.get(mode))));
        return new PathFormula.Fact(
                builder.fact(mode -> conditions.getOrDefault(mode, LineCondition.constant(false)), false),
                builder.fact(mode -> conditions.getOrDefault(mode, LineCondition.constant(true)), true));
    }

    private PathFormula canReach(StateFormula.ExistsUntil until, boolean positive) {
        PathFormula translated = positive ? known.get(until) : null;
        if (translated != null) {
            return translated;
        }
        int exits = until.equals(goal.reachability()) ? builder.mark(this::wins) : NONE;
        if (until.goal() instanceof Fires steps && until.through().equals(StateFormula.truth())) {
            OptionalInt own = builder.signal(steps);
            if (own.isEmpty() && !positive) {
                return new PathFormula.Unknown();
            }
            List<Integer> signals = own.isPresent()
                    ? List.of(own.getAsInt())
                    : substitutes.apply(steps).stream()
                            .flatMapToInt(other -> builder.signal(other).stream())
                            .boxed()
                            .toList();
            translated = new PathFormula.CanReach(
                    PathFormula.TRUE, new PathFormula.Negation(PathFormula.TRUE), signals, exits);
        } else {
            translated = new PathFormula.CanReach(
                    translate(until.through(), positive), translate(until.goal(), positive), List.of(), exits);
        }
        if (positive) {
            known.put(until, translated);
        }
        return translated;
    }

    private boolean wins(LineSwitch change) {
        return !change.keepsAnything() && winningEntries.get(change.target());
    }

    /** No path avoids the end for ever, and none meets a state with neither side before it. */
    private PathFormula mustReach(StateFormula through, StateFormula end) {
        if (!time.rulesOutInstantLoops(cluster.modes, change -> goal.takesSwitches() && change.keepsAnything())) {
            return new PathFormula.Unknown();
        }
        PathFormula comes =
                new PathFormula.MustReach(translate(end, true), FairLines.signalsIn(builder, goal.scope.fairness()));
        if (through.equals(StateFormula.truth())) {
            return comes;
        }
        StateFormula notYet = StateFormula.not(end);
        StateFormula neither = new StateFormula.And(List.of(StateFormula.not(through), notYet));
        return new PathFormula.All(
                List.of(comes, translate(new StateFormula.Not(new StateFormula.ExistsUntil(notYet, neither)), true)));
    }
}
