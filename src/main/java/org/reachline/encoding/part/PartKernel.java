package org.reachline.encoding.part;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import org.reachline.encoding.kernel.Kernel;
import org.reachline.encoding.kernel.MaskTable;
import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.kernel.Picks;
import org.reachline.encoding.kernel.StateBlock;
import org.reachline.graph.StateBuffer;
import org.reachline.semantics.Net;
import org.reachline.semantics.Waits;

/**
 * Expands a modular configuration by table look-up. It works in rounds: it fires what is enabled in all states of a
 * block, and then moves those in which nothing is due on to their next eventful moment. One thread uses it at a time.
 */
final class PartKernel implements Kernel {
    private final PartTables tables;
    private final Map<Integer, PartSwitch> switches;
    private final StepMemory memory;
    private final Firing firing;
    private final long hintMask;

    private final long[] firedRanks;
    private final long[] oneState;

    /** The states still waiting, as they are at their present moments. */
    private final StateBlock moments;

    private final long[][] enabled;
    private final long[] pressing = new long[StateBlock.CAPACITY];
    private final long[] anyEnabled = new long[StateBlock.CAPACITY];
    private final long[] anyDue = new long[StateBlock.CAPACITY];
    private final long[] waits = new long[StateBlock.CAPACITY];
    private final int[] survivors = new int[StateBlock.CAPACITY];

    PartKernel(Packing packing, int configuration, PartTables tables, Map<Integer, PartSwitch> switches) {
        this.tables = tables;
        this.switches = switches;
        memory = new StepMemory(packing, configuration, tables);
        Net net = packing.nets().get(configuration);
        firing = net.concurrent()
                ? new ConcurrentFiring(net, tables, memory, packing.words())
                : new SingleFiring(packing.frame(), tables, memory, packing.words());
        enabled = new long[tables.banks().length][StateBlock.CAPACITY];
        hintMask = packing.frame().hintMask();
        firedRanks = new long[tables.banks().length];
        oneState = new long[packing.words()];
        moments = new StateBlock(packing.words());
    }

    @Override
    public void step(StateBlock block, StateBuffer out) {
        moments.copyFrom(block);
        Arrays.fill(block.edges(), 0, block.size(), 0);
        Arrays.fill(block.horizons(), 0, block.size(), 0);
        while (moments.size() > 0) {
            Arrays.fill(anyEnabled, 0, moments.size(), 0);
            Arrays.fill(anyDue, 0, moments.size(), 0);
            for (int word = 0; word < enabled.length; word++) {
                findEnabled(word);
            }
            firing.fire(moments, enabled, block.edges(), out);
            dropDue();
            letTimePass(block.horizons());
        }
    }

    @Override
    public int reconfigure(int switchIndex, StateBlock block, int index, StateBuffer out) {
        return requireNonNull(switches.get(switchIndex)).take(block, index, oneState, out);
    }

    @Override
    public BitSet fired() {
        BitSet fired = tables.ranking().starters(firedRanks);
        fired.or(memory.fired());
        return fired;
    }

    private void findEnabled(int word) {
        PartTables.Bank bank = tables.banks()[word];
        long[] masks = enabled[word];
        MaskTable.intersect(bank.enabling(), bank.possible(), moments, masks);
        MaskTable.intersect(bank.pressing(), -1, moments, pressing);
        long anywhere = 0;
        for (int index = 0, size = moments.size(); index < size; index++) {
            anywhere |= masks[index];
            anyEnabled[index] |= masks[index];
            anyDue[index] |= masks[index] & pressing[index];
        }
        firedRanks[word] |= anywhere;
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
