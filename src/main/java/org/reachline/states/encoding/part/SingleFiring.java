package org.reachline.states.encoding.part;

import org.reachline.states.encoding.kernel.Picks;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.encoding.kernel.StatePrefix;
import org.reachline.states.graph.StateBuffer;

/** Fires steps that start with one spontaneous transition, and skips those that the hints allow. */
final class SingleFiring implements Firing {
    private final PartTables tables;
    private final StepMemory memory;
    private final long hintMask;
    private final Picks picks = new Picks();
    private final LoneFiring lone;

    SingleFiring(StatePrefix frame, PartTables tables, StepMemory memory, int words) {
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
        for (int pick = 0; pick < count; pick++) {
            int index = picks.state(pick);
            int rank = bank.firstRank() + picks.bit(pick);
            PartTables.Starter starter = tables.starters()[rank];
            StepMemory.Known known = memory.steps(rank, starter.situations().of(block, index), block, index);
            block.edges()[index] += known.count() - 1;
            if (block.edges()[index] > Integer.MAX_VALUE / 2) {
                // The memory has held each transition to the limit. Their sum only must not overflow.
                StateBlock.checkEdges(block.edges()[index]);
            }
            StepMemory.Effect[][] steps = known.steps();
            if (steps == null) {
                memory.visit(known, block, index, step -> {
                    append(step, starter, block, index, out);
                    out.relieveIfCrowded(block.words());
                });
            } else {
                for (StepMemory.Effect[] step : steps) {
                    append(step, starter, block, index, out);
                }
                if (steps.length > 1) {
                    out.relieveIfCrowded(block.words());
                }
            }
        }
    }

    private void append(
            StepMemory.Effect[] step, PartTables.Starter starter, StateBlock block, int index, StateBuffer out) {
        long[] successors = out.reserve(block.words());
        int start = out.length();
        block.copy(index, successors, start);
        successors[start] = (successors[start] & ~hintMask) | starter.hint();
        memory.apply(step, block, index, successors, start);
        out.setLength(start + block.words());
    }
}
