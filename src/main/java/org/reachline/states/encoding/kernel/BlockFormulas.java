package org.reachline.states.encoding.kernel;

import java.util.Arrays;
import java.util.BitSet;
import org.reachline.model.Formula;

/** Evaluates formulas on all states of a block at once. One thread uses it at a time. */
final class BlockFormulas {
    /** Beyond any sum, and yet safe to subtract. */
    private static final long UNLIMITED = Long.MAX_VALUE / 2;

    private final BitLayout layout;
    private final StateBlock block;
    private final long[] sums = new long[StateBlock.CAPACITY];

    BlockFormulas(BitLayout layout, StateBlock block) {
        this.layout = layout;
        this.block = block;
    }

    /** Returns the indexes of the states in which a formula holds, as a fresh set. */
    BitSet holding(Formula formula) {
        return switch (formula) {
            case Formula.Not not -> complement(holding(not.operand()));
            case Formula.And and -> {
                BitSet holding = complement(new BitSet());
                for (int index = 0; index < and.operands().size() && !holding.isEmpty(); index++) {
                    holding.and(holding(and.operands().get(index)));
                }
                yield holding;
            }
            case Formula.Or or -> {
                BitSet holding = new BitSet();
                for (Formula operand : or.operands()) {
                    holding.or(holding(operand));
                }
                yield holding;
            }
            case Formula.Comparison comparison -> compare(comparison);
        };
    }

    private BitSet compare(Formula.Comparison comparison) {
        Arrays.fill(
                sums,
                0,
                block.size(),
                comparison.left().constant() - comparison.right().constant());
        for (int place : comparison.left().places()) {
            layout.addTokens(place, 1, block, sums);
        }
        for (int place : comparison.right().places()) {
            layout.addTokens(place, -1, block, sums);
        }
        return switch (comparison.relation()) {
            case LESS -> within(-UNLIMITED, -1);
            case AT_MOST -> within(-UNLIMITED, 0);
            case EQUAL -> within(0, 0);
            case UNEQUAL -> complement(within(0, 0));
            case AT_LEAST -> within(0, UNLIMITED);
            case GREATER -> within(1, UNLIMITED);
        };
    }

    private BitSet within(long least, long most) {
        long[] words = new long[Math.ceilDiv(block.size(), Long.SIZE)];
        for (int word = 0; word < words.length; word++) {
            long inside = 0;
            for (int index = Math.min(block.size(), (word + 1) * Long.SIZE) - 1; index >= word * Long.SIZE; index--) {
                inside = inside << 1 | ~((sums[index] - least) | (most - sums[index])) >>> (Long.SIZE - 1);
            }
            words[word] = inside;
        }
        return BitSet.valueOf(words);
    }

    private BitSet complement(BitSet states) {
        states.flip(0, block.size());
        return states;
    }
}
