package org.reachline.states.symbolic;

import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Sets;
import org.reachline.states.part.ClockDiagrams;
import org.reachline.states.part.PartDiagrams;

/** Builds the sets of one part in a store of sets, each node once. It is of no use after a collection. */
public final class PartLoader {
    private final ClockSets sets;
    private final ClockLayouts layouts;
    private final PartDiagrams part;

    /** The interned copy of each of the part's nodes, or the empty set. */
    private final int[] copies;

    public PartLoader(ClockSets sets, ClockLayouts layouts, PartDiagrams part) {
        this.sets = sets;
        this.layouts = layouts;
        this.part = part;
        copies = new int[part.nodeLimit()];
        copies[ClockDiagrams.END] = Sets.UNIT;
    }

    /** Returns one of the part's sets as a labelled one, for a marking whose clocks have these stops. */
    public int load(int set, long[] stops) {
        return sets.label(copyOf(part.rootOf(set)), layouts.of(stops, part.levelsOf(set)).id);
    }

    private int copyOf(int node) {
        if (copies[node] == Sets.EMPTY) {
            copies[node] = sets.intern(sets.members()
                    .nodeOf(branches ->
                            part.visitBranches(node, (low, end, child) -> branches.branch(low, end, copyOf(child)))));
        }
        return copies[node];
    }
}
