package org.reachline.encoding.field;

import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.kernel.StateBlock;
import org.reachline.graph.OutgrownException;
import org.reachline.graph.StateBuffer;
import org.reachline.model.State;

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
