package org.reachline.model.canonical;

import java.util.List;
import org.reachline.model.Instance;

/** The canonical order of everything in a task. {@code nets} is indexed like the original configurations. */
record TaskOrder(
        Permutation configurations,
        Permutation switches,
        Permutation claims,
        List<NetOrder> nets,
        boolean symmetric,
        long steps) {
    /**
     * The order within one configuration. Its places and transitions follow their instances.
     *
     * @param instances every instance, each directly before its descendants
     */
    record NetOrder(List<Instance> instances, Permutation places, Permutation transitions, Permutation invariants) {}
}
