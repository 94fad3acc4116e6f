package org.reachline.markings;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.reachline.model.Formula;

/** Evaluates formulas a few places at a time. */
public final class PartialFormulas {
    /** The formula that holds in no marking. */
    public static final Formula NEVER = new Formula.Or(List.of());

    private final Map<Integer, ? extends Number> tokens;
    private final IntPredicate getsMore;

    private PartialFormulas(Map<Integer, ? extends Number> tokens, IntPredicate getsMore) {
        this.tokens = tokens;
        this.getsMore = getsMore;
    }

    /**
     * Replaces places by their tokens. A formula that mentions no other place becomes always true or {@link #NEVER}.
     *
     * @param getsMore accepts the places that stay in the formula, since these are only some of their tokens
     */
    public static Formula fill(Formula formula, Map<Integer, ? extends Number> tokens, IntPredicate getsMore) {
        return new PartialFormulas(tokens, getsMore).fill(formula);
    }

    private Formula fill(Formula formula) {
        return switch (formula) {
            case Formula.Not not -> {
                Formula operand = fill(not.operand());
                yield operand.equals(NEVER)
                        ? Formula.always()
                        : operand.equals(Formula.always()) ? NEVER : new Formula.Not(operand);
            }
            case Formula.And and -> {
                List<Formula> open = fillAll(and.operands(), Formula.always());
                yield open.contains(NEVER) ? NEVER : new Formula.And(open);
            }
            case Formula.Or or -> {
                List<Formula> open = fillAll(or.operands(), NEVER);
                yield open.contains(Formula.always()) ? Formula.always() : new Formula.Or(open);
            }
            case Formula.Comparison comparison -> fill(comparison);
        };
    }

    private List<Formula> fillAll(List<Formula> operands, Formula neutral) {
        List<Formula> open = new ArrayList<>();
        for (Formula operand : operands) {
            Formula rest = fill(operand);
            if (!rest.equals(neutral)) {
                open.add(rest);
            }
        }
        return open;
    }

    private Formula fill(Formula.Comparison comparison) {
        Formula.Sum left = fill(comparison.left());
        Formula.Sum right = fill(comparison.right());
        if (left.places().isEmpty() && right.places().isEmpty()) {
            return comparison.relation().holds(left.constant(), right.constant()) ? Formula.always() : NEVER;
        }
        return new Formula.Comparison(
                new Formula.Sum(left.places(), left.constant() - right.constant()),
                comparison.relation(),
                new Formula.Sum(right.places(), 0));
    }

    private Formula.Sum fill(Formula.Sum sum) {
        List<Integer> open = new ArrayList<>();
        long constant = sum.constant();
        for (int place : sum.places()) {
            Number given = tokens.get(place);
            constant += given == null ? 0 : given.longValue();
            if (given == null || getsMore.test(place)) {
                open.add(place);
            }
        }
        return new Formula.Sum(open, constant);
    }
}
