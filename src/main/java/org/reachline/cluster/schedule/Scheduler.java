package org.reachline.cluster.schedule;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.JobActivity;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.jobs.NodeLedger;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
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
    private final Takeover takeover;
    private final BacklogForecast forecast;
    private final JobAccounting accounting;
    private final Reports reports;

    private long dispatchAtMillis;

    /** Admits the ledger's unfinished jobs, and expects the nodes of the last leader back. */
    public Scheduler(Lead lead, NodeLedger.Nodes formerNodes) {
        this.lead = lead;
        fleet = new Fleet(lead.self(), lead.environment().isLocal());
        fleet.setCatalog(lead.catalogMembers().get());
        drivers = new Drivers(lead, fleet, replies);
        runs = new Runs(lead, replies);
        attempts = new Attempts(lead, fleet, runs, log);
        sharing = new CoreSharing(fleet, runs, attempts);
        turns = new MethodTurns(fleet, runs, attempts);
        express = new ExpressLane(fleet, attempts);
        evacuation = new Evacuation(fleet, runs, attempts, drivers);
        takeover = new Takeover(now());
        reports = new Reports(lead, fleet, drivers, replies, runs, attempts, takeover);
        forecast = new BacklogForecast(fleet, drivers, runs);
        accounting = new JobAccounting(fleet, drivers, runs, attempts, now());
        lead.jobs()
                .newest()
                .filter(entry -> !entry.ended().isDone())
                .toList()
                .reversed()
                .forEach(this::add);
        lead.notes().jobs().stream().filter(id -> drivers.find(id).isEmpty()).forEach(lead.notes()::forget);
        takeover.underWay = drivers.undriven() > 0;
        if (formerNodes.up().isEmpty() && takeover.underWay) {
            // Nothing tells how many nodes these jobs had.
            fleet.expect(Integer.MAX_VALUE, now());
        } else {
            fleet.expectBack(formerNodes, lead.environment().wallMillis(), now());
        }
        if (!takeover.underWay) {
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
        drivers.adopt(fleet.find(node).orElseThrow(), new Report.Driving(driver, 0));
        return driver;
    }

    /** {@code undeliveredBytes} gives the cargo of the orders that the worker has not yet acknowledged. */
    public void join(Report.Hello hello, Consumer<LeaderOrder> orders, LongSupplier undeliveredBytes) {
        fleet.add(new WorkerHost(hello, orders, undeliveredBytes, now()));
        takeover.joined(now(), fleet.expectsSeveralNodes() && fleet.lacksAtMostOneMember());
    }

    public void leave(String node) {
        WorkerHost host = fleet.remove(node, now());
        reports.lose(host);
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

    /** Gives a node no more work. The node itself tells later leaders so. */
    public void drain(String node) {
        fleet.find(node).ifPresent(fleet::drain);
    }

    /** Tells whether a node has said that its process was told to end. */
    public boolean isStopping(String node) {
        return fleet.find(node)
                .flatMap(host -> host.farewell)
                .filter(words -> !words.failed())
                .isPresent();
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
        if (news) {
            fleet.reviewBuilds();
        }
        return news;
    }

    /** Holds the last leader's breakdown against the work that its node had. Call it before any worker joins. */
    public void hear(Packet.LeaderBrokeDown lastWords) {
        Peer node = lastWords.node();
        NodeLoss loss =
                new NodeLoss(node.name(), fleet.originOf(node), NodeLoss.Cause.FAILED, true, false, 1, now(), now());
        fleet.setCatalog(lead.catalogMembers().get());
        for (String name : lastWords.work()) {
            drivers.find(name)
                    .ifPresentOrElse(
                            job -> job.suspicion.blame(loss, 0, true), () -> runs.blameOnceAwaited(name, loss));
        }
    }

    /** Takes a frame's worth of news from a worker in session. */
    public void hear(String node, Vitals vitals, List<Report> news) {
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
        news.forEach(report -> reports.handle(host, report));
    }

    /**
     * Starts all that can start, and moves cores between the tasks. In a takeover, only new and short jobs start, in the express lane.
     * Returns false, and does nothing, if the last time is too recent.
     */
    public boolean dispatch() {
        if (now() < dispatchAtMillis) {
            return false;
        }
        List<WorkerHost> usable = fleet.usable(now());
        dispatchAtMillis = now() + (runs.tasks().size() + RUNS_PER_NODE * usable.size()) / RUNS_PER_MILLI_OF_REST;
        clearNodesForTrials(usable);
        drivers.dispatch(() -> fleet.offCatalog(usable), job -> !takeover.underWay || reports.mayHurry(job));
        turns.review(sharing.idleCores(), now());
        if (!takeover.underWay) {
            sharing.share(usable, now());
        }
        express.admit(drivers.owners(), run -> !takeover.underWay || reports.mayHurry(run), usable, now());
        clearNodesForTrials(usable);
        if (takeover.underWay) {
            reports.noteStarted();
        }
        return true;
    }

    /** Takes in the progress of the attempts, and the passing of time. */
    public void review() {
        reports.reviewTakeover();
        fleet.setCatalog(lead.catalogMembers().get());
        fleet.reviewDisks(now());
        for (WorkerHost host : fleet.toRelieve()) {
            drivers.relieve(host, _ -> false);
            attempts.relieve(host);
        }
        evacuation.review(now());
        drivers.review();
        drivers.all().forEach(ScheduledJob::confirmDecidersOfLongCount);
        if (!takeover.underWay) {
            drivers.endOverdue();
        }
        reports.reviewLeftovers();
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

    /** Returns how stale the work is that a job waits for, or 0 unless it comes after its owner's untried jobs. */
    public int staleness(String job) {
        return drivers.find(job).map(ScheduledJob::staleness).orElse(0);
    }

    /** Returns what is left of a job's progress while it waits for a driver, which is the verdicts that it has shown. */
    public Progress progressInQueue(String job) {
        return Progress.NONE.withVerdicts(
                drivers.find(job).map(one -> one.progress().verdicts()).orElse(null));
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
                        .filter(host -> host.hasDisk() && (host.slow || host.drained) && host.farewell.isEmpty())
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

    private void clearNodesForTrials(List<WorkerHost> usable) {
        fleet.heapTrials.reserve(drivers.all(), usable.size(), now()).forEach((host, job) -> {
            drivers.relieve(host, other -> other.equals(job) || drivers.isOverdue(other));
            host.attemptsBesides(job).forEach(attempts::yieldCores);
        });
    }

    private NodeLoss lossOf(WorkerHost host) {
        return new NodeLoss(
                host.peer().name(),
                fleet.originOf(host),
                host.causeOfLoss(),
                host.catalogMember,
                host.isChild(),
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
        List.copyOf(job.awaited).forEach(task -> reports.withdraw(job, task));
        drivers.remove(job);
        replies.forget(job);
        forecast.noteEnding(job, now());
        lead.notes().forget(job.id());
        if (!takeover.underWay) {
            runs.forgetUnclaimedCheckpoints();
        }
    }

    private long now() {
        return lead.environment().nowMillis();
    }
}
