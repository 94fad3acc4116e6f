package org.reachline.encoding.part;

import org.reachline.encoding.kernel.Frame;
import org.reachline.encoding.kernel.Picks;
import org.reachline.encoding.kernel.StateBlock;
import org.reachline.graph.StateBuffer;

/** Fires steps that start with one spontaneous transition, and skips those that the hints allow. */
final class SingleFiring implements Firing {
    private final PartTables tables;
    private final StepMemory memory;
    private final long hintMask;
    private final Picks picks = new Picks();
    private final LoneFiring lone;

    SingleFiring(Frame frame, PartTables tables, StepMemory memory, int words) {
        this.tables = tables;
        this.memory = memory;
        hintMask = frame.hintMask();
        lone = new LoneFiring(tables.starters(), hintMask, words, picks);
    }

    @Override
    public void fire(StateBlock block, long[][] enabled, StateBuffer out) {
        for (int word = 0; word < enabled.length; word++) {
            PartTables.Bank bank = tables.banks()[word];
            countAndSkip(bank, block, enabled[word]);
            lone.fire(bank, block, enabled[word], out);
            fireCascades(bank, block, enabled[word], out);
        }
    }

    /** Counts one step for each transition. Contested ones may start more, so they are never skipped. */
    private static void countAndSkip(PartTables.Bank bank, StateBlock block, long[] enabled) {
        long[] first = block.column(0);
        int[] edges = block.edges();
        long[] skipped = bank.skipped();
        for (int index = 0, size = block.size(); index < size; index++) {
            edges[index] += Long.bitCount(enabled[index]);
            enabled[index] &= bank.contested() | ~skipped[(int) first[index] & (skipped.length - 1)];
        }
    }

    private void fireCascades(PartTables.Bank bank, StateBlock block, long[] enabled, StateBuffer out) {
        int count = picks.list(enabled, block.size(), ~bank.lone());
        int words = block.words();
        for (int pick = 0; pick < count; pick++) {
            int index = picks.state(pick);
            int rank = bank.firstRank() + picks.bit(pick);
            PartTables.Starter starter = tables.starters()[rank];
            StepMemory.Effect[][] steps =
                    memory.steps(rank, starter.situations().of(block, index), block, index);
            block.edges()[index] += steps.length - 1;
            for (StepMemory.Effect[] step : steps) {
                long[] successors = out.reserve(words);
                int start = out.length();
                block.copy(index, successors, start);
                successors[start] = (successors[start] & ~hintMask) | starter.hint();
                memory.apply(step, block, index, successors, start);
                out.setLength(start + words);
            }
        }
    }
}
