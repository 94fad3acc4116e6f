package org.reachline.check.plan;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;

/**
 * Tells when a task has waited long enough for runs that also judge other tasks' claims, one of which may take hours. It
 * must wait for the count in any case. After that it must gain a verdict or a path before its wait has doubled.
 */
final class BorrowersPatience {
    static final long LEAST_MILLIS = 10_000;

    private @Nullable Answer fullest;
    private long gainedAtMillis;

    /** Takes the task's answer so far, after it has waited for some time. */
    boolean isOver(Optional<Answer> soFar, long waitedMillis) {
        if (soFar.isEmpty() || fullest == null || soFar.orElseThrow().isFullerThan(fullest)) {
            fullest = soFar.orElse(null);
            gainedAtMillis = waitedMillis;
        }
        return waitedMillis - gainedAtMillis >= Math.max(LEAST_MILLIS, gainedAtMillis);
    }
}
