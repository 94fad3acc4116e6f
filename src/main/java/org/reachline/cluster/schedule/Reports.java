package org.reachline.cluster.schedule;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.explore.Assignment;

/** Acts on what the workers report of their jobs and attempts. During a {@link Takeover} it holds back what must wait for the other nodes. */
final class Reports {
    private final Lead lead;
    private final Fleet fleet;
    private final Drivers drivers;
    private final KeptReplies replies;
    private final Runs runs;
    private final Attempts attempts;
    private final CheckpointKeepers keepers;
    private final Takeover takeover;
    private final Orphans orphans = new Orphans();

    Reports(
            Lead lead,
            Fleet fleet,
            Drivers drivers,
            KeptReplies replies,
            Runs runs,
            Attempts attempts,
            Takeover takeover) {
        this.lead = lead;
        this.fleet = fleet;
        this.drivers = drivers;
        this.replies = replies;
        this.runs = runs;
        this.attempts = attempts;
        this.takeover = takeover;
        keepers = new CheckpointKeepers(lead, fleet, runs, attempts, orphans);
    }

    /** Takes up the held reports that need wait no longer. */
    void reviewTakeover() {
        if (takeover.underWay && takeover.over(now())) {
            takeover.release().forEach(held -> handleAttempt(held.host(), held.report()));
            takeover.underWay = false;
            runs.forgetUnclaimedCheckpoints();
        } else if (takeover.underWay) {
            answerShortJobs();
        }
    }

    /** Takes in the passing of time, for the work that earlier attempts and leaders have left. */
    void reviewLeftovers() {
        orphans.review(drivers.driven() + drivers.undriven() > 0, now());
        if (!takeover.underWay) {
            keepers.review(now());
            drivers.all().forEach(job -> job.leftovers(now()).forEach(task -> withdraw(job, task)));
        }
    }

    /** Forgets what a node that is gone has reported. */
    void lose(WorkerHost host) {
        takeover.lose(host);
        orphans.lose(host);
    }

    /** Passes on the answers that single nodes have found for short jobs while there was no leader. */
    private void answerShortJobs() {
        Predicate<AttemptSpec> ofShortJobs = spec -> spec.members().size() == 1
                && runs.find(spec.task().run())
                        .filter(task -> task.waiters.stream().allMatch(this::mayHurry))
                        .isPresent();
        for (Takeover.Held held : takeover.releaseAnswered(ofShortJobs)) {
            handleAttempt(held.host(), held.report());
            noteStarted();
        }
    }

    void noteStarted() {
        attempts.all().forEach(attempt -> takeover.noteStarted(attempt.run.task.name()));
    }

    /** Whether nothing suggests that an earlier leader has started an attempt at a run. */
    boolean mayHurry(Run run) {
        return run.task.waiters.stream().allMatch(this::mayHurry) && !takeover.holds(run.task.name());
    }

    /** Whether a job need not wait for the takeover: it is new, or it is short and all nodes but the lost leader have said what they hold. */
    boolean mayHurry(ScheduledJob job) {
        return job.ofThisLead
                || (fleet.lacksAtMostOneMember() && job.owner.expressJob().equals(Optional.of(job)));
    }

    void handle(WorkerHost host, Report report) {
        switch (report) {
            case Report.Hello _ -> {}
            case Report.StartedAnew _ -> host.startedAnew = true;
            case Report.Draining _ -> fleet.drain(host);
            case Report.Driving driving when takeover.underWay -> drivers.adopt(host, driving);
            case Report.Driving driving -> host.send(new LeaderOrder.DropJob(driving.driver()));
            case Report.OfJob ofJob ->
                drivers.find(ofJob.driver().job())
                        .filter(job -> host.equals(job.driver) && job.driverId().equals(ofJob.driver()))
                        .ifPresent(job -> handleJob(job, ofJob));
            case Report.AttemptEnded ended
            when attempts.current(ended.run(), ended.attempt()).isPresent() -> handleAttempt(host, ended);
            case Report.OfAttempt ofAttempt when takeover.underWay -> takeover.hold(host, ofAttempt);
            case Report.OfAttempt ofAttempt -> handleAttempt(host, ofAttempt);
            case Report.Holding(List<String> held) -> {
                List<String> unneeded = held.stream()
                        .filter(run -> !takeover.underWay && !runs.needsFiles(run) && !orphans.has(run))
                        .toList();
                if (!unneeded.isEmpty()) {
                    host.send(new LeaderOrder.Discard(unneeded));
                }
            }
        }
    }

    private void handleJob(ScheduledJob job, Report.OfJob report) {
        job.activeAtMillis = now();
        if (report instanceof Report.Ask ask) {
            job.noteAsk(ask.task().run(), now());
            drivers.begin(job);
        }
        switch (report) {
            case Report.Ask ask ->
                replies.find(job, ask.task().run())
                        .or(() -> lead.notes().answer(job.id(), ask.task().run()))
                        .or(() -> overlap(job, ask.task()))
                        .ifPresentOrElse(job::reply, () -> await(job, ask.task()));
            case Report.Recall recall ->
                runs.find(recall.run())
                        .ifPresent(task -> task.sighted(task.runs().getFirst(), recall.sightings()));
            case Report.Confirm confirm -> runs.find(confirm.run()).ifPresent(task -> task.confirmed = true);
            case Report.Withdraw withdrawal -> runs.find(withdrawal.run()).ifPresent(task -> withdraw(job, task));
            case Report.Weighed weighed -> job.weigh(weighed.modelBytes(), weighed.roomBytes());
            case Report.RecallCost recall -> job.account.recall(recall.cost());
            case Report.VerdictsKnown known -> showOnceDurable(job, known);
            case Report.DriverFailed failed -> drivers.fail(job, failed.cause(), failed.soFar());
            case Report.JobEnded ended -> lead.jobs().end(job.entry, ended.ending());
        }
    }

    /** A driver that has been replaced meanwhile shows nothing, since its successor may have started without those rulings. */
    private void showOnceDurable(ScheduledJob job, Report.VerdictsKnown known) {
        CompletableFuture<Void> kept = lead.notes().keepRulings(known);
        job.lastShowing = job.lastShowing.runAfterBoth(
                kept,
                () -> lead.environment().execute(() -> {
                    if (job.driverId().equals(known.driver())) {
                        job.noteVerdicts(known.verdicts());
                    }
                }));
    }

    private void handleAttempt(WorkerHost host, Report.OfAttempt report) {
        switch (report) {
            case Report.Running(AttemptSpec spec) -> {
                if (!takeover.underWay || takeover.hasStarted(spec.task().run()) || !takeOver(host, spec)) {
                    dismiss(host, spec);
                }
            }
            case Report.Commit commit -> {
                if (!keepers.commit(commit)) {
                    ofCurrent(commit.run(), commit.attempt(), report, attempt -> attempts.commit(attempt, commit));
                }
            }
            case Report.Sighted sighted ->
                ofCurrent(
                        sighted.run(),
                        sighted.attempt(),
                        report,
                        attempt -> attempt.run.task.sighted(attempt.run, sighted.sightings()));
            case Report.AttemptEnded ended ->
                ofCurrent(ended.run(), ended.attempt(), report, attempt -> attempts.ended(attempt, ended.ending()));
        }
    }

    /** Ends an attempt that cannot go on. The next can use the tables of the members that are here, unless it has begun without them. */
    private void dismiss(WorkerHost coordinator, AttemptSpec spec) {
        LeaderOrder drop = new LeaderOrder.DropAttempt(spec.runName(), spec.number());
        boolean passedOver = attempts.all().stream()
                .anyMatch(next -> next.runName().equals(spec.runName()) && !coordinator.attempts.containsKey(next));
        coordinator.send(passedOver ? drop : new LeaderOrder.InterruptAttempt(spec.runName(), spec.number()));
        spec.members().stream()
                .map(Assignment.Member::peer)
                .filter(member -> fleet.find(member.name()).isEmpty())
                .forEach(member -> fleet.sendOnceThere(member, drop));
    }

    private void ofCurrent(String run, long number, Report.OfAttempt report, Consumer<Attempt> action) {
        attempts.current(run, number).ifPresentOrElse(action, () -> orphans.hold(run, number, report));
    }

    /** Tells whether an earlier leader's attempt may go on. The job that it started for need not be the one that wants it now. */
    private boolean takeOver(WorkerHost host, AttemptSpec spec) {
        if (lead.notes().answer(spec.job(), spec.task().run()).isPresent()) {
            return false;
        }
        Optional<ScheduledJob> payer =
                runs.find(spec.task().run()).map(AwaitedTask::payer).or(() -> drivers.find(spec.job()));
        if (payer.isEmpty() && drivers.undriven() > 0) {
            orphans.add(host, spec, now());
            return true;
        }
        return payer.isPresent() && attempts.adopt(spec, payer.get());
    }

    /** Refers a patient request to a run that answers some of its questions: one that the job can resume, or one under way unless work on the very task may have begun. */
    private Optional<LeaderOrder.Reply> overlap(ScheduledJob job, TaskSpec task) {
        if (!task.patient()) {
            return Optional.empty();
        }
        boolean begun =
                (takeover.underWay && !job.ofThisLead) || runs.needsFiles(task.run()) || orphans.has(task.run());
        Collection<AwaitedTask> underWay = begun ? List.of() : runs.tasks();
        return runs.resumable(job, task)
                .or(() -> task.questions()
                        .bestServedBy(underWay, other -> other.spec.questions())
                        .map(other -> other.spec.task()))
                .map(other -> new LeaderOrder.Reply(job.id(), task.run(), new TaskEnding.Overlapped(other), true));
    }

    private void await(ScheduledJob job, TaskSpec task) {
        runs.await(job, task, now()).tellSightings(job);
        orphans.take(task.run()).forEach(orphan -> {
            if (attempts.adopt(orphan.spec(), job)) {
                orphan.reports().forEach(report -> handleAttempt(orphan.host(), report));
            } else {
                orphan.drop();
            }
        });
    }

    void withdraw(ScheduledJob job, AwaitedTask task) {
        if (runs.withdraw(job, task)) {
            attempts.stopAll(task, "withdrawn");
            runs.remove(task);
        }
    }

    private long now() {
        return lead.environment().nowMillis();
    }
}
