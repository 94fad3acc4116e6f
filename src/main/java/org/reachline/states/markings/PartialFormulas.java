package org.reachline.states.markings;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.reachline.model.Formula;

/** Evaluates formulas a few places at a time. What is left of a formula shares with it all the parts that did not change. */
public final class PartialFormulas {
    /** The formula that holds in no marking. */
    public static final Formula NEVER = new Formula.Or(List.of());

    private static final Formula ALWAYS = Formula.always();
    private static final int BYTES_PER_PART = 24;
    private static final int BYTES_PER_LIST = 48;

    private final Map<Integer, ? extends Number> tokens;
    private final IntPredicate getsMore;
    private long newBytes;
    private int work;

    /**
     * What is left of a formula.
     *
     * @param newBytes the size of the parts that it does not share
     * @param work how many parts and places were visited
     */
    public record Filled(Formula formula, long newBytes, int work) {}

    private PartialFormulas(Map<Integer, ? extends Number> tokens, IntPredicate getsMore) {
        this.tokens = tokens;
        this.getsMore = getsMore;
    }

    /**
     * Replaces places by their tokens. A formula that mentions no other place becomes always true or {@link #NEVER}.
     *
     * @param getsMore accepts the places that stay in the formula, since these are only some of their tokens
     */
    public static Filled fill(Formula formula, Map<Integer, ? extends Number> tokens, IntPredicate getsMore) {
        PartialFormulas filling = new PartialFormulas(tokens, getsMore);
        Formula rest = filling.fill(formula);
        return new Filled(rest, filling.newBytes, filling.work);
    }

    /** Returns the same object if nothing changes, and one of the two constants if the formula is settled. */
    @SuppressWarnings("ReferenceEquality")
    private Formula fill(Formula formula) {
        work++;
        long bytesBefore = newBytes;
        Formula rest = switch (formula) {
            case Formula.Not not -> {
                Formula operand = fill(not.operand());
                if (operand == NEVER || operand == ALWAYS) {
                    yield operand == NEVER ? ALWAYS : NEVER;
                }
                yield operand == not.operand() ? not : new Formula.Not(operand);
            }
            case Formula.And and -> fillAll(and, and.operands(), ALWAYS, NEVER, Formula.And::new);
            case Formula.Or or -> fillAll(or, or.operands(), NEVER, ALWAYS, Formula.Or::new);
            case Formula.Comparison comparison -> fill(comparison);
        };
        newBytes = rest == formula || rest == NEVER || rest == ALWAYS ? bytesBefore : newBytes + BYTES_PER_PART;
        return rest;
    }

    @SuppressWarnings("ReferenceEquality")
    private Formula fillAll(
            Formula whole,
            List<Formula> operands,
            Formula neutral,
            Formula decisive,
            Function<List<Formula>, Formula> join) {
        List<Formula> open = new ArrayList<>(operands.size());
        boolean changed = false;
        for (Formula operand : operands) {
            Formula rest = fill(operand);
            if (rest == decisive) {
                return decisive;
            }
            changed |= rest != operand || rest == neutral;
            if (rest != neutral) {
                open.add(rest);
            }
        }
        return open.isEmpty() ? neutral : changed ? join.apply(counted(open)) : whole;
    }

    private Formula fill(Formula.Comparison comparison) {
        Formula.Sum left = fill(comparison.left());
        Formula.Sum right = fill(comparison.right());
        if (left.places().isEmpty() && right.places().isEmpty()) {
            return comparison.relation().holds(left.constant(), right.constant()) ? ALWAYS : NEVER;
        }
        if (right.constant() == 0 && left.equals(comparison.left()) && right.equals(comparison.right())) {
            return comparison;
        }
        newBytes += 2 * BYTES_PER_PART;
        return new Formula.Comparison(
                new Formula.Sum(left.places(), left.constant() - right.constant()),
                comparison.relation(),
                new Formula.Sum(right.places(), 0));
    }

    private Formula.Sum fill(Formula.Sum sum) {
        work += sum.places().size();
        List<Integer> open = new ArrayList<>();
        long constant = sum.constant();
        for (Integer place : sum.places()) {
            Number given = tokens.get(place);
            constant += given == null ? 0 : given.longValue();
            if (given == null || getsMore.test(place)) {
                open.add(place);
            }
        }
        return new Formula.Sum(open.size() == sum.places().size() ? sum.places() : counted(open), constant);
    }

    private <T> List<T> counted(List<T> elements) {
        newBytes += BYTES_PER_LIST + (long) Integer.BYTES * elements.size();
        return List.copyOf(elements);
    }
}
