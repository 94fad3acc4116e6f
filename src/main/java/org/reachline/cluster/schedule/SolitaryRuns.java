package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives the machine of a local check to one run at a time, once that has run out of memory beside others. It waits until no other is needed but staler ones,
 * and keeps the machine until it is staler than those: there is no other node to try, and no other owner whom it could starve.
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
                .max(Comparator.<Run, Boolean>comparing(run -> run.attempt != null)
                        .thenComparingInt(run -> -run.staleness()))
                .orElse(null);
        if (solitary == null) {
            return others;
        }
        int leastStaleness = others.stream()
                .filter(run -> run.task.confirmed)
                .mapToInt(Run::staleness)
                .min()
                .orElse(Integer.MAX_VALUE);
        if (solitary.attempt != null) {
            // Beside the others, it yields as any stale run does.
            return leastStaleness < solitary.staleness()
                    ? Stream.concat(Stream.of(solitary), others.stream()).toList()
                    : List.of(solitary);
        } else if (leastStaleness <= solitary.staleness()) {
            return others;
        }
        List.copyOf(host.attempts.keySet()).forEach(attempts::yieldCores);
        boolean cleared = host.vitals.usedMemoryBytes() == 0 || nowMillis - busyAtMillis > Attempt.CLEARING_MILLIS;
        return host.attempts.isEmpty() && cleared ? List.of(solitary) : List.of();
    }
}
