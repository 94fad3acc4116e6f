package org.reachline.cluster.schedule;

import java.util.List;
import org.reachline.model.task.Progress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes that are slow, and moves the work off them and off those that are being stopped. Such nodes still answer, so a
 * search loses nothing: it hands its states over in place, or goes on elsewhere from a checkpoint that it takes now. The other members keep their tables.
 * Only a node that barely runs, or a slow one in a large group, is not waited for. A search bears a slow spell until that has cost it about what a
 * {@link HandOver} would.
 * Searches also leave a node whose disk is full, if others have room.
 */
final class Evacuation {
    private static final Logger LOG = LoggerFactory.getLogger(Evacuation.class);

    /** A group gives a slow member down to a third of a fast one's states, so one below about that holds it up. */
    private static final double SLOW_BELOW = 0.4;

    private static final double WELL_FROM = 0.6;
    private static final int LOST_WORK_PER_DELAY = 4;

    /** A slower node takes longer to hand its states over than its group takes to repeat the work since the last checkpoint. */
    private static final double LEAST_TO_HAND_OVER = 0.12;

    /** So many nodes make the shards of one again sooner than a slow one saves them. */
    private static final int LEAST_NODES_TO_DROP_ONE = 16;

    /** A slow member of a large group still hands its states over if the usual one would take less than this. */
    private static final long LEAST_MILLIS_TO_DROP = 2_000;

    /** All members share the work of a restart, where one does that of a hand-over. */
    private static final int HAND_OVER_PER_RESTART = 2;

    /** A younger composition starts again as quickly as it hands its count over. */
    private static final long LEAST_COMPOSED_MILLIS = 5_000;

    /**
     * A group is not stopped for a member with this speed until that has lasted so long. On shared machines such spells mostly pass within seconds,
     * and a repair takes longer. See {@code journal/mending-a-search.md}.
     */
    private static final double BEARABLE_FROM = 1.0 / 3;

    private static final long BORNE_MILLIS = 10_000;

    private static final long MOST_MILLIS_TO_REPEAT = 60_000;

    private final Fleet fleet;
    private final Runs runs;
    private final Attempts attempts;
    private final Drivers drivers;

    Evacuation(Fleet fleet, Runs runs, Attempts attempts, Drivers drivers) {
        this.fleet = fleet;
        this.runs = runs;
        this.attempts = attempts;
        this.drivers = drivers;
    }

    void review(long nowMillis) {
        compareSpeeds(nowMillis);
        fleet.setAsideSlowNodes(fleet.all().stream().anyMatch(host -> host.slow) && wellNodesSuffice());
        for (WorkerHost host : fleet.all()) {
            if (!fleet.welcomesWork(host)) {
                drivers.relieve(host, _ -> false);
                if (barelyRuns(host)) {
                    attempts.all().stream()
                            .filter(attempt -> !host.attempts.containsKey(attempt))
                            .forEach(attempt -> attempt.loseLeaver(host));
                }
                List.copyOf(host.attempts.keySet()).forEach(attempt -> moveOff(host, attempt, nowMillis));
            } else if (host.diskIsFull()
                    && !host.attempts.isEmpty()
                    && !fleet.withDisk().contains(host)) {
                List.copyOf(host.attempts.keySet()).forEach(attempt -> moveOffFullDisk(host, attempt, nowMillis));
            }
        }
    }

    /** Nodes are compared with the median one, or with the faster of two, so at most half of them are ever slow. */
    private void compareSpeeds(long nowMillis) {
        double[] speeds = fleet.all().stream()
                .mapToDouble(host -> host.vitals.speed().cores())
                .filter(speed -> speed > 0)
                .sorted()
                .toArray();
        for (WorkerHost host : fleet.all()) {
            host.relativeSpeed =
                    host.vitals.speed().cores() > 0 ? host.vitals.speed().cores() / speeds[speeds.length / 2] : 1;
            boolean slow = host.relativeSpeed < (host.slow ? WELL_FROM : SLOW_BELOW);
            if (slow && !host.slow) {
                host.slowSinceMillis = nowMillis;
                LOG.warn("Node {} is slow: {}% of the usual speed", host.peer().name(), host.speedPercent());
            } else if (host.slow && !slow) {
                LOG.info("Node {} is well again", host.peer().name());
            }
            host.slow = slow;
        }
    }

    /** To run on a slow node is better than to wait, to go to disk or to fail. */
    private boolean wellNodesSuffice() {
        List<WorkerHost> well = fleet.largestGroup().stream()
                .filter(host -> !host.slow && !host.leaving())
                .toList();
        int cores = WorkerHost.coresOf(well);
        double bytes = Progress.MEMORY_FILL
                * (double) well.stream().mapToLong(WorkerHost::memoryBytes).sum();
        return !well.isEmpty()
                && runs.due().stream()
                        .allMatch(run -> run.spread() <= well.size()
                                && run.retries.coresForMemory() <= cores
                                && run.history.progress().memoryBytes() <= bytes);
    }

    private static boolean barelyRuns(WorkerHost host) {
        return host.relativeSpeed < LEAST_TO_HAND_OVER;
    }

    private void moveOff(WorkerHost host, Attempt attempt, long nowMillis) {
        Run run = attempt.run;
        Progress.Phase phase = attempt.progress.phase();
        boolean dropsIt = !host.leaving()
                && phase == Progress.Phase.SEARCHING
                && !attempt.maySpill
                && attempt.seats().size() >= LEAST_NODES_TO_DROP_ONE
                && attempt.progress.states() > run.statesLeftBehind;
        boolean inPlace = !host.equals(attempt.coordinator())
                && phase != Progress.Phase.COUNTING
                && phase != Progress.Phase.JUDGING
                && run.spread() == 0
                && !(dropsIt && HandOver.millisOf(attempt) >= LEAST_MILLIS_TO_DROP);
        boolean givesItUp = barelyRuns(host)
                && phase == Progress.Phase.SEARCHING
                && nowMillis - Math.max(attempt.startedMillis, attempt.savedMillis) < MOST_MILLIS_TO_REPEAT
                && attempt.progress.states() > run.statesLeftBehind;
        if (!host.leaving() && mayPass(host, attempt, inPlace && !givesItUp, nowMillis)) {
            return;
        }
        if (givesItUp) {
            run.statesLeftBehind = attempt.progress.states();
            restart(attempt, false);
            return;
        }
        if (attempt.suspended()) {
            return;
        }
        if (inPlace) {
            replace(host, attempt, nowMillis);
        } else if (phase == Progress.Phase.SEARCHING && !attempt.guest) {
            if (!host.leaving() && isBorne(host, attempt, nowMillis)) {
                return;
            }
            run.statesLeftBehind = dropsIt ? attempt.progress.states() : run.statesLeftBehind;
            restart(attempt, !dropsIt);
        } else if (host.leaving() || (!run.leftASlowNode && worthLeaving(host, attempt, nowMillis))) {
            // Other phases lose some of their work. Nodes that are slow in turn must not keep a run from ending, so it
            // does so
            // once.
            run.leftASlowNode |= !host.leaving();
            boolean worthSaving = phase == Progress.Phase.COMPOSING
                    ? attempt.progress.cpuMillis() >= LEAST_COMPOSED_MILLIS
                    : !run.composes() && attempt.progress.states() > 0 && phase != Progress.Phase.TRACING;
            restart(attempt, !attempt.guest && worthSaving);
        }
    }

    /** Whether a slow spell has so far cost a search less than leaving the node would. Most spells end before that. */
    private static boolean mayPass(WorkerHost host, Attempt attempt, boolean inPlace, long nowMillis) {
        if (HandOver.isResuming(attempt) && !barelyRuns(host)) {
            return true;
        }
        int factor = inPlace || host.relativeSpeed >= BEARABLE_FROM ? 1 : HAND_OVER_PER_RESTART;
        return factor * delayMillis(host, nowMillis) < (double) HandOver.millisOf(attempt);
    }

    private static double delayMillis(WorkerHost host, long nowMillis) {
        return (1 - host.relativeSpeed) * (double) (nowMillis - host.slowSinceMillis);
    }

    /** Where members are slow in turn, a group that dropped each at once would do little but repair. */
    private static boolean isBorne(WorkerHost host, Attempt attempt, long nowMillis) {
        boolean hasJustDroppedOne =
                attempt.run.statesLeftBehind > 0 && nowMillis - attempt.startedMillis < BORNE_MILLIS;
        return hasJustDroppedOne
                || (host.relativeSpeed >= BEARABLE_FROM && nowMillis - host.slowSinceMillis < BORNE_MILLIS);
    }

    /** Such a node must send all its checkpoints to others. Other work saves none. */
    private void moveOffFullDisk(WorkerHost host, Attempt attempt, long nowMillis) {
        if (attempt.guest || attempt.suspended() || attempt.progress.phase() != Progress.Phase.SEARCHING) {
            return;
        }
        if (!host.equals(attempt.coordinator()) && attempt.run.spread() == 0) {
            replace(host, attempt, nowMillis);
        } else {
            LOG.warn(
                    "{} leaves node {}, whose disk is full",
                    ActivityLog.nameOf(attempt),
                    host.peer().name());
            attempt.run.retries.escaped();
            restart(attempt, true);
        }
    }

    /** Has a member hand its states over in place, to free nodes if there are any. */
    private void replace(WorkerHost host, Attempt attempt, long nowMillis) {
        List<AttemptSeat> others = attempt.seats().stream()
                .filter(seat -> !seat.host().equals(host))
                .toList();
        List<WorkerHost> allowed = attempt.run.allowedAmong(fleet.usable(nowMillis), fleet, nowMillis);
        attempts.resize(attempt, Placement.grown(attempt.run, others, attempt.cores(), allowed));
    }

    /** Most slow spells pass within seconds. So work is given up only once the spell has cost a good part of what doing it again would. */
    private static boolean worthLeaving(WorkerHost host, Attempt attempt, long nowMillis) {
        return LOST_WORK_PER_DELAY * delayMillis(host, nowMillis)
                >= (double) (host.slowSinceMillis - attempt.unsavedSinceMillis);
    }

    /** Ends an attempt. Its run keeps its claim to as many cores. */
    private void restart(Attempt attempt, boolean hasStatesToSave) {
        attempt.run.history.interrupt();
        if (hasStatesToSave) {
            attempt.evacuated = true;
            attempts.suspend(attempt);
        } else {
            attempts.stopKeepingTables(attempt, "stopped");
        }
    }
}
