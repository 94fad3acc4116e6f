package org.reachline.proof.cover;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Formula;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/** Builds formulas without constant or repeated parts, so that formulas that say the same mostly are equal. */
public final class Logic {
    public static final Formula TRUE = Formula.always();
    public static final Formula FALSE = new Formula.Not(TRUE);

    private Logic() {}

    public static Formula constant(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static Formula marked(int place) {
        return new Formula.Comparison(
                new Formula.Sum(List.of(place), 0), Formula.Relation.AT_LEAST, new Formula.Sum(List.of(), 1));
    }

    public static Formula not(Formula operand) {
        return operand instanceof Formula.Not(Formula inner) ? inner : new Formula.Not(operand);
    }

    public static Formula and(Formula... operands) {
        return join(true, List.of(operands));
    }

    /** Returns the conjunction if all operands are needed, and otherwise the disjunction. */
    public static Formula join(boolean needsAll, List<Formula> operands) {
        Formula neutral = constant(needsAll);
        Formula decisive = constant(!needsAll);
        Set<Formula> parts = new LinkedHashSet<>();
        for (Formula operand : operands) {
            switch (operand) {
                case Formula.And(List<Formula> inner) when needsAll -> parts.addAll(inner);
                case Formula.Or(List<Formula> inner) when !needsAll -> parts.addAll(inner);
                default -> {
                    if (operand.equals(decisive)) {
                        return decisive;
                    } else if (!operand.equals(neutral)) {
                        parts.add(operand);
                    }
                }
            }
        }
        if (parts.size() <= 1) {
            return parts.isEmpty() ? neutral : parts.iterator().next();
        }
        return needsAll ? new Formula.And(List.copyOf(parts)) : new Formula.Or(List.copyOf(parts));
    }

    /** Returns a formula with something else in place of each comparison. */
    public static Formula replace(Formula formula, Function<Formula.Comparison, Formula> replacement) {
        return switch (formula) {
            case Formula.Not(Formula operand) -> not(replace(operand, replacement));
            case Formula.And(List<Formula> operands) -> join(true, replaceAll(operands, replacement));
            case Formula.Or(List<Formula> operands) -> join(false, replaceAll(operands, replacement));
            case Formula.Comparison comparison -> replacement.apply(comparison);
        };
    }

    private static List<Formula> replaceAll(List<Formula> formulas, Function<Formula.Comparison, Formula> replacement) {
        List<Formula> replaced = new ArrayList<>(formulas.size());
        formulas.forEach(formula -> replaced.add(replace(formula, replacement)));
        return replaced;
    }

    public static Formula renumber(Formula formula, IntUnaryOperator places) {
        return replace(
                formula,
                test -> new Formula.Comparison(
                        renumber(test.left(), places), test.relation(), renumber(test.right(), places)));
    }

    private static Formula.Sum renumber(Formula.Sum sum, IntUnaryOperator places) {
        return sum.places().isEmpty()
                ? sum
                : new Formula.Sum(sum.places().stream().map(places::applyAsInt).toList(), sum.constant());
    }

    /** Returns the indexes of the formulas that hold in a marking. */
    public static BitSet values(List<Formula> formulas, int[] marking) {
        BitSet values = new BitSet();
        for (int index = 0; index < formulas.size(); index++) {
            values.set(index, formulas.get(index).holds(marking));
        }
        return values;
    }

    /** Turns a formula back into a guard. Each of its comparisons is one that a guard can make. */
    public static TokenCondition toGuard(Formula formula) {
        return switch (formula) {
            case Formula.Not(Formula operand) -> toGuard(operand).negated();
            case Formula.And(List<Formula> operands) ->
                TokenCondition.join(true, operands.stream().map(Logic::toGuard).toList());
            case Formula.Or(List<Formula> operands) ->
                TokenCondition.join(false, operands.stream().map(Logic::toGuard).toList());
            case Formula.Comparison(Formula.Sum left, Formula.Relation relation, Formula.Sum right) -> {
                boolean atLeast = relation == Formula.Relation.AT_LEAST;
                checkArgument(
                        (atLeast || relation == Formula.Relation.LESS)
                                && left.places().size() == 1
                                && left.constant() == 0
                                && right.places().isEmpty(),
                        "no guard makes this comparison");
                yield new Transition.Test(left.places().getFirst(), Math.toIntExact(right.constant()), atLeast);
            }
        };
    }
}
