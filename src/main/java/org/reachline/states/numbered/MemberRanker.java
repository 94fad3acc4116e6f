package org.reachline.states.numbered;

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

    MemberRanker(RankedSets sets) {
        this.sets = sets;
    }

    /** Returns the rank of the member with these values on the first few levels, or a negative number if there is none. */
    long rankOf(long root, long[] values, int levels) {
        long rank = 0;
        long node = root;
        for (int level = 0; level < levels; level++) {
            int at = WORDS * ((int) (node * 5 + values[level]) & ENTRIES - 1);
            if ((taken[at + NODE] != node || taken[at + VALUE] != values[level]) && !follow(node, values[level], at)) {
                return -1;
            }
            rank += taken[at + LESSER];
            node = taken[at + CHILD];
        }
        return rank;
    }

    private boolean follow(long node, long value, int at) {
        int branch = 0;
        for (int count = sets.branches(node); count > 1; count -= count >> 1) {
            branch += sets.low(node, branch + (count >> 1)) <= value ? count >> 1 : 0;
        }
        long child = sets.child(node, branch);
        long offset = value - sets.low(node, branch);
        long lesser = sets.before(node, branch) + offset * sets.size(child);
        if (offset < 0 || lesser >= sets.before(node, branch + 1)) {
            return false;
        }
        taken[at + NODE] = node;
        taken[at + VALUE] = value;
        taken[at + CHILD] = child;
        taken[at + LESSER] = lesser;
        return true;
    }
}
