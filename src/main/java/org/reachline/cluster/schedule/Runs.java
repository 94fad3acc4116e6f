package org.reachline.cluster.schedule;

import com.google.common.math.LongMath;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.plan.Planner;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.JobNotes;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;

/** The runs that jobs wait for. Jobs that ask for the same run share it, and it lives as long as one of them waits. */
final class Runs {
    private final CheckpointLedger checkpoints;
    private final JobNotes notes;
    private final KeptReplies replies;
    private final Map<String, Run> byName = new LinkedHashMap<>();

    Runs(CheckpointLedger checkpoints, JobNotes notes, KeptReplies replies) {
        this.notes = notes;
        this.replies = replies;
        this.checkpoints = checkpoints;
    }

    Optional<Run> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Collection<Run> all() {
        return byName.values();
    }

    /** Makes a job wait for a run, which may be new. */
    Run await(ScheduledJob job, TaskSpec spec, long nowMillis) {
        Run run = byName.computeIfAbsent(spec.run(), _ -> {
            Run created = new Run(spec, nowMillis);
            checkpoints.newest(spec.run()).ifPresent(mark -> created.inherit(mark, nowMillis));
            return created;
        });
        run.waiters.add(job);
        job.awaited.add(run);
        job.noteClaimNames(run.name(), spec.claimNames());
        if (checkpoints.runs().contains(run.name())) {
            notes.claim(job.id(), run.name());
        }
        return run;
    }

    /** Makes a checkpoint durable, and before it which jobs want it. */
    CompletableFuture<Void> commit(Run run, CheckpointLedger.Mark mark, byte[] entry) {
        run.waiters.forEach(job -> notes.claim(job.id(), run.name()));
        run.history.checkpointed();
        return checkpoints.commit(run.name(), mark, entry);
    }

    /** Ends a job's wait, and tells whether no other job waits. */
    boolean withdraw(ScheduledJob job, Run run) {
        notes.withdraw(job.id(), run.name());
        run.waiters.remove(job);
        job.awaited.remove(run);
        return run.waiters.isEmpty();
    }

    /** Gives the last word to every waiter. One of them, the payer if it still waits, is credited with the work. */
    void finish(Run run, ScheduledJob payer, TaskEnding ending) {
        ScheduledJob credited = run.waiters.contains(payer) ? payer : run.payer();
        for (ScheduledJob job : run.waiters) {
            job.awaited.remove(run);
            job.suspicion.progressed();
            job.answeredStates = LongMath.saturatedAdd(
                    job.answeredStates, ending instanceof TaskEnding.Answered answered ? answered.states() : 0);
            LeaderOrder.Reply reply = new LeaderOrder.Reply(job.id(), run.name(), ending, !job.equals(credited));
            // The store has the other answers.
            boolean unstored = ending instanceof TaskEnding.Answered && !Planner.mayShareResults(run.spec.options());
            if (replies.keep(job, reply) && unstored) {
                notes.answer(reply);
            } else {
                notes.withdraw(job.id(), run.name());
            }
            job.reply(reply);
        }
        remove(run);
    }

    /** Forgets a run that has no attempt, and its checkpoints. */
    void remove(Run run) {
        byName.remove(run.name());
        checkpoints.forget(run.name());
    }

    /** Tells whether a run's files may still be read. */
    boolean needsFiles(String name) {
        return byName.containsKey(name) || checkpoints.runs().contains(name);
    }

    /** Forgets the checkpoints that an earlier leader left and that no unfinished job has waited for. */
    void forgetUnclaimedCheckpoints() {
        if (byName.keySet().containsAll(checkpoints.runs())) {
            return;
        }
        Set<String> claimed = notes.claimedRuns();
        checkpoints.runs().stream()
                .filter(name -> !byName.containsKey(name) && !claimed.contains(name))
                .toList()
                .forEach(checkpoints::forget);
    }
}
