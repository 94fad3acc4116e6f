package org.reachline.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A condition on the marking of one configuration. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Formula {
    /** Returns the formula that holds in every marking. */
    static Formula always() {
        return new And(List.of());
    }

    /** Returns the formula that says that each of some places has the tokens at its own index. */
    static Formula having(int[] places, int[] tokens) {
        return new And(IntStream.range(0, places.length)
                .<Formula>mapToObj(index -> new Comparison(
                        new Sum(List.of(places[index]), 0), Relation.EQUAL, new Sum(List.of(), tokens[index])))
                .toList());
    }

    boolean holds(int[] marking);

    /** Returns the comparisons that this formula is made of, from left to right. */
    default Stream<Comparison> comparisons() {
        return switch (this) {
            case Not not -> not.operand().comparisons();
            case And and -> and.operands().stream().flatMap(Formula::comparisons);
            case Or or -> or.operands().stream().flatMap(Formula::comparisons);
            case Comparison comparison -> Stream.of(comparison);
        };
    }

    /** Returns the places that this formula reads, each as often as it is named. */
    default Stream<Integer> places() {
        return comparisons()
                .flatMap(comparison ->
                        Stream.concat(comparison.left().places().stream(), comparison.right().places().stream()));
    }

    /** Holds when its operand does not. */
    @JsonTypeName("Not")
    record Not(Formula operand) implements Formula {
        @Override
        public boolean holds(int[] marking) {
            return !operand.holds(marking);
        }
    }

    /** Holds when all its operands do. */
    @JsonTypeName("And")
    record And(List<Formula> operands) implements Formula {
        @Override
        public boolean holds(int[] marking) {
            for (Formula operand : operands) {
                if (!operand.holds(marking)) {
                    return false;
                }
            }
            return true;
        }
    }

    /** Holds when any of its operands does. */
    @JsonTypeName("Or")
    record Or(List<Formula> operands) implements Formula {
        @Override
        public boolean holds(int[] marking) {
            for (Formula operand : operands) {
                if (operand.holds(marking)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Compares two sums. A path alone is {@code path >= 1}. */
    @JsonTypeName("Comparison")
    record Comparison(Sum left, Relation relation, Sum right) implements Formula {
        private static final Interner<Comparison> KNOWN = Interners.newWeakInterner();

        /** Returns the one object for all equal ones. A model repeats a few of them for each configuration, property and reader. */
        public Comparison shared() {
            return KNOWN.intern(this);
        }

        @Override
        public boolean holds(int[] marking) {
            return relation.holds(left.value(marking), right.value(marking));
        }
    }

    /** The tokens of some places, each counted as often as it is listed, plus a constant. */
    record Sum(List<Integer> places, long constant) {
        public long value(int[] marking) {
            long value = constant;
            for (int place : places) {
                value += marking[place];
            }
            return value;
        }
    }

    /** The six comparison operators. */
    enum Relation {
        LESS,
        AT_MOST,
        EQUAL,
        UNEQUAL,
        AT_LEAST,
        GREATER;

        public boolean holds(long left, long right) {
            return switch (this) {
                case LESS -> left < right;
                case AT_MOST -> left <= right;
                case EQUAL -> left == right;
                case UNEQUAL -> left != right;
                case AT_LEAST -> left >= right;
                case GREATER -> left > right;
            };
        }
    }
}
