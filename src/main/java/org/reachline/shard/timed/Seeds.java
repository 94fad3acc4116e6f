package org.reachline.shard.timed;

import org.reachline.semantics.RandomWalk;
import org.reachline.symbolic.SetGraph;

/**
 * Gives states from far ahead of a narrow search, one at the end of each leg of a {@link RandomWalk}. The search then goes on
 * from all of them side by side. They are reachable, so neither they nor their loss can change its result. One thread uses
 * it at a time.
 */
final class Seeds {
    /** After so many legs they become twice as long. */
    private static final int LEGS_PER_LENGTH = 1 << 10;

    private static final int MOST_LEGS = 6 * LEGS_PER_LENGTH;
    private static final int MOST_OLD_LEGS_IN_A_ROW = 4;

    private final SetGraph graph;
    private final RandomWalk walk;
    private final int spacing;
    private int legs;
    private int oldLegsInARow;
    private int stepsLeft;

    Seeds(SetGraph graph, int spacing) {
        this.graph = graph;
        this.spacing = spacing;
        walk = new RandomWalk(graph.codec().nets());
        beginLeg();
    }

    /**
     * Walks some steps, and returns false if there will be no more seeds.
     *
     * @throws org.reachline.graph.OutgrownException if a seed does not fit the codec
     */
    boolean advance(int steps, SetGraph.Sink sink) {
        for (int step = 0; step < steps; step++) {
            walk.step();
            if (--stepsLeft == 0) {
                oldLegsInARow = walk.legIsNew() ? 0 : oldLegsInARow + 1;
                if (oldLegsInARow == 0) {
                    graph.give(walk.state(), sink);
                }
                if (++legs == MOST_LEGS || oldLegsInARow == MOST_OLD_LEGS_IN_A_ROW) {
                    return false;
                }
                beginLeg();
            }
        }
        return true;
    }

    private void beginLeg() {
        stepsLeft = spacing << legs / LEGS_PER_LENGTH;
        walk.beginLeg(stepsLeft);
    }
}
