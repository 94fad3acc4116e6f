package org.reachline.proof.bottom;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.reachline.model.Formula;
import org.reachline.model.TokenCondition;
import org.reachline.model.TokenCondition.Junction;
import org.reachline.model.Transition.Test;

/** Builds conditions on tokens without constant or repeated parts. */
public final class TokenConditions {
    public static final TokenCondition TRUE = new Junction(true, List.of());
    public static final TokenCondition FALSE = new Junction(false, List.of());

    private TokenConditions() {}

    public static TokenCondition constant(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static TokenCondition and(TokenCondition... operands) {
        return join(true, List.of(operands));
    }

    public static TokenCondition or(TokenCondition... operands) {
        return join(false, List.of(operands));
    }

    public static TokenCondition join(boolean needsAll, List<TokenCondition> operands) {
        Set<TokenCondition> parts = new LinkedHashSet<>();
        for (TokenCondition operand : operands) {
            if (operand instanceof Junction inner && inner.needsAll() == needsAll) {
                parts.addAll(inner.operands());
            } else {
                parts.add(operand);
            }
        }
        return parts.contains(constant(!needsAll))
                ? constant(!needsAll)
                : TokenCondition.join(needsAll, List.copyOf(parts));
    }

    public static TokenCondition replace(TokenCondition condition, Function<Test, TokenCondition> replacement) {
        return switch (condition) {
            case Test test -> replacement.apply(test);
            case Junction(boolean needsAll, List<TokenCondition> operands) ->
                join(
                        needsAll,
                        operands.stream()
                                .map(operand -> replace(operand, replacement))
                                .toList());
        };
    }

    /** Returns the condition that a formula may hold, or that it surely does. The two differ only where it adds up or compares several places. */
    public static TokenCondition bound(Formula formula, boolean may) {
        return switch (formula) {
            case Formula.Not(Formula operand) -> bound(operand, !may).negated();
            case Formula.And(List<Formula> operands) -> join(true, bounds(operands, may));
            case Formula.Or(List<Formula> operands) -> join(false, bounds(operands, may));
            case Formula.Comparison test -> test.right().places().isEmpty() ? ofSum(test, may) : constant(may);
        };
    }

    private static List<TokenCondition> bounds(List<Formula> formulas, boolean may) {
        return formulas.stream().map(formula -> bound(formula, may)).toList();
    }

    private static TokenCondition ofSum(Formula.Comparison test, boolean may) {
        List<Integer> places = test.left().places();
        long number = test.right().constant() - test.left().constant();
        TokenCondition less = atLeast(places, number, !may).negated();
        TokenCondition atMost = atLeast(places, number + 1, !may).negated();
        return switch (test.relation()) {
            case LESS -> less;
            case AT_MOST -> atMost;
            case EQUAL -> and(atLeast(places, number, may), atMost);
            case UNEQUAL -> or(less, atLeast(places, number + 1, may));
            case AT_LEAST -> atLeast(places, number, may);
            case GREATER -> atLeast(places, number + 1, may);
        };
    }

    private static TokenCondition atLeast(List<Integer> places, long number, boolean may) {
        if (number <= 0) {
            return TRUE;
        }
        if (number > Integer.MAX_VALUE || (number > 1 && places.size() > 1)) {
            return constant(may);
        }
        return join(
                false,
                places.stream()
                        .<TokenCondition>map(place -> new Test(place, (int) number, true))
                        .toList());
    }
}
