package org.reachline.semantics.interpreter;

import org.reachline.model.Configuration;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;

/**
 * The work that a search with the plain interpreter may still do. It is counted in places and transitions looked at, so
 * that it limits time and memory for nets of any size, and is the same on every machine. Not thread-safe.
 */
public final class SearchBudget {
    /** What an edge costs beside its net's size. */
    private static final int EDGE_WORK = 64;

    private long workLeft;

    public SearchBudget(long work) {
        workLeft = work;
    }

    public long workLeft() {
        return workLeft;
    }

    /** Allows this much work from now on, whatever was left. */
    public void renew(long work) {
        workLeft = work;
    }

    /** Pays for one edge of a net, or one try at a step. Throws {@link NoVerdictException} once the work is spent. */
    void spendOnEdge(Configuration net) {
        spend(EDGE_WORK + net.places().size() + net.transitions().size());
    }

    /** Throws {@link NoVerdictException} once the work is spent. */
    public void spend(long work) {
        Interruption.poll();

        workLeft -= work;
        if (workLeft < 0) {
            throw new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "the search is over");
        }
    }
}
