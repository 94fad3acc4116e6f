package org.reachline.states.part;

/**
 * Read access to some numbered sets of clock values, which are interval decision diagrams. Whoever holds states implements it, so
 * that a part knows nothing of their tables.
 *
 * <p>A marking has a clock for each marked timed place, in an order that is fixed for its configuration. Several clocks may share a
 * level of the diagram. Each of them then has that level's value, or its own stop if that is less.
 */
public interface ClockDiagrams {
    /** The node below the last level. */
    int END = 1;

    /** The level of a clock that is 0 in the whole set. The others count from 1, from the top. */
    int NO_LEVEL = 0;

    /** For a task without clocks. Whatever its number, each set is the marking's only state. */
    ClockDiagrams UNTIMED = allZero(0);

    /** Returns diagrams in which each set has one member, with so many clocks that are all 0. */
    static ClockDiagrams allZero(int clocks) {
        return new ClockDiagrams() {
            @Override
            public int[] levelsOf(int set) {
                return new int[clocks];
            }

            @Override
            public int rootOf(int set) {
                return END;
            }

            @Override
            public void visitBranches(int node, BranchVisitor visitor) {
                throw new IllegalArgumentException("no set has a level");
            }
        };
    }

    /** Receives the values from {@code low} up to {@code end}, exclusive, and the node below them. */
    @FunctionalInterface
    interface BranchVisitor {
        void branch(long low, long end, int child);
    }

    /** Returns the level of each clock. Callers do not change the array. */
    int[] levelsOf(int set);

    int rootOf(int set);

    /** Visits a node's branches by rising values. None leads to an empty set. The visitor may visit other nodes meanwhile. */
    void visitBranches(int node, BranchVisitor visitor);
}
