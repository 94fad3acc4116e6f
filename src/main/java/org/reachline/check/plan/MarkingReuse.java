package org.reachline.check.plan;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.reachline.canonical.CanonicalTask;
import org.reachline.check.Answer;
import org.reachline.shard.MarkingList;
import org.reachline.shard.Sighting;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.task.Work;
import org.reachline.witness.Tracer;

/**
 * Keeps the markings that searches found, and answers from them the tasks that differ only in invariants and outgoing
 * switches. Counts and verdicts come from the markings; paths are searched for anew. Thread-safe, and may block.
 */
final class MarkingReuse {
    private final StoredResults results;
    private final MemoryPool memory;

    MarkingReuse(StoredResults results, MemoryPool memory) {
        this.results = results;
        this.memory = memory;
    }

    /** Takes a search's outcome, and either no list or, if that is complete, all its markings. */
    void keep(byte[] task, Outcome outcome, List<MarkingList> lists) {
        if (!lists.isEmpty()) {
            Dynamics dynamics = Dynamics.of(CanonicalTask.decode(task));
            results.putMarkings(dynamics, new KeptMarkings(task, dynamics.numbering(), outcome.shares(), lists));
        }
    }

    /** Returns nothing if the markings are not stored, or do not settle the task. A lack of memory costs only traces. */
    Optional<Answer> answer(Task task, PlannedRun run) {
        Dynamics dynamics = Dynamics.of(task);
        try {
            return results.markings(dynamics)
                    .map(kept -> new MarkingQuery(task, dynamics.numbering(), kept))
                    .filter(MarkingQuery::isExact)
                    .map(query -> new Outcome(true, query.shares(), trace(task, query.sightings(), run), Work.NONE))
                    .map(Answer::reusing);
        } finally {
            run.endTracing();
        }
    }

    private List<Witness> trace(Task task, List<Sighting> sightings, PlannedRun run) {
        run.showSightings(sightings);
        WorkClock clock = new WorkClock();
        try (Tracer tracer = new Tracer(task, sightings, memory, Witness.MAX_MOVES)) {
            for (long nanos = 0; tracer.advance(); nanos += clock.lap()) {
                run.throwIfCancelled();
                run.showTracing(TimeUnit.NANOSECONDS.toMillis(nanos));
            }
            return tracer.witnesses();
        }
    }
}
