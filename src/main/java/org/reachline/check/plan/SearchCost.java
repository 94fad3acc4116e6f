package org.reachline.check.plan;

import org.reachline.task.Progress;

/** Works out from a search's progress what it would take on one core, and how many it can use. One thread uses it. */
final class SearchCost {
    /** A search that is spread takes this many times the processor time of one thread, whatever its group. */
    private static final double SPREAD_COST = 1.75;

    private long seenMillis;
    private double oneCoreMillis;
    private double usefulCoreMillis;

    /** Takes the search's latest progress, and the cores that it has had since the last call. */
    void observe(Progress progress, int cores) {
        long millis = Math.max(0, progress.cpuMillis() - seenMillis);
        double onOneCore = Math.min(cores, progress.usefulCores()) > 1 ? millis / SPREAD_COST : (double) millis;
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
