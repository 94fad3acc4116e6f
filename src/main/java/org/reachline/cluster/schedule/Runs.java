package org.reachline.cluster.schedule;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.reachline.check.plan.Planner;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.JobNotes;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;

/** The tasks that jobs wait for, and their runs. Jobs that ask for the same task share it, and it lives as long as one of them waits. */
final class Runs {
    private final CheckpointLedger checkpoints;
    private final JobNotes notes;
    private final KeptReplies replies;
    private final boolean local;
    final LineForecasts forecasts = new LineForecasts();
    private final Map<String, AwaitedTask> byName = new LinkedHashMap<>();
    private final Set<AwaitedTask> awake = new LinkedHashSet<>();
    private final Map<String, NodeLoss> inheritedLosses = new HashMap<>();

    Runs(Lead lead, KeptReplies replies) {
        this.replies = replies;
        notes = lead.notes();
        checkpoints = lead.checkpoints();
        local = lead.environment().isLocal();
    }

    Optional<AwaitedTask> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Collection<AwaitedTask> tasks() {
        return byName.values();
    }

    /** Returns the tasks that are new or have begun, and the deciders that wait for idle cores. Nothing changes which runs of the others are due, and no other run of theirs may have idle cores. */
    Collection<AwaitedTask> awake() {
        return awake;
    }

    /** Is called once the new tasks know which of their runs are due. */
    void lullWaitingTasks() {
        awake.removeIf(task -> !task.begun && (task.confirmed || !task.spec.decides()));
    }

    /** Notes that a task has an attempt. */
    void begin(AwaitedTask task, long nowMillis) {
        task.begunAtMillis = task.begun ? task.begunAtMillis : nowMillis;
        task.begun = true;
        awake.add(task);
    }

    /** Returns the runs that have not ended. */
    List<Run> all() {
        return those(tasks(), _ -> true);
    }

    /** Returns some of those of some tasks. Each dispatch asks among tens of thousands, so it makes no stream for each task. */
    List<Run> those(Collection<AwaitedTask> tasks, Predicate<Run> wanted) {
        List<Run> found = new ArrayList<>();
        for (AwaitedTask task : tasks) {
            for (Run run : task.runs()) {
                if (run.ending == null && wanted.test(run)) {
                    found.add(run);
                }
            }
        }
        return found;
    }

    List<Run> due() {
        return those(tasks(), Run::isDue);
    }

    /** Notes a loss under a task of an earlier lead. */
    void blameOnceAwaited(String task, NodeLoss loss) {
        inheritedLosses.put(task, loss);
    }

    /** Makes a job wait for a task, which may be new. */
    AwaitedTask await(ScheduledJob job, TaskSpec spec, long nowMillis) {
        AwaitedTask task = byName.computeIfAbsent(spec.run(), _ -> {
            AwaitedTask created = new AwaitedTask(spec, nowMillis);
            created.inheritedLoss = inheritedLosses.remove(spec.run());
            Run first = created.run(spec.firstRole().lane(), nowMillis);
            checkpoints.newest(spec.run()).ifPresent(mark -> first.inherit(mark, nowMillis));
            awake.add(created);
            forecasts.add(created);
            return created;
        });
        task.waiters.add(job);
        job.awaited.add(task);
        job.noteNames(spec);
        if (checkpoints.runs().contains(task.name())) {
            notes.claim(job.id(), task.name());
        }
        return task;
    }

    /** Makes a checkpoint durable, and before it which jobs want it. */
    CompletableFuture<Void> commit(Run run, CheckpointLedger.Mark mark, byte[] entry) {
        run.task.waiters.forEach(job -> notes.claim(job.id(), run.task.name()));
        run.history.checkpointed();
        CompletableFuture<Void> durable = checkpoints.commit(run.task.name(), mark, entry);
        checkpoints.tasks().keep(run.task.spec);
        return durable;
    }

    /** Returns the task of a run that answers some of a task's questions, has saved more, and was awaited by an earlier driver of the job. */
    Optional<Packed> resumable(ScheduledJob job, TaskSpec own) {
        return checkpoints
                .tasks()
                .serving(
                        own.questions(),
                        run -> notes.claims(job.id(), run) && savedStates(run) > savedStates(own.run()));
    }

    /** Returns -1 if the run has no checkpoint. */
    long savedStates(String run) {
        return checkpoints.newest(run).map(CheckpointLedger.Mark::states).orElse(-1L);
    }

    /** Ends a job's wait, and tells whether no other job waits. */
    boolean withdraw(ScheduledJob job, AwaitedTask task) {
        notes.withdraw(job.id(), task.name());
        task.waiters.remove(job);
        job.awaited.remove(task);
        return task.waiters.isEmpty();
    }

    /**
     * Gives the last word to every waiter. One of them, the payer if it still waits, is credited with the work. The checkpoints stay
     * until the job ends if a later leader could find that word neither in the store nor in the catalog.
     */
    void finish(AwaitedTask task, ScheduledJob payer, TaskEnding ending) {
        ScheduledJob credited = task.waiters.contains(payer) ? payer : task.payer();
        if (ending instanceof TaskEnding.Answered answered && answered.took() != null) {
            forecasts.noteAnswer(task, answered.took());
        }
        boolean needsNote = !local && !Planner.mayShareResults(task.spec.options());
        boolean claimed = false;
        task.noteGain();
        for (ScheduledJob job : task.waiters) {
            job.awaited.remove(task);
            job.suspicion.progressed();
            job.endedTasks++;
            job.account.noteAdvance();
            job.answeredStates = LongMath.saturatedAdd(
                    job.answeredStates, ending instanceof TaskEnding.Answered answered ? answered.states() : 0);
            LeaderOrder.Reply reply = new LeaderOrder.Reply(job.id(), task.name(), ending, !job.equals(credited));
            replies.keep(job, reply);
            if (needsNote) {
                claimed |= !notes.replaceClaim(reply);
            } else {
                notes.withdraw(job.id(), task.name());
            }
            job.reply(reply);
        }
        if (claimed) {
            unlist(task);
        } else {
            remove(task);
        }
    }

    /** Forgets a task that has no attempt, and its checkpoints. */
    void remove(AwaitedTask task) {
        unlist(task);
        checkpoints.forget(task.name());
    }

    private void unlist(AwaitedTask task) {
        byName.remove(task.name());
        forecasts.remove(task);
        awake.remove(task);
    }

    /** Tells whether a run's files may still be read. */
    boolean needsFiles(String name) {
        return byName.containsKey(name) || checkpoints.runs().contains(name) || notes.isBeingAnswered(name);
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
