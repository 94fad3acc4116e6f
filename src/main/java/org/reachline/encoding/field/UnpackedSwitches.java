package org.reachline.encoding.field;

import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.kernel.StateBlock;
import org.reachline.graph.OutgrownException;
import org.reachline.graph.StateBuffer;
import org.reachline.model.State;
import org.reachline.semantics.Switcher;

/** Takes switches by unpacking their source and packing their results. */
final class UnpackedSwitches {
    private UnpackedSwitches() {}

    /** Does the work of {@link Kernel#reconfigure}. */
    static int reconfigure(Packing packing, int switchIndex, StateBlock block, int index, StateBuffer out) {
        State source = packing.unpack(block, index);
        Switcher switcher = packing.nets().switcher(switchIndex);
        long edges = switcher.lastWait(source, block.horizons()[index]) + 1;
        StateBlock.checkEdges(edges);
        for (long wait = 0; wait < edges; wait++) {
            if (!packing.append(switcher.take(source, wait), 0, out)) {
                throw new OutgrownException(source);
            }
        }
        return (int) edges;
    }
}
