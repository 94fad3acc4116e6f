package org.reachline.check.job;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.reachline.check.TaskRun;

/** The tasks of a {@link TaskPlan} that are under way. Only the job's steps use it. */
final class PartRuns {
    private final Map<Set<Integer>, PartRun> byEntries = new ConcurrentHashMap<>();
    private final Set<TaskRun> confirmed = Sets.newIdentityHashSet();

    record PartRun(ModelPart part, TaskRun run) {}

    /**
     * Cancels those that are not among a plan's items, starts those that are missing, and confirms those that are needed.
     *
     * @param speculative whether even the needed ones are to have only what no other job needs
     * @param launch starts the task of some entries, and {@link #add adds} it
     */
    void pursue(List<TaskPlan.Item> items, boolean speculative, Function<Set<Integer>, TaskRun> launch) {
        checkState(items.stream().anyMatch(TaskPlan.Item::needed), "the job can neither end nor go on");
        Set<Set<Integer>> unwanted = new HashSet<>(byEntries.keySet());
        items.forEach(item -> unwanted.remove(item.entries()));
        unwanted.forEach(this::drop);
        for (TaskPlan.Item item : items) {
            PartRun task = byEntries.get(item.entries());
            TaskRun run = task == null ? launch.apply(item.entries()) : task.run();
            if (item.needed() && confirmed.add(run) && !speculative) {
                run.confirm();
            }
        }
    }

    /** Confirms those that a speculative count needs. */
    void confirmNeeded() {
        confirmed.forEach(TaskRun::confirm);
    }

    void add(ModelPart part, TaskRun run) {
        byEntries.put(part.entries(), new PartRun(part, run));
    }

    List<PartRun> all() {
        return List.copyOf(byEntries.values());
    }

    /** Whether some are needed, and all those lack nothing but paths. */
    boolean awaitOnlyPaths() {
        return !confirmed.isEmpty()
                && confirmed.stream().allMatch(run -> run.allButPaths().isPresent());
    }

    /** Forgets a run that has ended. Returns false if it had been dropped. */
    boolean end(ModelPart part, TaskRun run) {
        confirmed.remove(run);
        return byEntries.remove(part.entries(), new PartRun(part, run));
    }

    void drop(Set<Integer> entries) {
        TaskRun run = requireNonNull(byEntries.remove(entries)).run();
        confirmed.remove(run);
        run.cancel();
    }

    void dropAll() {
        List.copyOf(byEntries.keySet()).forEach(this::drop);
    }
}
