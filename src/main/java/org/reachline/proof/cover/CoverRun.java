package org.reachline.proof.cover;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A timed run of a cover, from the declared state of an entry.
 *
 * @param visits one more than there are moves
 */
public record CoverRun(List<Visit> visits, List<TimedMove> moves) {
    /** A mode with its marking. */
    public record Visit(int mode, int[] tokens) {}

    /**
     * A wait, and then a step or a switch.
     *
     * @param change null for a step
     */
    public record TimedMove(
            int delay, List<Integer> transitions, @Nullable CoverSwitch change) {}
}
