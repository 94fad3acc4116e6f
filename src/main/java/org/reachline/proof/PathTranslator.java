package org.reachline.proof;

import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.PathFormula;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.LineSwitch;
import org.reachline.semantics.interpreter.Interpreter;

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
            case ALWAYS, AT_FIRST -> translate(goal.formula);
            case MOVES_AGAIN -> movesAgain();
            case MOVES_OR_ENDS -> movesOrEnds();
            case HAS_EDGE, HAS_STEP -> new PathFormula.HasEdge();
        };
    }

    /** Returns what makes an entry a winning one. */
    PathFormula ofEntries() {
        StateFormula reachability = goal.reachability();
        return switch (goal.kind) {
            case MOVES_AGAIN, MOVES_OR_ENDS -> movesAgain();
            case ALWAYS, AT_FIRST, HAS_EDGE, HAS_STEP ->
                reachability == null ? new PathFormula.Unknown() : translate(reachability);
        };
    }

    private PathFormula movesAgain() {
        return new PathFormula.CanReach(
                PathFormula.TRUE, new PathFormula.FallsDue(), List.of(), builder.mark(this::wins));
    }

    /** Equal parts are translated once, so that the search judges them once. */
    PathFormula translate(StateFormula formula) {
        PathFormula translated = known.get(formula);
        if (translated == null) {
            translated = translateAnew(formula);
            known.put(formula, translated);
        }
        return translated;
    }

    private PathFormula translateAnew(StateFormula formula) {
        return switch (formula) {
            case StateFormula.AllUntil _
            when formula.equals(ClaimForms.HAS_NO_PATH) -> new PathFormula.Negation(hasFairPath(NONE));
            case StateFormula.And(List<StateFormula> denials)
            when isWithoutPathOrEscape(denials) ->
                new PathFormula.Negation(hasFairPath(factOf(ClaimForms.unreachableIn(denials.getFirst())
                                .orElseThrow()
                                .formulas())
                        .surely()));
            case StateFormula.Marking marking -> factOf(marking.formulas());
            case StateFormula.Not(StateFormula operand) -> new PathFormula.Negation(translate(operand));
            case StateFormula.And(List<StateFormula> operands) ->
                new PathFormula.All(operands.stream().map(this::translate).toList());
            case StateFormula.ExistsUntil until -> canReach(until);
            case StateFormula.AllUntil(StateFormula through, StateFormula end) -> mustReach(through, end);
            case StateFormula.Deadlock _
            when goal.takesSwitches() -> new PathFormula.Negation(new PathFormula.HasEdge());
            default -> new PathFormula.Unknown();
        };
    }

    private static boolean isWithoutPathOrEscape(List<StateFormula> denials) {
        return denials.size() == 2
                && ClaimForms.unreachableIn(denials.getFirst()).isPresent()
                && denials.getLast().equals(ClaimForms.HAS_NO_PATH);
    }

    private PathFormula.Fact factOf(List<Formula> byMode) {
        Map<Integer, LineCondition> conditions = new HashMap<>();
        cluster.modes.forEach(mode -> conditions.put(mode, cluster.line.condition(mode, byMode.get(mode))));
        return new PathFormula.Fact(
                builder.fact(mode -> conditions.getOrDefault(mode, LineCondition.constant(false)), false),
                builder.fact(mode -> conditions.getOrDefault(mode, LineCondition.constant(true)), true));
    }

    private PathFormula canReach(StateFormula.ExistsUntil until) {
        int exits = until.equals(goal.reachability()) ? builder.mark(this::wins) : NONE;
        if (!(until.goal() instanceof Fires steps && until.through().equals(StateFormula.truth()))) {
            return new PathFormula.CanReach(translate(until.through()), translate(until.goal()), List.of(), exits);
        }
        PathFormula nowhere = new PathFormula.Negation(PathFormula.TRUE);
        OptionalInt own = builder.signal(steps);
        if (own.isPresent()) {
            return new PathFormula.CanReach(PathFormula.TRUE, nowhere, List.of(own.getAsInt()), exits);
        }
        List<Integer> others = substitutes.apply(steps).stream()
                .flatMapToInt(other -> builder.signal(other).stream())
                .boxed()
                .toList();
        return new PathFormula.FollowsFrom(new PathFormula.CanReach(PathFormula.TRUE, nowhere, others, exits));
    }

    private PathFormula movesOrEnds() {
        if (!builder.hasAll(cluster.graph.stations)) {
            return new PathFormula.Unknown();
        }
        Model model = cluster.line.model();
        Interpreter interpreter = new Interpreter(model);
        PathFormula ends = new PathFormula.MovesOrEnds(
                builder.fact(mode -> LineCondition.constant(goal.isPlannedEnd(mode)), false),
                builder.mark(change -> !change.keepsAnything()
                        && goal.isPlannedEnd(change.target())
                        && interpreter.isDeadlock(State.declared(model, change.target()))));
        return new PathFormula.Negation(
                new PathFormula.All(List.of(new PathFormula.Negation(movesAgain()), new PathFormula.Negation(ends))));
    }

    private PathFormula hasFairPath(int escape) {
        Fairness lines = goal.scope.fairness();
        PathFormula.FairSignals shown = FairLines.signalsIn(builder, lines);
        List<Integer> unavoidable = IntStream.range(0, shown.rare().size())
                .filter(index -> !FairLines.isAvoidable(lines.rare().get(index), lines, cluster.line))
                .mapToObj(shown.rare()::get)
                .toList();
        return shown.fair().size() == lines.fair().size()
                        && shown.rare().size() == lines.rare().size()
                ? new PathFormula.HasFairPath(shown, unavoidable, escape)
                : new PathFormula.Unknown();
    }

    private boolean wins(LineSwitch change) {
        return !change.keepsAnything() && winningEntries.get(change.target());
    }

    /** No path avoids the end for ever, and none meets a state with neither side before it. */
    private PathFormula mustReach(StateFormula through, StateFormula end) {
        if (!time.rulesOutInstantLoops(
                cluster,
                cluster.modes,
                change -> goal.takesSwitches() && change.keepsAnything(),
                goal.scope.fairness().rare())) {
            return new PathFormula.Unknown();
        }
        PathFormula comes =
                new PathFormula.MustReach(translate(end), FairLines.signalsIn(builder, goal.scope.fairness()));
        if (through.equals(StateFormula.truth())) {
            return comes;
        }
        StateFormula notYet = StateFormula.not(end);
        StateFormula neither = new StateFormula.And(List.of(StateFormula.not(through), notYet));
        return new PathFormula.All(
                List.of(comes, translate(new StateFormula.Not(new StateFormula.ExistsUntil(notYet, neither)))));
    }
}
