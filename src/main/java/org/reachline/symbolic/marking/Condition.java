package org.reachline.symbolic.marking;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Formula;

/** A formula that reads packed markings of one configuration. Immutable. */
public sealed interface Condition {
    /** The marking's words begin at {@code at}. */
    boolean holds(int[] markings, int at);

    static Condition of(Formula formula, Fields fields) {
        return switch (formula) {
            case Formula.Not not -> new Not(of(not.operand(), fields));
            case Formula.And and -> new Junction(allOf(and.operands(), fields), false);
            case Formula.Or or -> new Junction(allOf(or.operands(), fields), true);
            case Formula.Comparison comparison -> Comparison.of(comparison, fields);
        };
    }

    private static Condition[] allOf(List<Formula> formulas, Fields fields) {
        return formulas.stream().map(formula -> of(formula, fields)).toArray(Condition[]::new);
    }

    /** Holds when its operand does not. */
    record Not(Condition operand) implements Condition {
        @Override
        public boolean holds(int[] markings, int at) {
            return !operand.holds(markings, at);
        }
    }

    /** Has the value {@code decisive} just if one of its operands has. */
    record Junction(Condition[] operands, boolean decisive) implements Condition {
        @Override
        public boolean holds(int[] markings, int at) {
            for (Condition operand : operands) {
                if (operand.holds(markings, at) == decisive) {
                    return decisive;
                }
            }
            return !decisive;
        }
    }

    /**
     * Compares a sum with 0.
     *
     * @param terms for each field, what each of its local states adds; for a counter, what no token and one token add
     */
    record Comparison(long constant, Field[] fields, long[][] terms, Formula.Relation relation) implements Condition {
        static Comparison of(Formula.Comparison comparison, Fields fields) {
            Map<Field, long[]> weights = new LinkedHashMap<>();
            addWeights(comparison.left(), 1, fields, weights);
            addWeights(comparison.right(), -1, fields, weights);
            List<long[]> terms = new ArrayList<>();
            weights.forEach((field, ofPlace) -> terms.add(field.tabulate(value -> {
                long sum = 0;
                for (int index = 0; index < ofPlace.length; index++) {
                    sum += ofPlace[index] * field.tokens(value, index);
                }
                return sum;
            })));
            return new Comparison(
                    comparison.left().constant() - comparison.right().constant(),
                    weights.keySet().toArray(Field[]::new),
                    terms.toArray(long[][]::new),
                    comparison.relation());
        }

        private static void addWeights(Formula.Sum sum, int sign, Fields fields, Map<Field, long[]> weights) {
            for (int place : sum.places()) {
                long[] ofPlace = weights.computeIfAbsent(fields.of(place), field -> new long[field.places.length]);
                ofPlace[fields.indexInField(place)] += sign;
            }
        }

        @Override
        public boolean holds(int[] markings, int at) {
            long sum = constant;
            for (int index = 0; index < fields.length; index++) {
                int value = fields[index].valueIn(markings, at);
                sum += fields[index].isCounter() ? terms[index][1] * value : terms[index][value];
            }
            return relation.holds(sum, 0);
        }
    }
}
