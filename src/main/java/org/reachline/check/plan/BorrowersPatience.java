package org.reachline.check.plan;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.model.task.CheckOptions;

/**
 * Tells when a task has waited long enough for runs that also judge other tasks' claims, one of which may take hours. It
 * must wait for the count in any case. After that it must gain a verdict or a path before its wait has doubled.
 * Under a time limit, no wait takes more than a small part of that, so that another job's claims cost this one no verdict.
 */
final class BorrowersPatience {
    static final long LEAST_MILLIS = 10_000;
    private static final int TIME_LIMIT_PER_WAIT = 20;

    private final long mostMillis;

    private @Nullable Answer fullest;
    private long gainedAtMillis;

    BorrowersPatience(CheckOptions options) {
        mostMillis = options.timeLimitMillis() == 0 ? Long.MAX_VALUE : options.timeLimitMillis() / TIME_LIMIT_PER_WAIT;
    }

    boolean canLast(long millis) {
        return millis <= mostMillis;
    }

    /** Takes the task's answer so far, after it has waited for some time. */
    boolean isOver(Optional<Answer> soFar, long waitedMillis) {
        if (soFar.isEmpty() || fullest == null || soFar.orElseThrow().isFullerThan(fullest)) {
            fullest = soFar.orElse(null);
            gainedAtMillis = waitedMillis;
        }
        return waitedMillis - gainedAtMillis >= Math.max(LEAST_MILLIS, gainedAtMillis);
    }
}
