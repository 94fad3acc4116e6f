package org.reachline.explore.coordinator;

import org.reachline.encoding.PackedGraphs;
import org.reachline.explore.message.Order;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.task.Task;

/** How much the owners of a finished search may spend on the diagrams of their markings, which the answer waits for. */
final class ListingLimits {
    /** All the diagrams travel in one message, and are stored as one value. */
    private static final int MOST_BYTES = 24 << 20;

    private static final long FEW_MARKINGS = 1 << 18;

    /** An owner lists one more marking for this much of its search. That takes about 8% as long. */
    private static final long NANOS_PER_MARKING = 1_500;

    /** Single states are found so fast that listing adds a third. That is paid only if the task asks something of them. */
    private static final long NANOS_PER_PACKED_STATE = 200;

    /** The fullest of several owners may have this many times its part. */
    private static final int IMBALANCE = 2;

    private ListingLimits() {}

    static Order.ListMarkings of(Task task, long busyNanos, int owners) {
        long nanos =
                PackedGraphs.canPack(task) && asksOfMarkings(task.model()) ? NANOS_PER_PACKED_STATE : NANOS_PER_MARKING;
        long imbalance = Math.min(owners, IMBALANCE);
        return new Order.ListMarkings(
                FEW_MARKINGS + imbalance * busyNanos / owners / nanos, (int) (imbalance * MOST_BYTES / owners));
    }

    private static boolean asksOfMarkings(Model model) {
        return model.configurations().stream().anyMatch(net -> !net.invariants().isEmpty())
                || model.switches().stream().anyMatch(change -> change.target() == Switch.OUTSIDE);
    }
}
