package org.reachline.states.encoding.part;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.encoding.kernel.Kernel;
import org.reachline.states.encoding.kernel.MaskTable;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.StateBuffer;

/** Expands a modular configuration by table look-up. One thread uses it at a time. */
final class PartKernel implements Kernel {
    private final PartTables tables;
    private final Map<Integer, PartSwitch> switches;
    private final StepMemory memory;
    private final Firing firing;
    private final long[] firedRanks;
    private final long[][] enabled;

    PartKernel(Packing packing, int configuration, PartTables tables, Map<Integer, PartSwitch> switches) {
        this.tables = tables;
        this.switches = switches;
        memory = new StepMemory(packing, configuration, tables);
        IndexedNet net = packing.nets().get(configuration);
        firing = net.concurrent()
                ? new ConcurrentFiring(net, tables, memory, packing.words())
                : new SingleFiring(packing.frame(), tables, memory, packing.words());
        enabled = new long[tables.banks().length][StateBlock.CAPACITY];
        firedRanks = new long[tables.banks().length];
    }

    @Override
    public void step(StateBlock block, StateBuffer out) {
        Arrays.fill(block.edges(), 0, block.size(), 0);
        for (int word = 0; word < enabled.length; word++) {
            findEnabled(block, word);
        }
        firing.fire(block, enabled, out);
    }

    @Override
    public void reconfigure(int switchIndex, StateBlock block, int index, StateBuffer out) {
        requireNonNull(switches.get(switchIndex)).take(block, index, out);
    }

    @Override
    public BitSet fired() {
        BitSet fired = tables.ranking().starters(firedRanks);
        fired.or(memory.fired());
        return fired;
    }

    private void findEnabled(StateBlock block, int word) {
        PartTables.Bank bank = tables.banks()[word];
        long[] masks = enabled[word];
        MaskTable.intersect(bank.enabling(), bank.possible(), block, masks);
        for (SpanningChoice choice : bank.choices()) {
            choice.restrict(block, masks);
        }
        long anywhere = 0;
        for (int index = 0, size = block.size(); index < size; index++) {
            anywhere |= masks[index];
        }
        firedRanks[word] |= anywhere;
    }
}
