package org.reachline.encoding.part;

import org.reachline.encoding.kernel.Frame;
import org.reachline.encoding.kernel.Picks;
import org.reachline.encoding.kernel.Slot;
import org.reachline.encoding.kernel.StateBlock;
import org.reachline.graph.StateBuffer;

/** Fires steps that start with one spontaneous transition, and skips those that the hints allow. */
final class SingleFiring implements Firing {
    private final PartTables tables;
    private final StepMemory memory;
    private final long hintMask;
    private final Picks picks = new Picks();
    private final long[] key = new long[2];

    SingleFiring(Frame frame, PartTables tables, StepMemory memory) {
        this.tables = tables;
        this.memory = memory;
        hintMask = frame.hintMask();
    }

    @Override
    public void fire(StateBlock moments, long[][] enabled, int[] edges, StateBuffer out) {
        for (int word = 0; word < enabled.length; word++) {
            PartTables.Bank bank = tables.banks()[word];
            countAndSkip(bank, moments, enabled[word], edges);
            fireLone(bank, moments, enabled[word], out);
            fireCascades(bank, moments, enabled[word], edges, out);
        }
    }

    /** Counts one step for each transition. Contested ones may start more, so they are never skipped. */
    private static void countAndSkip(PartTables.Bank bank, StateBlock moments, long[] enabled, int[] edges) {
        long[] first = moments.column(0);
        int[] origins = moments.origins();
        long[] skipped = bank.skipped();
        for (int index = 0, size = moments.size(); index < size; index++) {
            edges[origins[index]] += Long.bitCount(enabled[index]);
            enabled[index] &= bank.contested() | ~skipped[(int) first[index] & (skipped.length - 1)];
        }
    }

    private void fireLone(PartTables.Bank bank, StateBlock moments, long[] enabled, StateBuffer out) {
        int count = picks.list(enabled, moments.size(), bank.lone() & bank.moving());
        int words = moments.words();
        long[] successors = out.reserve(count * words);
        int start = out.length();
        PartTables.Starter[] starters = tables.starters();
        for (int pick = 0; pick < count; pick++, start += words) {
            PartTables.Starter starter = starters[bank.firstRank() + picks.bit(pick)];
            begin(moments, picks.state(pick), starter, successors, start);
            Slot slot = starter.slot();
            long before = slot.read(successors, start);
            successors[start + slot.word()] ^= (before ^ starter.results()[(int) before]) << slot.shift();
        }
        out.setLength(start);
    }

    private void fireCascades(PartTables.Bank bank, StateBlock moments, long[] enabled, int[] edges, StateBuffer out) {
        int count = picks.list(enabled, moments.size(), ~bank.lone());
        int words = moments.words();
        for (int pick = 0; pick < count; pick++) {
            int index = picks.state(pick);
            int rank = bank.firstRank() + picks.bit(pick);
            PartTables.Starter starter = tables.starters()[rank];
            key[0] = rank;
            key[1] = starter.situations().of(moments, index);
            StepMemory.Effect[][] steps = memory.steps(key, key.length, moments, index);
            edges[moments.origins()[index]] += steps.length - 1;
            for (StepMemory.Effect[] step : steps) {
                long[] successors = out.reserve(words);
                begin(moments, index, starter, successors, out.length());
                memory.apply(step, moments, index, successors, out.length());
                out.setLength(out.length() + words);
            }
        }
    }

    /** Copies a state, with the hint of the transition that fires in it. */
    private void begin(StateBlock moments, int index, PartTables.Starter starter, long[] successors, int start) {
        moments.copy(index, successors, start);
        successors[start] = (successors[start] & ~hintMask) | starter.hint();
    }
}
