package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.List;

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
                runs.due().stream().filter(run -> !run.hasLackedMemory()).toList();
        Run solitary = runs.due().stream()
                .filter(run -> run.hasLackedMemory() && run.task.confirmed)
                .max(Comparator.comparing(run -> run.attempt != null))
                .orElse(null);
        if (solitary != null && solitary.attempt != null) {
            return List.of(solitary);
        }
        if (solitary == null || others.stream().anyMatch(run -> run.task.confirmed)) {
            return others;
        }
        List.copyOf(host.attempts.keySet()).forEach(attempts::yieldCores);
        boolean cleared = host.vitals.usedMemoryBytes() == 0 || nowMillis - busyAtMillis > Attempt.CLEARING_MILLIS;
        return host.attempts.isEmpty() && cleared ? List.of(solitary) : List.of();
    }
}
