package org.reachline.proof.cover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Formula;
import org.reachline.model.Rules;
import org.reachline.testing.Dice;

class PackedFormulaTest {
    private static Formula formula(Dice dice, int places, int depth) {
        if (depth == 0 || dice.chance(0.2)) {
            return new Formula.Comparison(
                    sum(dice, places, dice.of(List.of(1, 1, 1, 1, 0, 3)), dice.of(List.of(0L, 0L, 0L, 0L, 1L))),
                    dice.of(List.of(Formula.Relation.values())),
                    sum(
                            dice,
                            places,
                            dice.of(List.of(0, 0, 0, 0, 1)),
                            dice.of(List.of(-1L, 0L, 0L, 1L, 1L, 2L, 7L, 8L, 1L << 40))));
        }
        List<Formula> operands = Stream.generate(() -> formula(dice, places, depth - 1))
                .limit(dice.between(0, 3))
                .toList();
        Formula joined = dice.chance(0.5) ? new Formula.And(operands) : new Formula.Or(operands);
        return dice.chance(0.3) ? new Formula.Not(joined) : joined;
    }

    private static Formula.Sum sum(Dice dice, int places, int count, long constant) {
        return new Formula.Sum(
                Stream.generate(() -> dice.between(0, places - 1)).limit(count).toList(), constant);
    }

    @Test
    void aFormulaHoldsInAPackedMarkingJustIfItDoesInThePlainOne() {
        for (long seed = 0; seed < 3_000; seed++) {
            Dice dice = new Dice(seed);
            List<Integer> limits = Stream.generate(() -> dice.of(List.of(1, 1, 1, 1, 3, 7, 8)))
                    .limit(dice.of(List.of(2, 5, 90)))
                    .toList();
            MarkingFields fields = new MarkingFields(
                    new CoverNet(Rules.DEFAULT, limits, List.of(), new BitSet(), List.of(), List.of()));
            Formula formula = formula(dice, limits.size(), 3);
            PackedFormula packed = new PackedFormula(formula, fields);
            for (int turn = 0; turn < 20; turn++) {
                int[] tokens = limits.stream()
                        .mapToInt(limit -> dice.between(0, limit))
                        .toArray();

                assertThat(packed.holds(
                                fields.pack(0, IntStream.of(tokens).boxed().toList(), new BitSet())))
                        .as("seed %d", seed)
                        .isEqualTo(formula.holds(tokens));
            }
        }
    }
}
