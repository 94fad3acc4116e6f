package org.reachline.cluster.jobs;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.Protocols;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.model.canonical.TaskQuestions;

/**
 * The tasks of the shared runs that have checkpoints, during one lead. One thread uses it.
 *
 * <p>Checkpoints go by their run's name, and a job's next driver may ask for a run of another name: the job had borrowed that of a revision
 * with other properties, or some of its verdicts have been stored since. It can be referred to the run only with that run's task.
 */
public final class CheckpointedTasks {
    private static final String PREFIX = "checkpointed-tasks/";

    /** It is used only under the {@link Protocols} that {@code release} names. Releases up to 0.6.0 stored their build there. */
    record Entry(String release, TaskQuestions questions, Packed task) {}

    private final Catalog.Lead lead;
    private final Map<String, TaskQuestions> byRun = new LinkedHashMap<>();

    CheckpointedTasks(Catalog.Lead lead) {
        this.lead = lead;
        for (String key : lead.sizes(PREFIX).keySet()) {
            byRun.put(
                    key.substring(PREFIX.length()),
                    read(key).map(Entry::questions).orElse(TaskQuestions.NONE));
        }
    }

    /** Returns the task of that one of some runs which answers the most of these questions, if any answers one. */
    public Optional<Packed> serving(TaskQuestions questions, Predicate<String> runs) {
        return questions
                .bestServedBy(
                        byRun.entrySet().stream()
                                .filter(run -> runs.test(run.getKey()))
                                .toList(),
                        Map.Entry::getValue)
                .flatMap(run -> read(PREFIX + run.getKey()))
                .map(Entry::task);
    }

    /** Keeps a task once, if it may be shared and the members' disks have room. */
    public void keep(TaskSpec spec) {
        if (!spec.questions().equals(TaskQuestions.NONE)
                && lead.freeBytes() >= Catalog.RESERVED_DISK_BYTES + spec.task().size()
                && byRun.putIfAbsent(spec.run(), spec.questions()) == null) {
            Entry entry = new Entry(Protocols.VERSION, spec.questions(), spec.task());
            var _ = lead.write(Map.of(PREFIX + spec.run(), Records.write(entry)), Set.of());
        }
    }

    void forget(String run) {
        if (byRun.remove(run) != null) {
            var _ = lead.write(Map.of(), Set.of(PREFIX + run));
        }
    }

    private Optional<Entry> read(String key) {
        return lead.get(key)
                .map(bytes -> Records.read(bytes, Entry.class))
                .filter(entry -> entry.release().equals(Protocols.VERSION));
    }
}
