package org.reachline.cluster.policy;

import org.reachline.check.plan.Forecast;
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

    private long silentMillis;
    private long reportedMillis;
    private long seenMillis;
    private double oneCoreMillis;
    private double usefulCoreMillis;
    private long countingMillis;
    private long states;

    /** Takes the search's latest progress, and the cores that it has had for the time since the last call. */
    void observe(Progress progress, int cores, long passedMillis) {
        if (progress.cpuMillis() != reportedMillis && progress.cpuMillis() > 0) {
            silentMillis = 0;
            reportedMillis = progress.cpuMillis();
        } else if (cores > 0) {
            silentMillis += passedMillis;
        }
        long millis = Math.max(0, progress.cpuMillis() - seenMillis);
        double onOneCore = millis / SpeedUp.workFactor(Math.clamp(progress.usefulCores(), 1, Math.max(1, cores)));
        seenMillis += millis;
        oneCoreMillis += onOneCore;
        usefulCoreMillis += onOneCore * progress.usefulCores();
        // An attempt that is loading its checkpoint shows only a part of the states.
        states = Math.max(states, progress.states());
        if (progress.phase() != Progress.Phase.JUDGING && progress.phase() != Progress.Phase.TRACING) {
            countingMillis = oneCoreMillis();
        }
    }

    RaceStanding against(CompositionStanding composed) {
        return new RaceStanding(composed, oneCoreMillis(), countingMillis, states);
    }

    /** Returns for how long it has been free to work without reporting any, or 0 if that is not unusual. */
    long silentMillis() {
        return silentMillis < LEAST_SILENCE_MILLIS ? 0 : silentMillis;
    }

    long oneCoreMillis() {
        return Math.round(oneCoreMillis) + silentMillis();
    }

    /** Returns what the search teaches, once it has ended after this much processor time. */
    Forecast forecast(long cpuMillis) {
        int usefulCores = Math.clamp(Math.round(usefulCoreMillis / Math.max(1, oneCoreMillis)), 1, Integer.MAX_VALUE);
        return new Forecast(false, Math.round(cpuMillis * (oneCoreMillis + 1) / (seenMillis + 1.0)), usefulCores);
    }
}
