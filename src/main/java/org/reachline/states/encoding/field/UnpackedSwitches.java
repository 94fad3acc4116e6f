package org.reachline.states.encoding.field;

import org.reachline.model.State;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;

/** Takes switches by unpacking their source and packing their results. */
final class UnpackedSwitches {
    private UnpackedSwitches() {}

    /** Does the work of {@link Kernel#reconfigure}. */
    static void reconfigure(Packing packing, int switchIndex, StateBlock block, int index, StateBuffer out) {
        State source = packing.unpack(block, index);
        if (!packing.append(packing.nets().switcher(switchIndex).take(source, 0), 0, out)) {
            throw new OutgrownException(source);
        }
    }
}
