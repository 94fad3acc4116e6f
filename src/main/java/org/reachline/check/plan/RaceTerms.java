package org.reachline.check.plan;

import org.jspecify.annotations.Nullable;
import org.reachline.model.task.Estimate;

/**
 * What a scheduler knows of a task that either method may answer.
 *
 * @param timed whether it has clocks, so that a search handles many states at a time
 * @param forecast null unless a similar task has been answered
 * @param line null if it is not known
 */
public record RaceTerms(
        boolean timed,
        int claims,
        @Nullable Forecast forecast,
        @Nullable LineShape line) {
    public RaceTerms(boolean timed, int claims, @Nullable Forecast forecast) {
        this(timed, claims, forecast, null);
    }

    public RaceTerms expecting(Forecast similar) {
        return new RaceTerms(timed, claims, similar, line);
    }

    /** Returns what to expect of one method. Only the one that answered the similar task is known. */
    public Estimate estimate(boolean composed) {
        return forecast == null || forecast.composed() != composed
                ? Estimate.UNKNOWN
                : new Estimate(forecast.cpuMillis(), forecast.usefulCores());
    }
}
