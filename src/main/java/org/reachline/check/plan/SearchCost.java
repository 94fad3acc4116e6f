package org.reachline.check.plan;

import org.reachline.schedule.SpeedUp;
import org.reachline.task.Progress;

/** Works out from a search's progress what it would take on one core, and how many it can use. One thread uses it. */
final class SearchCost {
    private long seenMillis;
    private double oneCoreMillis;
    private double usefulCoreMillis;

    /** Takes the search's latest progress, and the cores that it has had since the last call. */
    void observe(Progress progress, int cores) {
        long millis = Math.max(0, progress.cpuMillis() - seenMillis);
        double onOneCore = millis / SpeedUp.workFactor(Math.clamp(progress.usefulCores(), 1, Math.max(1, cores)));
        seenMillis += millis;
        oneCoreMillis += onOneCore;
        usefulCoreMillis += onOneCore * progress.usefulCores();
    }

    long oneCoreMillis() {
        return Math.round(oneCoreMillis);
    }

    Forecast forecast() {
        long usefulCores = Math.round(usefulCoreMillis / Math.max(1, oneCoreMillis));
        return new Forecast(false, oneCoreMillis(), Math.clamp(usefulCores, 1, Integer.MAX_VALUE));
    }
}
