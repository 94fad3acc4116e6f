package org.reachline.states.encoding.field;

import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.encoding.hint.Hints;
import org.reachline.states.encoding.hint.Ranking;

/** Applies hints one step at a time. Immutable. */
interface StepFilter {
    /** What {@link #hintFor} returns for a step that need not be emitted. */
    int SKIP = -1;

    /** Skips nothing. */
    StepFilter NONE = (_, _) -> 0;

    /** Returns the hint for the result of a step out of a state with this hint, or {@link #SKIP}. */
    int hintFor(int sourceHint, int starter);

    static StepFilter of(IndexedNet net, Ranking ranking, int hintBits) {
        Hints hints = new Hints(ranking, hintBits, false);
        int[] ranks = new int[net.transitionCount()];
        for (int rank = 0; rank < ranking.size(); rank++) {
            ranks[ranking.starter(rank)] = rank;
        }
        return (sourceHint, starter) -> {
            int rank = ranks[starter];
            boolean skipped = (hints.skipped(rank / Long.SIZE)[sourceHint] >>> rank & 1) != 0;
            return skipped ? SKIP : hints.of(rank);
        };
    }
}
