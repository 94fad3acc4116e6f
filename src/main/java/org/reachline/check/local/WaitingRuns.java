package org.reachline.check.local;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The runs that wait for a thread, in order of arrival within each kind. Only the runner's thread uses it. */
final class WaitingRuns {
    /** A job cannot end without them. */
    final SequencedSet<LocalRun> needed = new LinkedHashSet<>();
    /** No job is known to need them yet. */
    final SequencedSet<LocalRun> speculative = new LinkedHashSet<>();
    /** They need the machine to themselves. */
    final SequencedSet<LocalRun> solitary = new LinkedHashSet<>();
    /** They have used up a turn. */
    final SequencedSet<LocalRun> suspended = new LinkedHashSet<>();

    private final List<SequencedSet<LocalRun>> all = List.of(needed, speculative, solitary, suspended);

    /** Queues a run by its kind, unless it has ended or is parked. */
    void add(LocalRun run) {
        if (!run.answer().isDone() && !run.parked) {
            (run.solitary ? solitary : run.confirmed ? needed : speculative).add(run);
        }
    }

    void remove(LocalRun run) {
        all.forEach(queue -> queue.remove(run));
    }

    int size() {
        return all.stream().mapToInt(SequencedSet::size).sum();
    }

    /** Whether a run would take the next free thread. */
    boolean wantThreads() {
        return !needed.isEmpty() || !suspended.isEmpty();
    }
}
