package org.reachline.proof.cover;

import java.util.BitSet;
import org.reachline.model.Formula;

/**
 * A switch of a {@link CoverNet}. Each place that it does not keep gets the target's declared tokens.
 *
 * @param target a mode, or {@link #EXIT}
 * @param surelyOpen where every real state can take it
 * @param keptClocks those of the kept places whose clocks go on
 * @param mayLoop whether it is urgent, and not ruled out to be on a loop that takes no time
 * @param marks the query's own sets of switches that it belongs to
 */
public record CoverSwitch(
        int source,
        int target,
        Formula mayBeOpen,
        Formula surelyOpen,
        BitSet kept,
        BitSet keptClocks,
        boolean urgent,
        boolean mayLoop,
        BitSet marks) {
    /** The target of a switch that keeps nothing, and that the search does not follow. */
    public static final int EXIT = -1;

    /** Returns the same switch, of which not every configuration in its source has one. */
    public CoverSwitch neverSure() {
        return new CoverSwitch(source, target, mayBeOpen, Logic.FALSE, kept, keptClocks, urgent, mayLoop, marks);
    }
}
