package org.reachline.proof;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/** Recognises the forms of claims that the ladder can prove. */
final class ClaimForms {
    static final StateFormula HAS_NO_PATH = StateFormula.not(StateFormula.existsGlobally(StateFormula.truth()));

    private ClaimForms() {}

    /** Returns the p of {@code AG p}. */
    static Optional<StateFormula> underAlways(StateFormula formula) {
        return formula instanceof StateFormula.Not(StateFormula.ExistsUntil(StateFormula through, StateFormula goal))
                        && through.equals(StateFormula.truth())
                ? Optional.of(StateFormula.not(goal))
                : Optional.empty();
    }

    /** Of "a fair path exists, or else", it keeps only the other ways that are markings, or paths to markings. The rest would need the whole line. */
    static StateFormula withoutOtherWaysThanAPath(StateFormula formula) {
        return formula instanceof StateFormula.Not(StateFormula.And(List<StateFormula> denials))
                        && denials.contains(HAS_NO_PATH)
                ? new StateFormula.Not(new StateFormula.And(denials.stream()
                        .filter(denial -> denial.equals(HAS_NO_PATH)
                                || denial instanceof StateFormula.Marking
                                || unreachableIn(denial).isPresent())
                        .toList()))
                : formula;
    }

    /** Returns the p of {@code not EF p}, if that is a marking. */
    static Optional<StateFormula.Marking> unreachableIn(StateFormula formula) {
        return underAlways(formula)
                .map(StateFormula::not)
                .filter(StateFormula.Marking.class::isInstance)
                .map(StateFormula.Marking.class::cast);
    }

    /** Returns all that some formulas read in some modes. */
    static Reads readsOf(List<StateFormula> formulas, StationLine line, List<Integer> modes) {
        List<LineCondition> conditions = new ArrayList<>();
        List<StateFormula.Fires> steps = new ArrayList<>();
        for (StateFormula part : formulas.stream().flatMap(StateFormula::parts).toList()) {
            if (part instanceof StateFormula.Marking(List<Formula> byMode)) {
                modes.forEach(mode -> conditions.add(line.condition(mode, byMode.get(mode))));
            } else if (part instanceof StateFormula.Fires fires) {
                steps.add(fires);
            }
        }
        return new Reads(conditions.stream().distinct().toList(), steps);
    }

    /** Groups the open properties of one kind by what the claims of one local property have in common, in all its configurations. */
    static <C extends Claim, K> Map<K, List<Integer>> openFamilies(Board board, Class<C> kind, Function<C, K> common) {
        Map<K, List<Integer>> families = new LinkedHashMap<>();
        for (Question question : board.open()) {
            if (question instanceof Question.PropertyHolds(int index)
                    && kind.isInstance(board.questions().claim(index))) {
                families.computeIfAbsent(
                                common.apply(kind.cast(board.questions().claim(index))), _ -> new ArrayList<>())
                        .add(index);
            }
        }
        return families;
    }
}
