package org.reachline.encoding.kernel;

import java.util.Arrays;
import org.reachline.model.Formula;

/** Evaluates formulas on all states of a block at once. One thread uses it at a time. */
final class BlockFormulas {
    private final Layout layout;
    private final Block block;
    private final long[] sums = new long[Block.CAPACITY];

    BlockFormulas(Layout layout, Block block) {
        this.layout = layout;
        this.block = block;
    }

    /** Returns those of a set of states in which a formula holds. */
    long holding(Formula formula, long among) {
        if (among == 0) {
            return 0;
        }
        return switch (formula) {
            case Formula.Not not -> among & ~holding(not.operand(), among);
            case Formula.And and -> {
                long holding = among;
                for (Formula operand : and.operands()) {
                    holding = holding(operand, holding);
                }
                yield holding;
            }
            case Formula.Or or -> {
                long failing = among;
                for (Formula operand : or.operands()) {
                    failing &= ~holding(operand, failing);
                }
                yield among & ~failing;
            }
            case Formula.Comparison comparison -> among & compare(comparison);
        };
    }

    private long compare(Formula.Comparison comparison) {
        Arrays.fill(sums, comparison.left().constant() - comparison.right().constant());
        for (int place : comparison.left().places()) {
            layout.addTokens(place, 1, block, sums);
        }
        for (int place : comparison.right().places()) {
            layout.addTokens(place, -1, block, sums);
        }
        return switch (comparison.relation()) {
            case LESS -> below(0);
            case AT_MOST -> below(1);
            case EQUAL -> below(1) & ~below(0);
            case UNEQUAL -> below(0) | ~below(1);
            case AT_LEAST -> ~below(0);
            case GREATER -> ~below(1);
        };
    }

    private long below(long limit) {
        long below = 0;
        for (int index = 0; index < Block.CAPACITY; index++) {
            below |= ((sums[index] - limit) >>> (Long.SIZE - 1)) << index;
        }
        return below;
    }
}
