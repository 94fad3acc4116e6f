package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.List;
import org.reachline.model.task.Progress;

/**
 * Gives the machine of a local check to one run at a time, once that has run out of memory beside others. It waits until no other is needed,
 * and keeps the machine to its end: there is no other node to try, and no other owner whom it could starve.
 */
final class SolitaryRuns {
    private final Runs runs;
    private final Attempts attempts;
    private long busyAtMillis;

    SolitaryRuns(Runs runs, Attempts attempts) {
        this.runs = runs;
        this.attempts = attempts;
    }

    /** Returns the runs that may have cores now. Before a solitary one starts, the speculative ones are stopped. */
    List<Run> contenders(WorkerHost host, long nowMillis) {
        busyAtMillis = host.attempts.isEmpty() ? busyAtMillis : nowMillis;
        List<Run> others =
                runs.all().stream().filter(run -> !run.hasLackedMemory()).toList();
        Run solitary = runs.all().stream()
                .filter(run -> run.hasLackedMemory() && run.confirmed)
                .max(Comparator.comparing(run -> run.attempt != null))
                .orElse(null);
        if (solitary != null && solitary.attempt != null) {
            return List.of(solitary);
        }
        if (solitary == null || others.stream().anyMatch(run -> run.confirmed)) {
            return others;
        }
        List.copyOf(host.attempts.keySet()).forEach(this::end);
        boolean cleared = host.vitals.usedMemoryBytes() == 0 || nowMillis - busyAtMillis > Attempt.CLEARING_MILLIS;
        return host.attempts.isEmpty() && cleared ? List.of(solitary) : List.of();
    }

    private void end(Attempt attempt) {
        if (attempt.suspended()) {
            return;
        }
        if (attempt.progress.phase() == Progress.Phase.SEARCHING) {
            attempts.suspend(attempt);
        } else {
            attempts.stop(attempt, "stopped");
        }
    }
}
