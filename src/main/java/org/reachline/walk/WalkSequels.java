package org.reachline.walk;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.reachline.decide.Board;
import org.reachline.model.Move;

/** Watches a real run that was found in another way, lets walks go on from its end, and posts what they show. One thread uses it at a time. */
public final class WalkSequels {
    private static final int WALKS = 8;
    private static final int MOVES = 2_000;

    private final Board board;
    private final GuidedWalks walks;

    public WalkSequels(Board board, WalkNets nets) {
        this.board = board;
        walks = new GuidedWalks(
                nets, new WalkTargets(board), board.interpreter(), new BitSet(), new SplittableRandom(0));
    }

    /** Takes edges from the initial state. */
    public void goOnFrom(List<Move> moves) {
        WalkPath path = WalkPath.of(moves);
        for (int walk = 0; walk < WALKS; walk++) {
            walks.goOnFrom(path, MOVES);
        }
        walks.findings().newsFor(board, 2).forEach(board::fail);
        walks.postSightings(board);
    }
}
