package org.reachline.cluster.policy;

import org.reachline.model.task.Progress;
import org.reachline.model.task.SpeedUp;

/**
 * What a task has done and may yet do. Its times are those of one core, so that what a group wastes does not count.
 *
 * @param expectedMillis what a similar task took, or 0
 */
public record Outlook(long expectedMillis, long doneMillis, SpeedUp speedUp) {
    /** What a task of which nothing is known is taken to need. */
    private static final long LEAST_REMAINING_MILLIS = 300;

    /** Work done counts for less than all, since a task that has lasted is likely to be longer than was expected. */
    private static final double CREDIT = 0.5;

    /** Nothing tells that a task is about to end, so it is taken to need at least this part of its work so far again. */
    private static final double LEAST_PART_LEFT = 0.5;

    /** Edits of one line differ by about this factor. Beyond it, the forecast was of something else. */
    private static final int FORECAST_TOLERANCE = 3;

    /** A task that has overrun that is taken to need this many times the overrun again. */
    private static final int OVERRUN_FACTOR = 4;

    /** A search that can use n cores is taken to need n² times this, since a wide graph is also a deep one. */
    private static final double MILLIS_PER_SQUARED_CORE = 30;

    /** A greater width is that of another engine, or of a passing peak. Its end would make a task seem ten times shorter at once. */
    private static final int MOST_TELLING_CORES = 200;

    /** Nor does a width tell of more than this many times what a search has taken so far. */
    private static final int MOST_FACTOR_BY_WIDTH = 100;

    /**
     * Guesses the work that is left. It falls until most of the expected time is used up, and from then on grows with the
     * work done. A wide search shows itself to be large sooner than that.
     */
    double remainingMillis(Progress.Phase phase, int usefulCores) {
        double byForecast = Math.max(expectedMillis - CREDIT * doneMillis, LEAST_PART_LEFT * doneMillis);
        double byOverrun = OVERRUN_FACTOR * (doneMillis - (double) FORECAST_TOLERANCE * expectedMillis);
        double byWidth = phase == Progress.Phase.SEARCHING
                ? Math.min(
                        MILLIS_PER_SQUARED_CORE * Math.pow(Math.min(usefulCores, MOST_TELLING_CORES), 2),
                        (double) MOST_FACTOR_BY_WIDTH * doneMillis)
                : 0;
        return Math.max(Math.max(LEAST_REMAINING_MILLIS, byForecast), Math.max(byOverrun, byWidth));
    }
}
