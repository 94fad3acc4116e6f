package org.reachline.cluster.schedule;

import java.util.EnumMap;
import java.util.Map;
import org.reachline.model.task.Progress;

/**
 * Reads from the reports of a run's attempts how much processor time is new, and whether the run has got further than ever.
 *
 * <p>An attempt may count the time of the checkpoint that it restores, or of an earlier lead. So none is charged more than its cores can have worked.
 */
final class RunMeter {
    /** Idle workers use a little processor time to answer polls. */
    private static final long LEAST_ADVANCE_MILLIS = 500;

    // Of the present attempt.
    private long reportedMillis;
    private long unchargedCoreMillis;
    private long heardAtMillis;
    private final Map<Progress.Phase, Long> spentMillis = new EnumMap<>(Progress.Phase.class);

    // The most that any attempt has reached.
    private long mostStates;
    private final Map<Progress.Phase, Long> mostSpentMillis = new EnumMap<>(Progress.Phase.class);

    /** What one report adds. The run has advanced if it has more states than ever, or has worked longer at its phase than any attempt before. */
    record Reading(long cpuMillis, boolean advanced) {}

    void beginAttempt(long nowMillis) {
        reportedMillis = 0;
        unchargedCoreMillis = 0;
        heardAtMillis = nowMillis;
        spentMillis.clear();
    }

    Reading read(Progress progress, int cores, long nowMillis) {
        unchargedCoreMillis += cores * (nowMillis - heardAtMillis);
        heardAtMillis = nowMillis;
        if (reportedMillis == 0
                && progress.cpuMillis() > unchargedCoreMillis
                && progress.phase().mayBeParked()) {
            // It goes on where the last attempt was parked.
            spentMillis.put(progress.phase(), mostSpentMillis.getOrDefault(progress.phase(), 0L));
        }
        long gainMillis = Math.clamp(progress.cpuMillis() - reportedMillis, 0, unchargedCoreMillis);
        reportedMillis = Math.max(reportedMillis, progress.cpuMillis());
        unchargedCoreMillis -= gainMillis;

        long inPhaseMillis = spentMillis.merge(progress.phase(), gainMillis, Long::sum);
        boolean longer = inPhaseMillis >= mostSpentMillis.getOrDefault(progress.phase(), 0L) + LEAST_ADVANCE_MILLIS;
        if (longer) {
            mostSpentMillis.put(progress.phase(), inPhaseMillis);
        }
        boolean larger = progress.states() > mostStates;
        mostStates = Math.max(mostStates, progress.states());
        return new Reading(gainMillis, longer || larger);
    }
}
