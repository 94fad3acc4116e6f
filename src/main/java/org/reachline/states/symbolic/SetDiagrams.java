package org.reachline.states.symbolic;

import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.part.ClockDiagrams;

/** Shows labelled sets to the writer of a part. It makes no nodes. */
public record SetDiagrams(DiagramSets sets, ClockLayouts layouts) implements ClockDiagrams {
    @Override
    public int[] levelsOf(int set) {
        return layouts.get(sets.labelOf(set)).levels;
    }

    @Override
    public int rootOf(int set) {
        return sets.unlabel(set);
    }

    @Override
    public void visitBranches(int node, BranchVisitor visitor) {
        sets.members().visitBranches(node, visitor);
    }
}
