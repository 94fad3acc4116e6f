package org.reachline.states.numbered;

import static com.google.common.base.Preconditions.checkState;

import org.reachline.semantics.step.WaitRange;

/** Finds the ranks of members of {@link RankedSets}. It remembers the branches that it took lately, since neighbouring states take the same. One thread uses it. */
final class MemberRanker {
    private static final int ENTRIES = 1 << 12;

    // The words of an entry.
    private static final int NODE = 0;
    private static final int VALUE = 1;
    private static final int CHILD = 2;
    private static final int LESSER = 3;
    private static final int WORDS = 4;

    private final RankedSets sets;

    /** The node 0 has no branches, so a fresh entry matches no level. */
    private final long[] taken = new long[WORDS * ENTRIES];

    /** For each edge, the node that its target's clocks have led to so far. */
    private final long[] nodes = new long[NumberedEdges.CAPACITY];

    MemberRanker(RankedSets sets) {
        this.sets = sets;
    }

    /** Begins with edges that lead into the set with a root, whose first member has an id. */
    void begin(NumberedEdges edges, long root, long firstId) {
        for (int edge = 0; edge < edges.size; edge++) {
            nodes[edge] = root;
            edges.targets[edge] = firstId;
        }
    }

    /**
     * Adds to each target the members that are lesser on the next level. That has a clock of the sources, after the wait. All edges go down
     * together, so that none waits for the memory that another reads.
     */
    void descend(NumberedEdges edges, long[] clocks, long stop) {
        int[] sources = edges.sources;
        long[] waits = edges.waits;
        long[] targets = edges.targets;
        for (int edge = 0, size = edges.size; edge < size; edge++) {
            long node = nodes[edge];
            long value = WaitRange.advance(clocks[sources[edge]], waits[edge], stop);
            int at = WORDS * ((int) (node * 5 + value) & ENTRIES - 1);
            if (taken[at + NODE] != node || taken[at + VALUE] != value) {
                follow(node, value, at);
            }
            targets[edge] += taken[at + LESSER];
            nodes[edge] = taken[at + CHILD];
        }
    }

    private void follow(long node, long value, int at) {
        int branch = 0;
        for (int count = sets.branches(node); count > 1; count -= count >> 1) {
            branch += sets.low(node, branch + (count >> 1)) <= value ? count >> 1 : 0;
        }
        long child = sets.child(node, branch);
        long offset = value - sets.low(node, branch);
        long lesser = sets.before(node, branch) + offset * sets.size(child);
        checkState(offset >= 0 && lesser < sets.before(node, branch + 1), MoveTarget.NOT_CLOSED);
        taken[at + NODE] = node;
        taken[at + VALUE] = value;
        taken[at + CHILD] = child;
        taken[at + LESSER] = lesser;
    }
}
