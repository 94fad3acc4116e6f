package org.reachline.cluster.schedule;

import java.util.OptionalLong;
import org.reachline.model.task.Progress;

/**
 * The most states that a search had at any fault. Tells when the search has got beyond that, and so has shown that it was not what caused the faults.
 *
 * <p>The count alone cannot show that. Reports come at intervals, so a search that ends its nodes at one state may report a few more each time. And the last
 * states of a search can take long, so no part of the count is a fair margin. Nor can the processor time alone, which also grows while lost work is done again.
 * So the margin is processor time that was spent beyond that count.
 */
final class FurthestFault {
    /** Several reports come in this time. */
    private static final long MARGIN_MILLIS_PER_CORE = 1_000;

    private long states;
    private boolean overtaken = true;

    /** The search's processor time when its present attempt first had more states. */
    private OptionalLong reachedAtMillis = OptionalLong.empty();

    /** An attempt has ended with so many states. */
    void note(long statesAtFault) {
        states = Math.max(states, statesAtFault);
        overtaken = states == 0;
        reachedAtMillis = OptionalLong.empty();
    }

    /** Takes the latest progress of an attempt on so many cores. Returns true once after each fault, at most. */
    boolean isOvertakenBy(Progress progress, int cores) {
        if (overtaken || progress.states() <= states) {
            return false;
        }
        reachedAtMillis = OptionalLong.of(reachedAtMillis.orElse(progress.cpuMillis()));
        overtaken = progress.cpuMillis() - reachedAtMillis.orElseThrow() >= MARGIN_MILLIS_PER_CORE * cores;
        return overtaken;
    }
}
