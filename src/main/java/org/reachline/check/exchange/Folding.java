package org.reachline.check.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;

/**
 * Builds formulas in which all that is constant has been worked out. A place that a configuration lacks holds 0 tokens, so what a
 * model says of other lines vanishes, or becomes one of the same few formulas.
 */
final class Folding {
    static final StateFormula TRUE = StateFormula.truth();
    static final StateFormula FALSE = StateFormula.not(TRUE);

    private static final Formula ALWAYS = Formula.always();
    private static final Formula NEVER = new Formula.Not(ALWAYS);

    private Folding() {}

    static StateFormula marking(List<Formula> formulas) {
        List<Formula> folded = new ArrayList<>(formulas.size());
        boolean always = true;
        boolean never = true;
        for (Formula formula : formulas) {
            folded.add(fold(formula));
            always &= ALWAYS.equals(folded.getLast());
            never &= NEVER.equals(folded.getLast());
        }
        if (always) {
            return TRUE;
        }
        return never ? FALSE : new StateFormula.Marking(List.copyOf(folded));
    }

    /** Returns the formula of the states in which another has a value. */
    static StateFormula having(boolean value, StateFormula formula) {
        return value ? formula : StateFormula.not(formula);
    }

    static StateFormula and(List<StateFormula> operands) {
        if (operands.contains(FALSE)) {
            return FALSE;
        }
        List<StateFormula> open = new ArrayList<>(operands);
        open.removeIf(operand -> operand.equals(TRUE));
        StateFormula joined = open.size() == 1 ? open.getFirst() : StateFormula.and(open);
        return joined instanceof StateFormula.Marking(List<Formula> formulas) ? marking(formulas) : joined;
    }

    static StateFormula and(StateFormula one, StateFormula other) {
        return and(List.of(one, other));
    }

    static StateFormula or(StateFormula one, StateFormula other) {
        return StateFormula.not(and(StateFormula.not(one), StateFormula.not(other)));
    }

    static StateFormula existsNext(StateFormula operand) {
        return operand.equals(FALSE) ? FALSE : new StateFormula.ExistsNext(operand);
    }

    static StateFormula existsUntil(StateFormula through, StateFormula goal) {
        return goal.equals(FALSE) || goal.equals(TRUE) || through.equals(FALSE)
                ? goal
                : new StateFormula.ExistsUntil(through, goal);
    }

    static StateFormula allUntil(StateFormula through, StateFormula goal) {
        return goal.equals(TRUE) || through.equals(FALSE) ? goal : new StateFormula.AllUntil(through, goal);
    }

    private static Formula fold(Formula formula) {
        return switch (formula) {
            case Formula.Not not -> {
                Formula operand = fold(not.operand());
                yield operand instanceof Formula.Not(Formula inner) ? inner : new Formula.Not(operand);
            }
            case Formula.And and -> join(and.operands(), ALWAYS, NEVER, Formula.And::new);
            case Formula.Or or -> join(or.operands(), NEVER, ALWAYS, Formula.Or::new);
            case Formula.Comparison(Formula.Sum left, Formula.Relation relation, Formula.Sum right) ->
                !left.places().isEmpty() || !right.places().isEmpty()
                        ? formula
                        : relation.holds(left.constant(), right.constant()) ? ALWAYS : NEVER;
        };
    }

    private static Formula join(
            List<Formula> operands, Formula neutral, Formula decisive, Function<List<Formula>, Formula> joining) {
        List<Formula> open = new ArrayList<>();
        for (Formula operand : operands) {
            Formula folded = fold(operand);
            if (folded.equals(decisive)) {
                return decisive;
            } else if (!folded.equals(neutral)) {
                open.add(folded);
            }
        }
        return open.isEmpty() ? neutral : open.size() == 1 ? open.getFirst() : joining.apply(List.copyOf(open));
    }
}
