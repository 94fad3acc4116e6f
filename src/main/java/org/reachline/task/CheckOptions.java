package org.reachline.task;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What a user may choose for one check.
 *
 * @param reuse false for {@code --no-reuse}
 * @param spread the exact number of nodes to explore on, or 0 to let the scheduler choose
 * @param timeLimitMillis how long the check may take once it has begun, or 0 for no limit
 * @param keepGraph whether each task's graph is stored before its answer is given, whatever that costs
 */
public record CheckOptions(
        boolean reuse,
        Method method,
        int spread,
        long maxStates,
        boolean failFast,
        long checkpointMillis,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long timeLimitMillis,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepGraph) {
    public static final CheckOptions DEFAULT = new CheckOptions(true, Method.AUTO, 0, 100_000_000_000L, false, 5_000);

    public CheckOptions(
            boolean reuse, Method method, int spread, long maxStates, boolean failFast, long checkpointMillis) {
        this(reuse, method, spread, maxStates, failFast, checkpointMillis, 0, false);
    }

    /** The limit is the job's, so jobs that differ in it still share their tasks. */
    public CheckOptions forTasks() {
        return new CheckOptions(reuse, method, spread, maxStates, failFast, checkpointMillis, 0, keepGraph);
    }

    /** For the tasks that follow a job's count, whose graphs no query reads. */
    public CheckOptions forFollowUps() {
        return new CheckOptions(reuse, method, spread, maxStates, false, checkpointMillis);
    }

    /** For a check that must give all its findings, such as that of an old model that serves for comparison. */
    public CheckOptions withoutFailFast() {
        return new CheckOptions(reuse, method, spread, maxStates, false, checkpointMillis, timeLimitMillis, keepGraph);
    }

    /** How a task that has no stored result is answered. */
    public enum Method {
        AUTO,
        COMPOSE,
        EXPLORE
    }
}
