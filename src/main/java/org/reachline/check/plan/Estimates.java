package org.reachline.check.plan;

import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;

/** What a scheduler is told of a task before it starts. */
public final class Estimates {
    private Estimates() {}

    /** Goes by the latest similar task, unless the options force another way of answering. May block. */
    public static Estimate of(Planner planner, byte[] task, CheckOptions options) {
        if (!Planner.mayShareResults(options)) {
            return Estimate.UNKNOWN;
        }
        return planner.forecast(task)
                .map(forecast -> new Estimate(forecast.cpuMillis(), forecast.usefulCores()))
                .orElse(Estimate.UNKNOWN);
    }
}
