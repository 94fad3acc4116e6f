package org.reachline.task;

/**
 * What a user may choose for one check.
 *
 * @param reuse false for {@code --no-reuse}
 * @param spread the exact number of nodes to explore on, or 0 to let the scheduler choose
 */
public record CheckOptions(
        boolean reuse, Method method, int spread, long maxStates, boolean failFast, long checkpointMillis) {
    public static final CheckOptions DEFAULT = new CheckOptions(true, Method.AUTO, 0, 100_000_000_000L, false, 5_000);

    /** How a task that has no stored result is answered. */
    public enum Method {
        AUTO,
        COMPOSE,
        EXPLORE
    }
}
