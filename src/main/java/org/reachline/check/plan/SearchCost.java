package org.reachline.check.plan;

import java.util.concurrent.TimeUnit;
import org.reachline.model.task.Progress;
import org.reachline.model.task.SpeedUp;

/**
 * Works out from a search's progress what it would take on one core, and how many it can use. One thread uses it.
 *
 * <p>Workers report their time between pieces of work, and one marking can take hours. So a search that has long been
 * <i>silent</i> is taken to have worked on one core since its last report.
 */
final class SearchCost {
    /** Reports are usually less far apart. */
    private static final long LEAST_SILENCE_MILLIS = 1_000;

    private long silentNanos;
    private long seenMillis;
    private double oneCoreMillis;
    private double usefulCoreMillis;
    private long countingMillis;
    private long states;

    /** Takes the search's latest progress, and the cores that it has had since the last call. */
    void observe(Progress progress, int cores) {
        long millis = Math.max(0, progress.cpuMillis() - seenMillis);
        double onOneCore = millis / SpeedUp.workFactor(Math.clamp(progress.usefulCores(), 1, Math.max(1, cores)));
        seenMillis += millis;
        silentNanos = millis > 0 ? 0 : silentNanos;
        oneCoreMillis += onOneCore;
        usefulCoreMillis += onOneCore * progress.usefulCores();
        states = progress.states();
        if (progress.phase() != Progress.Phase.JUDGING && progress.phase() != Progress.Phase.TRACING) {
            countingMillis = oneCoreMillis();
        }
    }

    RaceStanding against(Composing.Standing composed) {
        return new RaceStanding(composed, oneCoreMillis(), countingMillis, states);
    }

    /** Takes some time in which the search was free to work. */
    void pass(long nanos) {
        silentNanos += nanos;
    }

    /** Returns for how long it has been free to work without reporting any, or 0 if that is not unusual. */
    long silentMillis() {
        long millis = TimeUnit.NANOSECONDS.toMillis(silentNanos);
        return millis < LEAST_SILENCE_MILLIS ? 0 : millis;
    }

    long oneCoreMillis() {
        return Math.round(oneCoreMillis) + silentMillis();
    }

    Forecast forecast() {
        long usefulCores = Math.round(usefulCoreMillis / Math.max(1, oneCoreMillis));
        return new Forecast(false, Math.round(oneCoreMillis), Math.clamp(usefulCores, 1, Integer.MAX_VALUE));
    }
}
