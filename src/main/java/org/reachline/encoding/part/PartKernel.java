package org.reachline.encoding.part;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import org.reachline.encoding.kernel.Block;
import org.reachline.encoding.kernel.Kernel;
import org.reachline.encoding.kernel.MaskTable;
import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.kernel.Picks;
import org.reachline.encoding.kernel.Slot;
import org.reachline.encoding.step.Waits;
import org.reachline.graph.StateBuffer;

/**
 * Expands a modular configuration by table look-up. It works in rounds: it fires what is enabled in all states of a
 * block, and then moves those in which nothing is due on to their next eventful moment. One thread uses it at a time.
 */
final class PartKernel implements Kernel {
    private final PartTables tables;
    private final Map<Integer, PartSwitch> switches;
    private final Cascades cascades;
    private final long hintMask;
    private final Picks picks = new Picks();
    private final long[] firedRanks;
    private final long[] oneState;

    /** The states still waiting, as they are at their present moments. */
    private final Block moments;

    private final long[] enabled = new long[Block.CAPACITY];
    private final long[] pressing = new long[Block.CAPACITY];
    private final long[] anyEnabled = new long[Block.CAPACITY];
    private final long[] anyDue = new long[Block.CAPACITY];
    private final long[] waits = new long[Block.CAPACITY];
    private final int[] survivors = new int[Block.CAPACITY];

    PartKernel(Packing packing, int configuration, PartTables tables, Map<Integer, PartSwitch> switches) {
        this.tables = tables;
        this.switches = switches;
        cascades = new Cascades(packing, configuration, tables);
        hintMask = packing.frame().hintMask();
        firedRanks = new long[tables.banks().length];
        oneState = new long[packing.words()];
        moments = new Block(packing.words());
    }

    @Override
    public void step(Block block, StateBuffer out) {
        moments.copyFrom(block);
        Arrays.fill(block.edges(), 0);
        Arrays.fill(block.horizons(), 0);
        while (moments.size() > 0) {
            Arrays.fill(anyEnabled, 0);
            Arrays.fill(anyDue, 0);
            for (PartTables.Bank bank : tables.banks()) {
                findEnabled(bank, block.edges());
                fireLone(bank, out);
                fireCascades(bank, block.edges(), out);
            }
            dropDue();
            letTimePass(block.horizons());
        }
    }

    @Override
    public int reconfigure(int switchIndex, Block block, int index, StateBuffer out) {
        return requireNonNull(switches.get(switchIndex)).take(block, index, oneState, out);
    }

    @Override
    public BitSet fired() {
        BitSet fired = tables.ranking().starters(firedRanks);
        fired.or(cascades.fired());
        return fired;
    }

    /** Counts one step for each enabled transition, and leaves those to emit. Contested ones may have more steps. */
    private void findEnabled(PartTables.Bank bank, int[] edges) {
        MaskTable.intersect(bank.enabling(), bank.possible(), moments, enabled);
        MaskTable.intersect(bank.pressing(), -1, moments, pressing);
        long[] first = moments.column(0);
        int[] origins = moments.origins();
        long[] skipped = bank.skipped();
        long anywhere = 0;
        for (int index = 0, size = moments.size(); index < size; index++) {
            long mask = enabled[index];
            anywhere |= mask;
            anyEnabled[index] |= mask;
            anyDue[index] |= mask & pressing[index];
            edges[origins[index]] += Long.bitCount(mask);
            enabled[index] = mask & (bank.contested() | ~skipped[(int) first[index] & (skipped.length - 1)]);
        }
        firedRanks[bank.firstRank() / Long.SIZE] |= anywhere;
    }

    private void fireLone(PartTables.Bank bank, StateBuffer out) {
        int count = picks.list(enabled, moments.size(), bank.lone());
        int words = moments.words();
        long[] successors = out.reserve(count * words);
        int start = out.length();
        PartTables.Starter[] starters = tables.starters();
        long[] first = moments.column(0);
        for (int pick = 0; pick < count; pick++, start += words) {
            PartTables.Starter starter = starters[bank.firstRank() + picks.bit(pick)];
            int index = picks.state(pick);
            successors[start] = (first[index] & ~hintMask) | starter.hint();
            for (int word = 1; word < words; word++) {
                successors[start + word] = moments.column(word)[index];
            }
            Slot slot = starter.slot();
            long before = slot.read(successors, start);
            successors[start + slot.word()] ^= (before ^ starter.results()[(int) before]) << slot.shift();
        }
        out.setLength(start);
    }

    private void fireCascades(PartTables.Bank bank, int[] edges, StateBuffer out) {
        int count = picks.list(enabled, moments.size(), ~bank.lone());
        for (int pick = 0; pick < count; pick++) {
            int index = picks.state(pick);
            edges[moments.origins()[index]] +=
                    cascades.fire(bank.firstRank() + picks.bit(pick), moments, index, out) - 1;
        }
    }

    private void dropDue() {
        int count = 0;
        for (int index = 0, size = moments.size(); index < size; index++) {
            survivors[count] = index;
            anyEnabled[count] = anyEnabled[index];
            count += 1 - Picks.oneUnlessZero(anyDue[index]);
        }
        moments.retain(survivors, count);
    }

    /** Moves each state on by one unit while a window is open, and otherwise by its quiet time. */
    private void letTimePass(long[] horizons) {
        tables.timekeeper().findQuietTimes(moments, waits);
        long[] first = moments.column(0);
        int[] origins = moments.origins();
        int count = 0;
        for (int index = 0, size = moments.size(); index < size; index++) {
            long wait = waits[index] - ((waits[index] - 1) & -Picks.oneUnlessZero(anyEnabled[index]));
            if (wait == Timekeeper.ENDLESS) {
                horizons[origins[index]] = Waits.FOREVER;
            } else {
                horizons[origins[index]] += wait;
                // Hints skip only steps that take no wait.
                first[index] &= ~hintMask;
                waits[count] = wait;
                survivors[count++] = index;
            }
        }
        moments.retain(survivors, count);
        tables.timekeeper().advance(moments, waits);
    }
}
