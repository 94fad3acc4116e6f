package org.reachline.states.symbolic.marking;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Formula;

/** A formula that reads packed markings of one configuration. Immutable. */
public sealed interface Condition {
    /** Returns the bits of the markings in which it holds. */
    long holdsIn(MarkingBlock block);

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
        public long holdsIn(MarkingBlock block) {
            return operand.holdsIn(block) ^ block.all();
        }
    }

    /** Has the value {@code decisive} just if one of its operands has. */
    record Junction(Condition[] operands, boolean decisive) implements Condition {
        @Override
        public long holdsIn(MarkingBlock block) {
            long flip = decisive ? 0 : block.all();
            long decided = 0;
            for (int index = 0; index < operands.length && decided != block.all(); index++) {
                decided |= operands[index].holdsIn(block) ^ flip;
            }
            return decided ^ flip;
        }
    }

    /**
     * Compares a sum with 0.
     *
     * @param terms for each field, what each of its local states adds; for a counter, what no token and one token add
     */
    record Comparison(long constant, MarkingField[] fields, long[][] terms, Formula.Relation relation)
            implements Condition {
        static Comparison of(Formula.Comparison comparison, Fields fields) {
            Map<MarkingField, long[]> weights = new LinkedHashMap<>();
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
                    weights.keySet().toArray(MarkingField[]::new),
                    terms.toArray(long[][]::new),
                    comparison.relation());
        }

        private static void addWeights(Formula.Sum sum, int sign, Fields fields, Map<MarkingField, long[]> weights) {
            for (int place : sum.places()) {
                long[] ofPlace = weights.computeIfAbsent(fields.of(place), field -> new long[field.places.length]);
                ofPlace[fields.indexInField(place)] += sign;
            }
        }

        @Override
        public long holdsIn(MarkingBlock block) {
            Arrays.fill(block.sums, 0, block.size, constant);
            for (int index = 0; index < fields.length; index++) {
                if (fields[index].isCounter()) {
                    addCounter(fields[index], terms[index][1], block);
                } else {
                    addLocalState(fields[index], terms[index], block);
                }
            }
            long below = 0;
            long above = 0;
            for (int index = 0; index < block.size; index++) {
                below |= (block.sums[index] >>> (Long.SIZE - 1)) << index;
                above |= (-block.sums[index] >>> (Long.SIZE - 1)) << index;
            }
            return (relation.holds(-1, 0) ? below : 0)
                    | (relation.holds(1, 0) ? above : 0)
                    | (relation.holds(0, 0) ? block.all() & ~(below | above) : 0);
        }

        private static void addCounter(MarkingField field, long weight, MarkingBlock block) {
            for (int index = 0; index < block.size; index++) {
                block.sums[index] += weight * field.valueIn(block.markings, block.starts[index]);
            }
        }

        private static void addLocalState(MarkingField field, long[] values, MarkingBlock block) {
            for (int index = 0; index < block.size; index++) {
                block.sums[index] += values[field.valueIn(block.markings, block.starts[index])];
            }
        }
    }
}
