package org.reachline.check.plan;

import org.reachline.task.Progress;

/** Works out from a search's progress what it would take on one core, and how many it can use. One thread uses it. */
final class SearchCost {
    /** A search on n cores is about n to the power of 0.65 times as fast as on one, so it does more work in all. */
    private static final double EXTRA_WORK_EXPONENT = 0.35;

    private long seenMillis;
    private double oneCoreMillis;
    private double usefulCoreMillis;

    /** Takes the search's latest progress, and the cores that it has had since the last call. */
    void observe(Progress progress, int cores) {
        long millis = Math.max(0, progress.cpuMillis() - seenMillis);
        int working = Math.max(1, Math.min(cores, progress.usefulCores()));
        double onOneCore = millis / Math.pow(working, EXTRA_WORK_EXPONENT);
        seenMillis += millis;
        oneCoreMillis += onOneCore;
        usefulCoreMillis += onOneCore * progress.usefulCores();
    }

    Forecast forecast() {
        long usefulCores = Math.round(usefulCoreMillis / Math.max(1, oneCoreMillis));
        return new Forecast(false, Math.round(oneCoreMillis), Math.clamp(usefulCores, 1, Integer.MAX_VALUE));
    }
}
