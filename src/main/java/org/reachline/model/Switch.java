package org.reachline.model;

import java.util.List;

/**
 * A reconfiguration.
 *
 * @param kept every place of the kept top-level instances
 * @param keepsAll whether those were chosen by {@code keep all}, which engines ignore
 * @param urgent whether no time passes while the guard holds
 * @param deadEnd whether the switch leads {@link #OUTSIDE}, to a state from which the line never moves by itself again
 */
public record Switch(
        String name,
        int source,
        int target,
        Formula guard,
        List<KeptPlace> kept,
        boolean keepsAll,
        boolean urgent,
        boolean deadEnd,
        Location location) {
    /**
     * The target of a switch that leaves a part cut out of a larger model. Such a switch keeps nothing, so it is one
     * edge, with no wait, from every state in which its guard holds.
     */
    public static final int OUTSIDE = -1;

    public Switch {
        kept = List.copyOf(kept);
    }

    /** Returns this switch for a part in which its source and target have other indexes. */
    public Switch between(int newSource, int newTarget) {
        return new Switch(name, newSource, newTarget, guard, kept, keepsAll, urgent, false, location);
    }

    /** Returns this switch, which keeps nothing, for a part that lacks its target. */
    public Switch leadingOutside(int newSource, boolean toDeadEnd) {
        return new Switch(name, newSource, OUTSIDE, guard, kept, keepsAll, urgent, toDeadEnd, location);
    }

    /** Whether it leads outside, to where the line can move by itself again. */
    public boolean leadsToMovement() {
        return target == OUTSIDE && !deadEnd;
    }

    /**
     * One place's index in the source configuration and in the target.
     *
     * @param keepsClock false if its clock starts at 0, as it must if its intervals differ in the target. Places of one
     *     instance may differ in this.
     */
    public record KeptPlace(int source, int target, boolean keepsClock) {}
}
