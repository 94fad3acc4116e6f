package org.reachline.cluster.schedule;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.protocol.Order;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;

/** The runs that jobs wait for. Jobs that ask for the same run share it, and it lives as long as one of them waits. */
final class Runs {
    private final CheckpointLedger checkpoints;
    private final Waiting waiting;
    private final Map<String, Run> byName = new LinkedHashMap<>();
    private final Sizes sizes = new Sizes();
    private long nextSequence;

    Runs(CheckpointLedger checkpoints, Waiting waiting) {
        this.checkpoints = checkpoints;
        this.waiting = waiting;
    }

    Optional<Run> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Collection<Run> all() {
        return byName.values();
    }

    /** Makes a job wait for a run, which is queued if it is new. */
    Run await(Job job, TaskSpec spec, long nowMillis) {
        Run run = byName.computeIfAbsent(spec.run(), _ -> {
            Run created = new Run(spec, nextSequence++);
            created.queuedMillis = nowMillis;
            created.similar = sizes.of(spec);
            checkpoints.newest(spec.run()).ifPresent(created::inherit);
            waiting.add(created);
            return created;
        });
        waiting.change(run, () -> run.waiters.add(job));
        job.awaited.add(run);
        return run;
    }

    /** Learns from the attempts under way, and moves the runs whose size now looks different. */
    void estimate() {
        for (Run run : all()) {
            if (run.attempt != null) {
                sizes.underWay(run.spec, run.attempt.progress.states());
            }
            Optional<Sizes.Estimate> latest = sizes.of(run.spec);
            if (latest.isPresent()
                    && run.similar.filter(latest.get()::resembles).isEmpty()) {
                waiting.change(run, () -> run.similar = latest);
            }
        }
    }

    void confirm(Run run) {
        waiting.change(run, () -> run.confirmed = true);
    }

    /** Ends a job's wait, and tells whether no other job waits. */
    boolean withdraw(Job job, Run run) {
        waiting.change(run, () -> run.waiters.remove(job));
        job.awaited.remove(run);
        return run.waiters.isEmpty();
    }

    /** Gives the last word to every waiter. One of them, the payer if it still waits, is credited with the work. */
    void finish(Run run, Job payer, TaskEnding ending) {
        remove(run);
        if (ending instanceof TaskEnding.Answered answered) {
            sizes.answered(run.spec, answered.states());
        }
        Job credited =
                run.waiters.contains(payer) ? payer : run.waiters.iterator().next();
        for (Job job : run.waiters) {
            job.awaited.remove(run);
            job.answeredStates += ending instanceof TaskEnding.Answered answered ? answered.states() : 0;
            job.reply(new Order.Reply(job.id(), run.name(), ending, !job.equals(credited)));
        }
    }

    /** Forgets a run that has no attempt, and its checkpoints. */
    void remove(Run run) {
        waiting.remove(run);
        byName.remove(run.name());
        checkpoints.forget(run.name());
    }

    /** Tells whether a run's files may still be read. */
    boolean needsFiles(String name) {
        return byName.containsKey(name) || checkpoints.runs().contains(name);
    }

    /** Forgets the checkpoints that an earlier leader left and that no job has asked for since. */
    void forgetUnclaimedCheckpoints() {
        checkpoints.runs().stream()
                .filter(name -> !byName.containsKey(name))
                .toList()
                .forEach(checkpoints::forget);
    }
}
