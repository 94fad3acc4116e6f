package org.reachline.cluster.policy;

import java.util.Collection;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Progress.Phase;

/**
 * What is known of one task over all its attempts, from which its {@link Demand} follows. One thread uses it. All times
 * come from one clock that never goes back.
 */
public final class RunHistory {
    /** The width of a search ripples, so the most cores that it could use within this time count. */
    private static final long WIDTH_MEMORY_MILLIS = 1_500;

    /** An attempt is stuck after this long without progress. It doubles with each that was. */
    private static final long FIRST_DEADLINE_MILLIS = 120_000;

    /** The silent holders of a checkpoint are waited for as long as a first deadline, so restoring has this many. */
    private static final int DEADLINES_TO_RESTORE = 2;

    /** Idle workers use a little processor time to answer polls. So it counts as progress only in steps of this much a core. */
    private static final long WORK_MILLIS_PER_CORE = 500;

    /** One busy core is enough in a group of any size. */
    private static final long MOST_WORK_MILLIS = FIRST_DEADLINE_MILLIS / 2;

    /** A longer gap between two looks means that the observer stood still, which is not held against the task. */
    private static final long LONGEST_GAP_MILLIS = 2_000;

    private long expectedMillis;
    private final SpeedUpMeter meter = new SpeedUpMeter();
    private final TurnMeter turns = new TurnMeter();
    private Progress reported = Progress.NONE;
    private Progress known;
    private int heldCores;
    private int lostCores;
    private long stateSinceMillis;
    private long steadySinceMillis;
    private long widestAtMillis;
    private long observedAtMillis;
    private long unchangedMillis;
    private long advancedCpuMillis;
    private long formerCpuMillis;
    private long deadlineMillis = FIRST_DEADLINE_MILLIS;

    public RunHistory(Estimate estimate, long nowMillis) {
        expectedMillis = estimate.cpuMillis();
        known = new Progress(0, 0, Phase.PREPARING, 0, estimate.usefulCores(), 0);
        stateSinceMillis = nowMillis;
    }

    /** Takes another forecast of its processor time. */
    public void expect(long millis) {
        expectedMillis = millis;
    }

    /** Notes that it holds this many cores from now on: 0 once its attempt has ended. */
    public void hold(int cores, long nowMillis) {
        if (heldCores == 0 && cores > 0) {
            turns.beginAttempt();
        } else if (heldCores > 0 && cores == 0) {
            turns.endAttempt();
            formerCpuMillis = reported.cpuMillis();
        }
        if (heldCores == 0 || cores == 0) {
            stateSinceMillis = nowMillis;
            widestAtMillis = nowMillis;
            observedAtMillis = nowMillis;
            deadlineMillis *= stuck() ? 2 : 1;
            unchangedMillis = 0;
            known = new Progress(
                            known.states(),
                            0,
                            Phase.PREPARING,
                            known.cpuMillis(),
                            known.usefulCores(),
                            known.memoryBytes())
                    .withZones(known.zones());
        }
        heldCores = cores;
        lostCores = cores > 0 ? 0 : lostCores;
        steadySinceMillis = nowMillis;
    }

    /** Notes that its attempt is about to end through a fault. It keeps a claim to its cores. */
    public void interrupt() {
        lostCores = heldCores;
    }

    /** Notes that it has waited only from now on. One that takes the place of another run of its task has a claim to a core. */
    public void beginWaiting(boolean inheritsCore, long nowMillis) {
        stateSinceMillis = nowMillis;
        lostCores = inheritsCore ? 1 : 0;
    }

    /** Notes that its attempt is told to suspend. If that saves no checkpoint, its next turn is longer. */
    public void suspend() {
        turns.suspend();
    }

    public void checkpointed() {
        turns.checkpointed();
    }

    /** Takes the latest progress of its attempt. Until that has caught up with the former one, the former's counts. */
    public void observe(Progress progress, long nowMillis) {
        long gapMillis = Math.min(LONGEST_GAP_MILLIS, nowMillis - observedAtMillis);
        if (resumesInPlace(progress)) {
            turns.carryOn();
        }
        turns.spend(progress.phase(), gapMillis);
        if (advanced(progress)) {
            unchangedMillis = 0;
            advancedCpuMillis = progress.cpuMillis();
        } else {
            unchangedMillis += gapMillis;
        }
        observedAtMillis = nowMillis;
        reported = progress;
        meter.observe(progress, heldCores, nowMillis);
        boolean starting = progress.phase() == Phase.PREPARING || progress.phase() == Phase.RESTORING;
        int usefulCores = Math.max(known.usefulCores(), progress.usefulCores());
        if (starting || progress.usefulCores() == usefulCores) {
            widestAtMillis = nowMillis;
        } else if (nowMillis - widestAtMillis > WIDTH_MEMORY_MILLIS) {
            widestAtMillis = nowMillis;
            usefulCores = progress.usefulCores();
        }
        boolean behind = starting || progress.states() == 0;
        known = new Progress(
                        behind ? Math.max(known.states(), progress.states()) : progress.states(),
                        progress.frontier(),
                        progress.phase(),
                        Math.max(known.cpuMillis(), progress.cpuMillis()),
                        usefulCores,
                        behind ? Math.max(known.memoryBytes(), progress.memoryBytes()) : progress.memoryBytes(),
                        progress.time(),
                        progress.judging())
                .withZones(behind && known.states() > progress.states() ? known.zones() : progress.zones());
    }

    public Progress progress() {
        return known;
    }

    /** Returns for how long it has been running, or waiting. */
    public long stateMillis(long nowMillis) {
        return nowMillis - stateSinceMillis;
    }

    /** Whether its attempt has missed its deadline for progress. */
    public boolean stuck() {
        return unchangedMillis > allowedMillis();
    }

    public String stuckMessage() {
        return "no progress for %d s while %s"
                .formatted(allowedMillis() / 1_000, reported.phase().word());
    }

    /** Returns its demand for a group between these sizes, of which the least prevails. It claims no lost group that was larger. */
    public Demand demand(
            String owner,
            Collection<?> jobs,
            boolean needed,
            int staleness,
            int leastCores,
            int mostCores,
            long nowMillis) {
        Progress progress = known.usefulCores() <= mostCores
                ? known
                : new Progress(
                        known.states(),
                        known.frontier(),
                        known.phase(),
                        known.cpuMillis(),
                        mostCores,
                        known.memoryBytes());
        return new Demand(
                owner,
                jobs,
                needed,
                new Outlook(expectedMillis, meter.doneMillis(), meter.speedUp(known.usefulCores())),
                progress,
                leastCores,
                heldCores,
                lostCores <= mostCores ? lostCores : 0,
                stateMillis(nowMillis),
                nowMillis - steadySinceMillis,
                turns.turn(),
                staleness);
    }

    /** Whether an attempt's first word is of all the work of the one before, which was parked. */
    private boolean resumesInPlace(Progress progress) {
        return known.phase() == Phase.PREPARING
                && progress.phase().mayBeParked()
                && progress.cpuMillis() >= formerCpuMillis;
    }

    private long allowedMillis() {
        return reported.phase() == Phase.RESTORING ? DEADLINES_TO_RESTORE * deadlineMillis : deadlineMillis;
    }

    private boolean advanced(Progress progress) {
        long workMillis = Math.clamp(WORK_MILLIS_PER_CORE * heldCores, WORK_MILLIS_PER_CORE, MOST_WORK_MILLIS);
        return Math.abs(progress.cpuMillis() - advancedCpuMillis) >= workMillis
                || progress.states() != reported.states()
                || progress.frontier() != reported.frontier()
                || progress.phase() != reported.phase();
    }
}
