package org.reachline.cluster.schedule;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lines from which a night can be plotted: the load once a second, and the start, each change and the end of every
 * attempt that takes over a second or more than one core.
 */
final class ActivityLog {
    private static final Logger LOG = LoggerFactory.getLogger(ActivityLog.class);
    private static final long PERIOD_MILLIS = 1_000;
    private static final long NOTABLE_MILLIS = 1_000;
    private static final int NAME_CHARACTERS = 8;

    private final Set<Attempt> announced = new HashSet<>();
    private long loadAtMillis = Long.MIN_VALUE;

    static String nameOf(Attempt attempt) {
        String name = attempt.run.task.name();
        return "Task %s of job %s"
                .formatted(
                        name.substring(0, NAME_CHARACTERS) + attempt.runName().substring(name.length()),
                        attempt.payer.id());
    }

    /** A core is busy if its task could use it when it last reported. */
    void review(Collection<Attempt> running, IntSupplier waitingTasks, List<WorkerHost> usable, long nowMillis) {
        running.forEach(attempt -> announceIfNotable(attempt, nowMillis));
        if (nowMillis < loadAtMillis) {
            return;
        }
        int waiting = waitingTasks.getAsInt();
        if (running.size() + waiting > 0) {
            loadAtMillis = nowMillis + PERIOD_MILLIS;
            LOG.info(
                    "Load: cores={} held={} busy={} running={} waiting={}",
                    usable.stream().mapToInt(WorkerHost::cores).sum(),
                    running.stream().mapToInt(Attempt::cores).sum(),
                    running.stream()
                            .mapToInt(attempt -> Math.min(attempt.cores(), attempt.progress.usefulCores()))
                            .sum(),
                    running.size(),
                    waiting);
        }
    }

    void announceIfNotable(Attempt attempt, long nowMillis) {
        if (attempt.cores() > 1 || nowMillis - attempt.startedMillis >= NOTABLE_MILLIS) {
            announce(attempt, nowMillis);
        }
    }

    /** Logs an attempt's start, unless that has been done. */
    void announce(Attempt attempt, long nowMillis) {
        if (announced.add(attempt)) {
            String expected = "expected_cpu_ms=%d waited_ms=%d speed_percent=%d"
                    .formatted(
                            attempt.run.estimate().cpuMillis(),
                            attempt.waitedMillis,
                            attempt.coordinator().speedPercent());
            log(attempt, "started on " + attempt.coordinator().peer().name(), expected, nowMillis);
        }
    }

    void resized(Attempt attempt, long nowMillis) {
        log(attempt, "resized", "useful_cores=" + attempt.progress.usefulCores(), nowMillis);
    }

    void ended(Attempt attempt, String how, long nowMillis) {
        announceIfNotable(attempt, nowMillis);
        if (announced.remove(attempt)) {
            log(attempt, how, "states=" + attempt.progress.states(), nowMillis);
        }
    }

    private static void log(Attempt attempt, String event, String detail, long nowMillis) {
        LOG.info(
                "{} {}: age_ms={} cores={} nodes={} phase={} cpu_ms={} {}",
                nameOf(attempt),
                event,
                nowMillis - attempt.startedMillis,
                attempt.cores(),
                attempt.seats().size(),
                attempt.progress.phase().word(),
                attempt.progress.cpuMillis(),
                detail);
    }
}
