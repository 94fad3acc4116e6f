package org.reachline.cluster.schedule;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.JobActivity;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.jobs.NodeLedger;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;

/**
 * Turns the workers' reports into orders, during one lead. One thread uses it.
 *
 * <p>Every job that it admits gets a result while some worker stays in session. Call {@link #dispatch} after each
 * batch of events, and {@link #review} several times a second.
 */
public final class Scheduler {
    /**
     * A dispatch looks at every run, for a microsecond or two each. So the next one waits a millisecond for each this many, and
     * dispatching takes about a tenth of the thread at any size.
     */
    private static final int RUNS_PER_MILLI_OF_REST = 60;

    /** A look at a node, and at what it holds, costs as much as one at this many runs. */
    private static final int RUNS_PER_NODE = 3;

    private final Lead lead;
    private final Fleet fleet;
    private final Drivers drivers;
    private final ActivityLog log = new ActivityLog();
    private final KeptReplies replies = new KeptReplies();
    private final Runs runs;
    private final Attempts attempts;
    private final CoreSharing sharing;
    private final MethodTurns turns;
    private final ExpressLane express;
    private final Evacuation evacuation;
    private final CheckpointKeepers keepers;
    private final Takeover takeover;
    private final BacklogForecast forecast;
    private final JobAccounting accounting;
    private final Orphans orphans = new Orphans();

    private boolean takingOver;
    private long dispatchAtMillis;

    /** Admits the ledger's unfinished jobs, and expects the nodes of the last leader back. */
    public Scheduler(Lead lead, NodeLedger.Nodes formerNodes) {
        this.lead = lead;
        fleet = new Fleet(lead.self(), lead.environment().isLocal());
        drivers = new Drivers(lead, fleet, replies);
        runs = new Runs(lead, replies);
        attempts = new Attempts(lead, fleet, runs, log);
        sharing = new CoreSharing(fleet, runs, attempts);
        turns = new MethodTurns(fleet, runs, attempts);
        express = new ExpressLane(fleet, attempts);
        evacuation = new Evacuation(fleet, runs, attempts, drivers);
        keepers = new CheckpointKeepers(lead, fleet, runs, attempts, orphans);
        takeover = new Takeover(now());
        forecast = new BacklogForecast(fleet, drivers, runs);
        accounting = new JobAccounting(fleet, drivers, runs, attempts, now());
        lead.jobs()
                .newest()
                .filter(entry -> !entry.ended().isDone())
                .toList()
                .reversed()
                .forEach(this::add);
        lead.notes().jobs().stream().filter(id -> drivers.find(id).isEmpty()).forEach(lead.notes()::forget);
        takingOver = drivers.undriven() > 0;
        if (formerNodes.up().isEmpty() && takingOver) {
            // Nothing tells how many nodes these jobs had.
            fleet.expect(Integer.MAX_VALUE, now());
        } else {
            fleet.expectBack(formerNodes, lead.environment().wallMillis(), now());
        }
        if (!takingOver) {
            runs.forgetUnclaimedCheckpoints();
        }
    }

    /** Starts on a durable job, and returns true, unless it is under way or has ended. */
    public boolean admit(LedgerEntry entry) {
        boolean fresh =
                !entry.ended().isDone() && drivers.find(entry.job().id()).isEmpty();
        if (fresh) {
            add(entry).ofThisLead = true;
        }
        return fresh;
    }

    /** Starts on a job of a local check, which its node has read itself. The job is in no ledger, and ends when its entry does. */
    public DriverId admitDriven(LedgerEntry entry, String node) {
        // All jobs have one owner, so none has others to pass.
        add(entry).owner.closeExpressLane();
        DriverId driver = new DriverId(entry.job().id(), entry.job().sequence());
        drivers.adopt(fleet.find(node).orElseThrow(), driver);
        return driver;
    }

    /** {@code undeliveredBytes} gives the cargo of the orders that the worker has not yet acknowledged. */
    public void join(Report.Hello hello, Consumer<LeaderOrder> orders, LongSupplier undeliveredBytes) {
        fleet.add(new WorkerHost(hello, orders, undeliveredBytes, now()));
        takeover.joined(now());
    }

    public void leave(String node) {
        WorkerHost host = fleet.remove(node, now());
        takeover.lose(host);
        orphans.lose(host);
        NodeLoss loss = lossOf(host);
        if (!loss.stopped() && !host.hasSuspects() && !attempts.ranSuspectsOn(host)) {
            suspicions().forEach(suspicion -> suspicion.excuse(loss));
        }
        // Work that is given up for this loss still explains it.
        List<CrashAttribution> witnesses = suspicions().toList();
        drivers.lose(host, loss);
        attempts.lose(host, loss);
        boolean explained = witnesses.stream().anyMatch(suspicion -> suspicion.explains(loss));
        witnesses.forEach(suspicion -> suspicion.witness(loss, explained));
        drivers.all().forEach(job -> job.seekLastResort(fleet, lead.notes()));
    }

    /** Tells whether a node is drained, and may therefore go for good. The catalog misses a member all the same. */
    public boolean isDrained(String node) {
        return fleet.find(node)
                .filter(host -> host.drained && !host.catalogMember)
                .isPresent();
    }

    /** Notes why a worker in session is about to leave, and tells whether that is news. */
    public boolean hear(String node, Packet.Farewell farewell) {
        WorkerHost host = fleet.find(node).orElseThrow();
        boolean news = !host.farewell.equals(Optional.of(farewell));
        host.farewell = Optional.of(farewell);
        return news;
    }

    /** Holds the last leader's breakdown against the work that its node had. Call it before any worker joins. */
    public void hear(Packet.LeaderBrokeDown lastWords) {
        Peer node = lastWords.node();
        NodeLoss loss = new NodeLoss(node.name(), fleet.originOf(node), NodeLoss.Cause.FAILED, true, 1, now(), now());
        fleet.setCatalog(lead.catalogMembers().get());
        for (String name : lastWords.work()) {
            drivers.find(name)
                    .ifPresentOrElse(
                            job -> job.suspicion.blame(loss, 0, true), () -> runs.blameOnceAwaited(name, loss));
        }
    }

    /** Takes a frame's worth of news from a worker in session. */
    public void hear(String node, Vitals vitals, List<Report> reports) {
        WorkerHost host = fleet.find(node).orElseThrow();
        host.heardMillis = now();
        host.vitals = vitals;
        vitals.progress()
                .forEach((number, progress) -> attempts.find(number).ifPresent(attempt -> {
                    attempt.progress = progress;
                    attempt.searched = progress.phase() == Progress.Phase.SEARCHING ? progress : attempt.searched;
                    accounting.charge(attempt, now());
                    attempt.unheard = false;
                }));
        reports.forEach(report -> handle(host, report));
    }

    /**
     * Starts all that can start, and moves cores between the tasks. In a takeover, only new and short jobs start, in the express lane.
     * Returns false, and does nothing, if the last time is too recent.
     */
    public boolean dispatch() {
        if (now() < dispatchAtMillis) {
            return false;
        }
        fleet.reviewShield(now());
        List<WorkerHost> usable = fleet.usable(now());
        runs.all().forEach(run -> run.reviewNeedOfMembers(usable, fleet));
        dispatchAtMillis = now() + (runs.tasks().size() + RUNS_PER_NODE * usable.size()) / RUNS_PER_MILLI_OF_REST;
        clearNodesForTrials(usable);
        drivers.dispatch(() -> fleet.offCatalog(fleet.shield.preferOthers(usable)), job -> !takingOver || mayHurry(job));
        turns.review(sharing.idleCores(), now());
        if (!takingOver) {
            sharing.share(usable, now());
        }
        express.admit(drivers.owners(), run -> !takingOver || mayHurry(run), usable, now());
        clearNodesForTrials(usable);
        if (takingOver) {
            noteStarted();
        }
        return true;
    }

    /** Takes in the progress of the attempts, and the passing of time. */
    public void review() {
        if (takingOver && takeover.over(now())) {
            takeover.release().forEach(held -> handleAttempt(held.host(), held.report()));
            takingOver = false;
            runs.forgetUnclaimedCheckpoints();
        } else if (takingOver) {
            answerShortJobs();
        }
        fleet.setCatalog(lead.catalogMembers().get());
        fleet.reviewDisks(now());
        for (WorkerHost host : fleet.toRelieve()) {
            drivers.relieve(host, _ -> false);
            attempts.relieve(host);
        }
        fleet.reviewShield(now());
        evacuation.review(now());
        orphans.review(drivers.driven() + drivers.undriven() > 0, now());
        drivers.review();
        drivers.all().forEach(ScheduledJob::confirmDecidersOfLongCount);
        if (!takingOver) {
            keepers.review(now());
            drivers.endOverdue();
            drivers.all().forEach(job -> job.leftovers(now()).forEach(task -> withdraw(job, task)));
        }
        attempts.review();
        express.review(now());
        accounting.review(now());
        log.review(attempts.all(), this::waitingTasks, fleet.usable(now()), now());
    }

    /** Tells whether the workers have had time to find this leader. */
    public boolean settled() {
        return takeover.over(now());
    }

    /** Tells whether all nodes but the lost leader have joined. */
    public boolean hasNodesBack() {
        return fleet.lacksAtMostOneNode();
    }

    /** Returns the progress of a job that is under way. */
    public Optional<Progress> progress(String job) {
        return drivers.find(job).filter(drivers::underWay).map(ScheduledJob::progress);
    }

    /** Returns what an unfinished job has cost, once it has started. */
    public Optional<JobCost> cost(String job) {
        return drivers.find(job).filter(one -> one.drives > 0).map(one -> one.account.cost());
    }

    /** Returns what an unfinished job is doing, once it has started. */
    public Optional<JobActivity> activity(String job) {
        return drivers.find(job).filter(one -> one.drives > 0).map(one -> accounting.activityOf(one, now()));
    }

    private int stalledJobs() {
        return (int) drivers.all().stream()
                .filter(job -> job.account.stalledSeconds() > 0)
                .count();
    }

    public Progress progress() {
        return runs.tasks().stream().map(AwaitedTask::progress).reduce(Progress.NONE, Progress::plus);
    }

    /** Returns the nodes that can take on a lasting duty without slowing the catalog. */
    public List<Peer> backgroundNodes() {
        return fleet.background().stream().map(WorkerHost::peer).toList();
    }

    /** Returns the nodes from which the catalog may choose its members. */
    public Catalog.Workers workers() {
        return new Catalog.Workers(
                fleet.all().stream()
                        .filter(host -> host.hasDisk() && !host.slow && !host.leaving())
                        .map(WorkerHost::peer)
                        .toList(),
                fleet.all().stream()
                        .filter(WorkerHost::leaving)
                        .map(host -> host.peer().name())
                        .collect(Collectors.toSet()));
    }

    /** Returns the nodes that stay, and are no {@linkplain #backgroundNodes background nodes}. */
    public List<Peer> sparedNodes() {
        Set<WorkerHost> background = Set.copyOf(fleet.background());
        return fleet.all().stream()
                .filter(host -> !background.contains(host) && !host.leaving())
                .map(WorkerHost::peer)
                .toList();
    }

    public List<ClusterStatus.NodeStatus> nodes() {
        return fleet.all().stream().map(WorkerHost::status).toList();
    }

    public ClusterStatus.Backlog backlog() {
        return new ClusterStatus.Backlog(
                drivers.undriven(),
                drivers.driven(),
                lead.jobs().endedJobs(),
                waitingTasks(),
                runs.tasks().size() - waitingTasks(),
                forecast.coresWanted(now()),
                forecast.secondsLeft(now()),
                stalledJobs());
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

    private void clearNodesForTrials(List<WorkerHost> usable) {
        fleet.heapTrials.reserve(drivers.all(), usable.size(), now()).forEach((host, job) -> {
            drivers.relieve(host, other -> other.equals(job) || drivers.isOverdue(other));
            host.attemptsBesides(job).forEach(attempts::yieldCores);
        });
    }

    private void noteStarted() {
        attempts.all().forEach(attempt -> takeover.noteStarted(attempt.run.task.name()));
    }

    /** Whether nothing suggests that an earlier leader has started an attempt at a run. */
    private boolean mayHurry(Run run) {
        return run.task.waiters.stream().allMatch(this::mayHurry) && !takeover.holds(run.task.name());
    }

    /** Whether a job need not wait for the takeover: it is new, or it is short and all nodes but the lost leader have said what they hold. */
    private boolean mayHurry(ScheduledJob job) {
        return job.ofThisLead
                || (fleet.lacksAtMostOneNode() && job.owner.expressJob().equals(Optional.of(job)));
    }

    private NodeLoss lossOf(WorkerHost host) {
        return new NodeLoss(
                host.peer().name(),
                fleet.originOf(host),
                host.causeOfLoss(),
                host.catalogMember,
                host.jobs(),
                host.joinedMillis,
                now());
    }

    private Stream<CrashAttribution> suspicions() {
        return Stream.concat(
                drivers.all().stream().map(job -> job.suspicion),
                runs.all().stream().map(run -> run.suspicion));
    }

    private int waitingTasks() {
        return runs.tasks().size()
                - (int) attempts.all().stream()
                        .map(attempt -> attempt.run.task)
                        .distinct()
                        .count();
    }

    private ScheduledJob add(LedgerEntry entry) {
        forecast.noteAdmission(now());
        ScheduledJob job = drivers.add(entry);
        var _ = entry.ended().thenRun(() -> remove(job));
        return job;
    }

    private void remove(ScheduledJob job) {
        List.copyOf(job.awaited).forEach(task -> withdraw(job, task));
        drivers.remove(job);
        replies.forget(job);
        forecast.noteEnding(now());
        lead.notes().forget(job.id());
        if (!takingOver) {
            runs.forgetUnclaimedCheckpoints();
        }
    }

    private void handle(WorkerHost host, Report report) {
        switch (report) {
            case Report.Hello _ -> {}
            case Report.StartedAnew _ -> host.startedAnew = true;
            case Report.Draining _ -> fleet.drain(host);
            case Report.Driving(DriverId id) when takingOver -> drivers.adopt(host, id);
            case Report.Driving(DriverId id) -> host.send(new LeaderOrder.DropJob(id));
            case Report.OfJob ofJob ->
                drivers.find(ofJob.driver().job())
                        .filter(job -> host.equals(job.driver) && job.driverId().equals(ofJob.driver()))
                        .ifPresent(job -> handleJob(job, ofJob));
            case Report.AttemptEnded ended
            when attempts.current(ended.run(), ended.attempt()).isPresent() -> handleAttempt(host, ended);
            case Report.OfAttempt ofAttempt when takingOver -> takeover.hold(host, ofAttempt);
            case Report.OfAttempt ofAttempt -> handleAttempt(host, ofAttempt);
            case Report.Holding(List<String> held) -> {
                List<String> unneeded = held.stream()
                        .filter(run -> !takingOver && !runs.needsFiles(run) && !orphans.has(run))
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
            case Report.RecallCost recall -> job.recall(recall.cost());
            case Report.VerdictsKnown known -> {
                job.verdicts = known.verdicts();
                job.account.noteAdvance();
            }
            case Report.DriverFailed failed -> drivers.fail(job, failed.cause(), failed.soFar());
            case Report.JobEnded ended -> lead.jobs().end(job.entry, ended.ending());
        }
    }

    private void handleAttempt(WorkerHost host, Report.OfAttempt report) {
        switch (report) {
            case Report.Running(AttemptSpec spec) -> {
                if (!takingOver || takeover.hasStarted(spec.task().run()) || !takeOver(host, spec)) {
                    // If it has only lost a member, the next attempt can use its tables.
                    host.send(new LeaderOrder.InterruptAttempt(spec.runName(), spec.number()));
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
        boolean begun = (takingOver && !job.ofThisLead) || runs.needsFiles(task.run()) || orphans.has(task.run());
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

    private void withdraw(ScheduledJob job, AwaitedTask task) {
        if (runs.withdraw(job, task)) {
            attempts.stopAll(task, "withdrawn");
            runs.remove(task);
        }
    }

    private long now() {
        return lead.environment().nowMillis();
    }
}
