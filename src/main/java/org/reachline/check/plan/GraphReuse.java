package org.reachline.check.plan;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.witness.Tracer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.canonical.TaskBytes;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.markings.MarkingDiagram;

/**
 * Keeps the graphs of finished tasks, and answers from them the tasks that differ only in what they ask. Paths to new
 * goals are searched for anew. Thread-safe, and may block.
 */
final class GraphReuse {
    /** Both methods have ways to find paths that need their states. It is left to them after this part of their time. */
    private static final int COMPUTING_PER_TRACING = 10;

    private static final long LEAST_TRACING_MILLIS = 1_000;

    private final StoredResults results;
    private final MemoryPool memory;
    private final long leastComposedMillis;

    /** Paths are not sought for a task that was composed in less than {@code leastComposedMillis}. */
    GraphReuse(StoredResults results, MemoryPool memory, long leastComposedMillis) {
        this.leastComposedMillis = leastComposedMillis;
        this.results = results;
        this.memory = memory;
    }

    /**
     * Takes a complete answer, and either all its markings or no diagram. Without diagrams only a note is kept,
     * which makes the next task with the same dynamics want its own.
     */
    void keep(byte[] task, Answer answer, long cpuMillis, List<MarkingDiagram> diagrams) {
        TaskDynamics dynamics = TaskDynamics.of(CanonicalTask.decode(task));
        if (diagrams.isEmpty()) {
            results.noteUnkept(dynamics);
        } else {
            boolean composed = answer.source() == Source.COMPOSED;
            if (composed) {
                results.noteComposed(dynamics);
            }
            results.storeGraph(
                    dynamics,
                    new KeptGraph(
                            TaskBytes.of(task).plain(),
                            dynamics.numbering(),
                            answer.outcome().withVerdicts(List.of()),
                            composed,
                            cpuMillis,
                            diagrams));
        }
    }

    /** Whether a graph is kept that composition has made. A later search of the same states does not undo that. */
    boolean isComposed(Task task) {
        TaskDynamics dynamics = TaskDynamics.of(task);
        return results.wasComposed(dynamics) && results.graph(dynamics).isPresent();
    }

    /** Returns nothing if no graph is kept, or it does not settle the task, or does not fit. An answer may lack traces. */
    Optional<Answer> answer(Task task, PlannedRun run) {
        TaskDynamics dynamics = TaskDynamics.of(task);
        try {
            Optional<KeptGraph> graph = results.graph(dynamics);
            if (graph.isEmpty() && results.wasUnkept(dynamics)) {
                run.wantGraph();
            }
            return graph.flatMap(kept -> answer(task, dynamics, kept, run));
        } finally {
            run.endTracing();
        }
    }

    private Optional<Answer> answer(Task task, TaskDynamics dynamics, KeptGraph kept, PlannedRun run) {
        Tracing tracing = new Tracing(kept, run);
        try (MemoryAccount packed = new MemoryAccount(memory)) {
            long packedBytes = kept.diagrams().stream()
                    .mapToLong(diagram -> diagram.compressed().length)
                    .sum();
            if (packedBytes > UnpackedDiagrams.SPARE_BYTES) {
                packed.take(packedBytes - UnpackedDiagrams.SPARE_BYTES);
            }
            GraphQuery query;
            List<Verdict> verdicts;
            try (UnpackedDiagrams unpacked = new UnpackedDiagrams(memory)) {
                query = new GraphQuery(task, dynamics.numbering(), kept, unpacked);
                verdicts = query.verdicts((_, sightings) -> untraced(sightings));
                run.showSightings(query.sightings());
                Answer untraced = answerOf(query, verdicts, untraced(query.sightings()), tracing);
                run.showInterim(untraced);
                if (untraced.outcome().missingPaths() > query.sightings().size()) {
                    verdicts = query.verdicts(tracing::trace);
                    run.showInterim(answerOf(query, verdicts, untraced(query.sightings()), tracing));
                }
            }
            return Optional.of(answerOf(query, verdicts, tracing.trace(task, query.sightings()), tracing));
        } catch (NoVerdictException unsettled) {
            run.throwIfCancelled();
            return Optional.empty();
        }
    }

    private static List<Witness> untraced(List<Sighting> sightings) {
        return Witness.notYetTraced(Lists.transform(sightings, Sighting::goal));
    }

    private static Answer answerOf(GraphQuery query, List<Verdict> verdicts, List<Witness> sighted, Tracing tracing) {
        List<Witness> witnesses = new ArrayList<>(query.witnesses());
        witnesses.addAll(sighted);
        Work work = Work.saving(tracing.savedMillis());
        return Answer.reusing(new Outcome(true, query.shares(), witnesses, work, verdicts, query.knowsTimeLocks()));
    }

    /** The searches for paths of one query, which share its time. */
    private final class Tracing {
        private final PlannedRun run;
        private final long keptMillis;
        private final long mostMillis;
        private final WorkClock clock = new WorkClock();

        Tracing(KeptGraph kept, PlannedRun run) {
            this.run = run;
            keptMillis = kept.cpuMillis();
            mostMillis = kept.composed() && kept.cpuMillis() < leastComposedMillis
                    ? 0
                    : Math.max(LEAST_TRACING_MILLIS, kept.cpuMillis() / COMPUTING_PER_TRACING);
        }

        List<Witness> trace(Task task, List<Sighting> sightings) {
            try (Tracer tracer = new Tracer(task, sightings, memory, Witness.MAX_MOVES)) {
                while (clock.millis() < mostMillis && tracer.advance()) {
                    run.throwIfCancelled();
                    run.showTracing(clock.millis());
                }
                return tracer.witnesses();
            }
        }

        long savedMillis() {
            return Math.max(0, keptMillis - clock.millis());
        }
    }
}
