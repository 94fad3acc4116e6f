package org.reachline.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A guard, a part of one, or the value of a condition signal: tests of places, joined by "and" and "or".
 *
 * <p>Each "not" is a part of a test, so a condition can only gain from more of its tests holding. A bound on what each
 * test may do therefore bounds the condition, by {@link #holdsIf}.
 */
public sealed interface TokenCondition permits Transition.Test, TokenCondition.Junction {
    boolean holds(int[] marking);

    /** Whether it holds when just these of its tests do. */
    boolean holdsIf(Predicate<Transition.Test> holding);

    /** Returns its tests, from left to right. */
    Stream<Transition.Test> tests();

    TokenCondition negated();

    /** Returns the same condition of other tests. */
    TokenCondition map(Function<Transition.Test, TokenCondition> replacement);

    Formula formula();

    /** Returns the places that it reads, each as often as it is tested. */
    default IntStream places() {
        return tests().mapToInt(Transition.Test::place).filter(place -> place != Transition.Test.NO_PLACE);
    }

    /** Returns the same condition for a net whose places have other indexes. */
    default TokenCondition renumbered(IntUnaryOperator newIndex) {
        return map(test -> test.place() == Transition.Test.NO_PLACE
                ? test
                : new Transition.Test(newIndex.applyAsInt(test.place()), test.threshold(), test.atLeast()));
    }

    /** Returns the parts that must all hold. */
    default List<TokenCondition> conjuncts() {
        return this instanceof Junction junction && junction.needsAll() ? junction.operands() : List.of(this);
    }

    /** Joins conditions. One alone stays as it is, and one that is joined by the same word gives its own operands. */
    static TokenCondition join(boolean needsAll, List<TokenCondition> parts) {
        List<TokenCondition> operands = new ArrayList<>();
        for (TokenCondition part : parts) {
            if (part instanceof Junction inner && inner.needsAll() == needsAll) {
                operands.addAll(inner.operands());
            } else {
                operands.add(part);
            }
        }
        return operands.size() == 1 ? operands.getFirst() : new Junction(needsAll, List.copyOf(operands));
    }

    /** Holds when all its operands do, or when any does. */
    record Junction(boolean needsAll, List<TokenCondition> operands) implements TokenCondition {
        /** Walks call this for each move, so it makes neither a predicate nor an iterator. */
        @Override
        public boolean holds(int[] marking) {
            for (int index = 0; index < operands.size(); index++) {
                if (operands.get(index).holds(marking) != needsAll) {
                    return !needsAll;
                }
            }
            return needsAll;
        }

        @Override
        public boolean holdsIf(Predicate<Transition.Test> holding) {
            for (TokenCondition operand : operands) {
                if (operand.holdsIf(holding) != needsAll) {
                    return !needsAll;
                }
            }
            return needsAll;
        }

        @Override
        public Stream<Transition.Test> tests() {
            return operands.stream().flatMap(TokenCondition::tests);
        }

        @Override
        public TokenCondition negated() {
            return new Junction(
                    !needsAll, operands.stream().map(TokenCondition::negated).toList());
        }

        @Override
        public TokenCondition map(Function<Transition.Test, TokenCondition> replacement) {
            return join(
                    needsAll,
                    operands.stream().map(operand -> operand.map(replacement)).toList());
        }

        @Override
        public Formula formula() {
            List<Formula> parts = operands.stream().map(TokenCondition::formula).toList();
            return needsAll ? new Formula.And(parts) : new Formula.Or(parts);
        }
    }
}
