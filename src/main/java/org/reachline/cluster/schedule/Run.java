package org.reachline.cluster.schedule;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.policy.Demand;
import org.reachline.cluster.policy.RunHistory;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Sightings;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;

/** A task that jobs wait for, over all its attempts. */
final class Run {
    /** A node with this part of another's memory is as large, since like machines differ by some pages. */
    private static final double LIKE_SIZE = 0.99;

    /** A node that is given up this soon after an attempt broke on it is taken to be the cause. */
    private static final long EXPLAINING_MILLIS = 15_000;

    final TaskSpec spec;
    final SequencedSet<ScheduledJob> waiters = new LinkedHashSet<>();
    final RetryPolicy retries = new RetryPolicy();
    final CrashAttribution suspicion = new CrashAttribution();
    final GroupMemory memory = new GroupMemory();
    final RunHistory history;

    /** Whether some job cannot end without it. */
    boolean confirmed;

    @Nullable
    Attempt attempt;

    /** The nodes of its latest attempt. They have its checkpoints, and its code compiled. */
    List<WorkerHost> formerHosts = List.of();

    /** Its latest attempt that broke for no known cause, unless the loss of a node has since explained that. */
    @Nullable
    Broken broken;

    /** The names of the nodes whose disks were too small for it, where others had far more room. */
    final Set<String> cramped = new HashSet<>();

    /** How often it has given its nodes to another spread run. */
    int turns;

    /** Whether it has lacked memory although it could go to disk. Only larger nodes can help it then, steady or not. */
    boolean diskFailedIt;

    /** Whether it has outstayed a trial in the {@link ExpressLane}. */
    boolean failedTrial;

    /** Whether it has given up work to get off a slow node. */
    boolean leftASlowNode;

    /** How far it had come when it last gave up a node that barely ran. It does so again only beyond that, so that it ends. */
    long statesLeftBehind;

    private @Nullable Sightings sightings;

    record Broken(List<WorkerHost> hosts, long ageMillis, long atMillis) {}

    Run(TaskSpec spec, long nowMillis) {
        this.spec = spec;
        history = new RunHistory(spec.estimate(), nowMillis);
    }

    static Progress total(Collection<Run> runs) {
        return runs.stream().map(run -> run.history.progress()).reduce(Progress.NONE, Progress::plus);
    }

    /** Takes up a run that has checkpoints from the time of an earlier leader. Its group has worked for at least one. */
    void inherit(CheckpointLedger.Mark mark, long nowMillis) {
        long cpuMillis = mark.cores() * spec.options().checkpointMillis();
        history.observe(
                new Progress(mark.states(), 0, Progress.Phase.PREPARING, cpuMillis, mark.cores(), 0), nowMillis);
        retries.inherit(mark.states());
    }

    /** Passes on what an attempt has met. */
    void sighted(Sightings latest) {
        sightings = sightings == null ? latest : sightings.orMore(latest);
        waiters.forEach(this::tellSightings);
    }

    void tellSightings(ScheduledJob waiter) {
        if (sightings != null && waiter.driver != null) {
            waiter.driver.send(new LeaderOrder.Sighted(waiter.id(), name(), sightings));
        }
    }

    /** Whether its latest attempt has just broken on a node, whose loss would explain that. */
    boolean brokeOn(WorkerHost host, long nowMillis) {
        return broken != null && broken.hosts().contains(host) && nowMillis - broken.atMillis() < EXPLAINING_MILLIS;
    }

    String name() {
        return spec.run();
    }

    /** Returns the job that its work is charged to. */
    ScheduledJob payer() {
        return waiters.getFirst();
    }

    /** Leaves out the nodes whose disks were too small for it, unless no other is left. */
    List<WorkerHost> roomyAmong(List<WorkerHost> hosts) {
        List<WorkerHost> roomy = cramped.isEmpty()
                ? hosts
                : hosts.stream()
                        .filter(host -> !cramped.contains(host.peer().name()))
                        .toList();
        return roomy.isEmpty() ? hosts : roomy;
    }

    /** Returns the nodes that it may start on or grow onto. With none, it waits. */
    List<WorkerHost> allowedAmong(List<WorkerHost> usable, Fleet fleet, long nowMillis) {
        return attempt == null
                ? suspicion.mayStartOn(roomyAmong(usable), retries.coresForMemory(), spread(), fleet, nowMillis)
                : suspicion.mayRunOn(roomyAmong(usable), retries.coresForMemory(), spread(), fleet, nowMillis);
    }

    Demand demand(int mostCores, long nowMillis) {
        String owner = payer().owner.name;
        int leastCores = history.progress().phase() == Progress.Phase.TRACING ? 1 : retries.coresForMemory();
        return history.demand(
                owner, confirmed, leastCores, Math.min(mostCores, retries.mostCores(nowMillis)), nowMillis);
    }

    Demand demandForExactly(int cores, long nowMillis) {
        return history.demand(payer().entry.job().owner(), confirmed, cores, cores, nowMillis);
    }

    /** Returns the exact number of nodes that the user asked for, or 0. */
    int spread() {
        return composeOnly() ? 0 : spec.options().spread();
    }

    /** Returns as many of its {@link #spread} as are present and can hold its checkpoints. */
    int fullSpread(Fleet fleet) {
        return Math.min(spread(), roomyAmong(fleet.withDisk()).size());
    }

    /** Tells the origins that its spread does without, however large their nodes are: the shunned, if the others are enough. */
    Predicate<String> passedOver(Fleet fleet, long nowMillis) {
        Predicate<String> shunned = origin -> suspicion.shuns(origin, nowMillis);
        boolean doesWithout = !diskFailedIt
                && suspicion.narrowed(nowMillis)
                && roomyAmong(fleet.withDisk()).stream()
                                .map(fleet::originOf)
                                .filter(shunned.negate())
                                .count()
                        >= spread();
        return doesWithout ? shunned : _ -> false;
    }

    /**
     * Returns the memory of each node in the best {@link #fullSpread} that is present. All get equal parts, so the smallest
     * counts. It is 0 for a run that is not spread, or whose links keep breaking.
     */
    private long bestNodeBytes(Fleet fleet, long nowMillis) {
        Predicate<String> passedOver = passedOver(fleet, nowMillis);
        return roomyAmong(fleet.withDisk()).stream()
                .filter(host -> !passedOver.test(fleet.originOf(host)))
                .map(WorkerHost::memoryBytes)
                .sorted(Comparator.reverseOrder())
                .limit(retries.keepsBreaking() ? 0 : spread())
                .reduce(Math::min)
                .orElse(0L);
    }

    /** Returns the memory below which a node is smaller than those of its best spread. */
    long leastNodeBytes(Fleet fleet, long nowMillis) {
        return (long) (LIKE_SIZE * (double) bestNodeBytes(fleet, nowMillis));
    }

    /** Whether a missing node would give its spread more memory than those that are present. */
    boolean awaitsLargerNode(Fleet fleet, long nowMillis) {
        return spread() > 0
                && !retries.keepsBreaking()
                && fleet.awaitsNodeLargerThan(
                        (long) ((double) bestNodeBytes(fleet, nowMillis) / LIKE_SIZE),
                        passedOver(fleet, nowMillis),
                        nowMillis);
    }

    boolean hasLackedMemory() {
        return retries.coresForMemory() > 0;
    }

    /** Whether more nodes would give it more memory. */
    boolean mayTakeMoreNodes() {
        return spread() == 0 && !composeOnly();
    }

    private boolean composeOnly() {
        return spec.options().method() == CheckOptions.Method.COMPOSE;
    }
}
