package org.reachline.proof;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.proof.PathGoal.Kind;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.StationLine;

/** Turns a board's open questions about paths into {@link PathGoal}s: CTL, {@code live}, deadlocks and standstills. */
final class PathGoals {
    private PathGoals() {}

    static List<PathGoal> of(Board board, StationLine line) {
        List<PathGoal> goals = new ArrayList<>();
        ClaimForms.openFamilies(
                        board,
                        Claim.Holds.class,
                        claim -> new Claim.Holds(claim.formula(), claim.scope().judgingAll()))
                .forEach((shared, properties) ->
                        ofFamily(board, line, shared, properties).ifPresent(goals::add));
        // A state from which a path fires anything is no deadlock.
        goals.add(builtIn(
                board,
                Kind.MOVES_AGAIN,
                question -> question instanceof Question.NoStandstill || question instanceof Question.NoDeadlock));
        goals.add(builtIn(board, Kind.MOVES_OR_ENDS, Question.NoStandstill.class::isInstance));
        goals.add(builtIn(board, Kind.HAS_EDGE, Question.NoDeadlock.class::isInstance));
        goals.add(builtIn(board, Kind.HAS_STEP, Question.NoSwitchOnlyState.class::isInstance));
        return goals;
    }

    private static PathGoal builtIn(Board board, Kind kind, Predicate<Question> answered) {
        Map<Question, List<Integer>> needs = new LinkedHashMap<>();
        board.open().stream()
                .filter(answered)
                .forEach(question -> needs.put(question, List.of(((Question.Local) question).configuration())));
        return new PathGoal(board, kind, StateFormula.truth(), ClaimScope.WHOLE_GRAPH, needs, new BitSet());
    }

    /** An {@code AG} of a marking is an invariant, and left to those. */
    private static Optional<PathGoal> ofFamily(
            Board board, StationLine line, Claim.Holds shared, List<Integer> properties) {
        Optional<StateFormula> body = ClaimForms.underAlways(shared.formula());
        if (body.filter(StateFormula.Marking.class::isInstance).isPresent()) {
            return Optional.empty();
        }
        boolean ofInitialState = body.isEmpty() && !shared.scope().isLocal();
        Map<Question, List<Integer>> needs = new LinkedHashMap<>();
        for (int index : properties) {
            needs.put(
                    new Question.PropertyHolds(index),
                    IntStream.range(0, line.modes().size())
                            .filter(mode -> ofInitialState
                                    ? mode == line.model().initial()
                                    : board.questions().claim(index).scope().judges(mode))
                            .boxed()
                            .toList());
        }
        BitSet onlyDeclared = new BitSet();
        onlyDeclared.set(0, line.modes().size(), body.isEmpty());
        if (!ofInitialState) {
            line.switches().stream()
                    .filter(LineSwitch::keepsAnything)
                    .forEach(change -> onlyDeclared.clear(change.target()));
        }
        PathGoal goal = new PathGoal(
                board,
                body.isPresent() ? Kind.ALWAYS : Kind.AT_FIRST,
                body.map(ClaimForms::withoutOtherWaysThanAPath).orElse(shared.formula()),
                shared.scope(),
                needs,
                onlyDeclared);
        StateFormula.ExistsUntil reachability = goal.reachability();
        if (reachability != null && reachability.goal() instanceof StateFormula.Marking(List<Formula> byMode)) {
            BitSet atGoal = new BitSet();
            IntStream.range(0, byMode.size())
                    .filter(mode -> line.condition(mode, byMode.get(mode))
                            .whole()
                            .holds(line.mode(mode).tokens()))
                    .forEach(atGoal::set);
            goal.addWinningEntries(atGoal);
        }
        return Optional.of(goal);
    }
}
