package org.reachline.model;

import java.util.List;

/** A reconfiguration. {@code kept} lists every place of the kept top-level instances. {@code keepsAll} tells whether they were chosen by {@code keep all}, which engines ignore. */
public record Switch(
        String name, int source, int target, Formula guard, List<KeptPlace> kept, boolean keepsAll, Location location) {
    /**
     * The target of a switch that leaves a part cut out of a larger model. Such a switch keeps nothing, so it is one
     * edge, with no wait, from every state in which its guard holds.
     */
    public static final int OUTSIDE = -1;

    public Switch {
        kept = List.copyOf(kept);
    }

    public Switch(String name, int source, int target, Formula guard, List<KeptPlace> kept, Location location) {
        this(name, source, target, guard, kept, false, location);
    }

    /** One place's index in the source configuration and in the target. */
    public record KeptPlace(int source, int target) {}
}
