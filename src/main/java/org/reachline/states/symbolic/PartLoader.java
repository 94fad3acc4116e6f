package org.reachline.states.symbolic;

import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.Sets;
import org.reachline.states.part.ClockDiagrams;
import org.reachline.states.part.PartDiagrams;

/** Builds the sets of one part in a store of sets, each node once. It is of no use after a collection. */
final class PartLoader {
    private final DiagramSets sets;
    private final ClockLayouts layouts;
    private final LayoutConversions conversions;
    private final PartDiagrams part;

    /** The interned copy of each of the part's nodes, or the empty set. */
    private final int[] copies;

    PartLoader(DiagramSets sets, ClockLayouts layouts, LayoutConversions conversions, PartDiagrams part) {
        this.sets = sets;
        this.layouts = layouts;
        this.conversions = conversions;
        this.part = part;
        copies = new int[part.nodeLimit()];
        copies[ClockDiagrams.END] = Sets.UNIT;
    }

    /**
     * Returns one of the part's sets, labelled and interned. Its levels are in the order of their first clocks.
     *
     * @param stops those of its marking's clocks, in any order
     * @param levels the level that each of those has in the part
     * @param apart a number for each, so that clocks with different ones get different levels
     */
    int load(int set, long[] stops, int[] levels, int[] apart) {
        LayoutConversions.Conversion conversion =
                conversions.join(layouts.of(stops, levels).id, layouts.of(stops, apart).id);
        int loaded =
                sets.intern(sets.label(conversions.convert(copyOf(part.rootOf(set)), conversion), conversion.joined()));
        sets.tidy();
        return loaded;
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
