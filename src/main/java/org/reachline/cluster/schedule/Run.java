package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.RunRole;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.policy.Demand;
import org.reachline.cluster.policy.Entitlement;
import org.reachline.cluster.policy.RunHistory;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Sightings;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;

/** The work of one method on a task, over all its attempts. */
final class Run {
    /** A node with this part of another's memory is as large, since like machines differ by some pages. */
    private static final double LIKE_SIZE = 0.99;

    /** A node that is given up this soon after an attempt broke on it is taken to be the cause. */
    private static final long EXPLAINING_MILLIS = 15_000;

    /** The disk adds about so many times what a search takes in memory. */
    private static final int DISK_TIME_PER_MEMORY_TIME = 2;

    final AwaitedTask task;
    final int lane;
    final RetryPolicy retries = new RetryPolicy();
    final CrashAttribution suspicion = new CrashAttribution();
    final GroupMemory memory = new GroupMemory();
    final RunMeter meter = new RunMeter();
    final RunHistory history;

    Entitlement entitlement = Entitlement.DUE;

    /** Whether it has become due while its task had a core. It then starts at once, if need be on a core that it shares. */
    boolean inheritsTurn;

    /** Before this time it gets no idle cores, since it has had to give some back. */
    long restsUntilMillis = Long.MIN_VALUE;

    /** Its last word, after which it has no more attempts. */
    @Nullable
    TaskEnding ending;

    @Nullable
    Attempt attempt;

    /** The number of its latest attempt. */
    long lastAttempt;

    /** The nodes of its latest attempt. They have its checkpoints, and its code compiled. */
    List<WorkerHost> formerHosts = List.of();

    /** Whether those nodes were told to keep the tables of that attempt, and no further one has begun. */
    private boolean keepsTables;

    /** The threads that they had, if a fault has ended that attempt. Otherwise it may have been ended so as to leave some. */
    final Map<Peer, Integer> threadsAtFault = new HashMap<>();

    /** Those of them that had more work than cores at the time. */
    private List<WorkerHost> sharedHosts = List.of();

    private final FurthestFault furthestFault = new FurthestFault();

    /** Its latest attempt that broke for no known cause, unless the loss of a node has since explained that. */
    @Nullable
    Broken broken;

    /** The names of the nodes whose disks were too small for it, where others had far more room. */
    final Set<String> cramped = new HashSet<>();

    /** Whether it has lacked memory although it could go to disk. Only larger nodes can help it then, steady or not. */
    boolean diskFailedIt;

    /** Whether it was sent to disk so as not to wait for missing nodes. */
    boolean didWithoutMissingNodes;

    /** Whether guests of the {@link ExpressLane} have taken its memory on nodes that were closed to all else. */
    boolean crowdedByGuests;

    /** The node on which its last attempt may be parked. */
    @Nullable
    WorkerHost parkedOn;

    /** Whether it has outstayed a trial in the {@link ExpressLane}. */
    boolean failedTrial;

    /** Whether it has given up work to get off a slow node. */
    boolean leftASlowNode;

    /** How far it had come when it last gave up a node that barely ran. It does so again only beyond that, so that it ends. */
    long statesLeftBehind;

    @Nullable
    Sightings sightings;

    record Broken(List<WorkerHost> hosts, long ageMillis, long atMillis) {}

    Run(AwaitedTask task, int lane, long nowMillis) {
        this.task = task;
        this.lane = lane;
        history = new RunHistory(estimate(), nowMillis);
    }

    /** Takes up a run that has checkpoints from the time of an earlier leader. Its group has worked for at least one. */
    void inherit(CheckpointLedger.Mark mark, long nowMillis) {
        // A long interval says nothing, since another job or a fault may have caused the checkpoint.
        long cpuMillis = mark.cores()
                * Math.min(task.spec.options().checkpointMillis(), CheckOptions.DEFAULT.checkpointMillis());
        history.observe(
                new Progress(mark.states(), 0, Progress.Phase.PREPARING, cpuMillis, mark.cores(), 0), nowMillis);
        retries.inherit(mark.states());
    }

    /** Whether its latest attempt has just broken on a node, whose loss would explain that. */
    boolean brokeOn(WorkerHost host, long nowMillis) {
        return broken != null && broken.hosts().contains(host) && nowMillis - broken.atMillis() < EXPLAINING_MILLIS;
    }

    /** Its attempt is ending, and the members keep their tables. */
    void keepTables(Attempt ending) {
        keepsTables = true;

        sharedHosts = ending.hosts().stream()
                .filter(host -> host.heldCores > host.cores())
                .toList();
        furthestFault.note(ending.progress.states());
    }

    /**
     * A search that goes on with its tables needs no checkpoint to get further. Once it is beyond all earlier attempts, their ends are no longer held against it,
     * unless a node broke down.
     */
    void noteProgress(Progress progress, int cores) {
        if (!suspicion.endedANode() && furthestFault.isOvertakenBy(progress, cores)) {
            suspicion.progressed();
            retries.forgetBreaks();
        }
    }

    /** Whether a node's memory may hold tables that its next attempt would go on with. A node that was only cut off has them in its next session too. */
    boolean hasTablesOn(WorkerHost host) {
        return keepsTables
                && formerHosts.stream().anyMatch(former -> former.peer().equals(host.peer()));
    }

    /** Whether it is an earlier leader's search, and may have left the memory that a node holds for no attempt. */
    boolean mayHaveLeftTablesOn(WorkerHost host) {
        return retries.any()
                && formerHosts.isEmpty()
                && attempt == null
                && host.attempts.isEmpty()
                && host.vitals.usedMemoryBytes() > 0;
    }

    /** Returns the nodes with its tables whose cores it was sharing. To share them again costs less than to lose those. */
    List<WorkerHost> sharedHostsWithTables() {
        return keepsTables ? sharedHosts : List.of();
    }

    /** Its next attempt is about to begin on some seats, so the tables on other nodes are of no use. Returns whether any were kept. */
    boolean freeTablesOutside(List<AttemptSeat> seats, Fleet fleet) {
        boolean kept = keepsTables;
        if (keepsTables) {
            Set<Peer> group = seats.stream().map(seat -> seat.host().peer()).collect(Collectors.toSet());
            formerHosts.stream()
                    .map(WorkerHost::peer)
                    .filter(node -> !group.contains(node))
                    .forEach(node -> fleet.sendOnceThere(node, new LeaderOrder.DropAttempt(task.name(), lastAttempt)));
        }
        keepsTables = false;
        threadsAtFault.clear();
        return kept;
    }

    /** Frees what is parked of it, unless this attempt goes on with that. */
    void unpark(Attempt next, Fleet fleet) {
        if (parkedOn != null && !parkedOn.peer().equals(next.coordinator().peer())) {
            fleet.sendOnceThere(parkedOn.peer(), new LeaderOrder.DropAttempt(next.runName(), next.number));
        }
        parkedOn = null;
    }

    boolean composes() {
        return lane != RunRole.SEARCH.lane();
    }

    /** Whether the cores of other nodes are of no use to it. After a lack of memory it holds some all the same, and so gets a node to itself. */
    boolean staysOnOneNode() {
        return task.spec.decides() && !hasLackedMemory();
    }

    /** Returns that of an attempt which starts now. */
    RunRole role() {
        return new RunRole(
                lane, composes() && task.race != null && task.race.seeksOrder(), composes() && retries.any());
    }

    Estimate estimate() {
        return task.estimate(composes());
    }

    boolean isDue() {
        return ending == null && entitlement == Entitlement.DUE;
    }

    /** Whether it may have, or keep, cores that the runs which are due leave idle. */
    boolean takesIdleCores(long nowMillis) {
        return ending == null
                && !isDue()
                && entitlement != Entitlement.NONE
                && (attempt != null || nowMillis >= restsUntilMillis);
    }

    /** Whether a node has the memory for it while it is not due. All compositions of a node share about half of that. */
    boolean maySpeculateOn(WorkerHost host) {
        return host.vitals.usedMemoryBytes() <= host.memoryBytes() / (composes() ? 4 : 2);
    }

    boolean holdsCores() {
        return attempt != null && !attempt.guest && !attempt.suspended();
    }

    /** Leaves out the nodes whose disks were too small for it, unless no other is left. If it needs many nodes, it also keeps to the main build. */
    List<WorkerHost> roomyAmong(List<WorkerHost> offered) {
        List<WorkerHost> hosts = spread() > 0 || hasLackedMemory()
                ? offered.stream().filter(host -> host.ofMainBuild).toList()
                : offered;
        if (task.spec.decides()) {
            hosts = ofADriversBuild(offered).orElse(hosts);
        }
        List<WorkerHost> roomy = cramped.isEmpty()
                ? hosts
                : hosts.stream()
                        .filter(host -> !cramped.contains(host.peer().name()))
                        .toList();
        return roomy.isEmpty() ? hosts : roomy;
    }

    /** A whole model is sent in a form that only the build which wrote it is sure to read. */
    private Optional<List<WorkerHost>> ofADriversBuild(List<WorkerHost> offered) {
        Set<String> builds = task.waiters.stream()
                .flatMap(job -> Stream.ofNullable(job.driver))
                .map(WorkerHost::build)
                .collect(Collectors.toSet());
        return Optional.of(offered.stream()
                        .filter(host -> builds.contains(host.build()))
                        .toList())
                .filter(hosts -> !hosts.isEmpty());
    }

    /** Returns the nodes that it may start on or grow onto. With none, it waits. */
    List<WorkerHost> allowedAmong(List<WorkerHost> usable, Fleet fleet, long nowMillis) {
        return fleet.heapTrials.openTo(
                task.waiters,
                attempt == null
                        ? suspicion.mayStartOn(roomyAmong(usable), retries.coresForMemory(), spread(), fleet, nowMillis)
                        : suspicion.mayRunOn(roomyAmong(usable), retries.coresForMemory(), spread(), fleet, nowMillis));
    }

    /** See {@link Demand#staleness}. */
    int staleness() {
        return Staleness.of(this);
    }

    Demand demand(int mostCores, long nowMillis) {
        String owner = task.payer().owner.name;
        int leastCores = history.progress().phase() == Progress.Phase.TRACING ? 1 : retries.coresForMemory();
        return history.demand(
                owner,
                task.waiters,
                task.confirmed,
                staleness(),
                leastCores,
                entitlement == Entitlement.ONE_IDLE_CORE ? 1 : Math.min(mostCores, retries.mostCores(nowMillis)),
                nowMillis);
    }

    Demand demandForExactly(int cores, long nowMillis) {
        return history.demand(
                task.payer().entry.job().owner(), task.waiters, task.confirmed, staleness(), cores, cores, nowMillis);
    }

    /** See {@link AwaitedTask#spread}. */
    int spread() {
        return composes() ? 0 : task.spread();
    }

    /** Returns as many of its {@link #spread} as are present and can hold its checkpoints. */
    int fullSpread(Fleet fleet) {
        return Math.min(spread(), roomyAmong(fleet.withDisk()).size());
    }

    /** Tells the nodes that its spread does without, however large they are. */
    Predicate<WorkerHost> passedOver(Fleet fleet, long nowMillis) {
        return doesWithoutShunned(fleet, nowMillis) ? host -> suspicion.shuns(host, fleet, nowMillis) : _ -> false;
    }

    private boolean doesWithoutShunned(Fleet fleet, long nowMillis) {
        return !diskFailedIt
                && suspicion.narrowed(nowMillis)
                && roomyAmong(fleet.withDisk()).stream()
                                .filter(host -> !suspicion.shuns(host, fleet, nowMillis))
                                .count()
                        >= spread();
    }

    /**
     * Returns the memory of each node in the best {@link #fullSpread} that is present. All get equal parts, so the smallest
     * counts. It is 0 for a run that is not spread, or whose links keep breaking.
     */
    private long bestNodeBytes(Fleet fleet, long nowMillis) {
        return roomyAmong(fleet.withDisk()).stream()
                .filter(passedOver(fleet, nowMillis).negate())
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

    /**
     * Whether nodes are missing that are worth waiting for, should it lack memory. Unless the user asked for them, it tries the disk
     * first if the wait could take longer than the disk would add.
     */
    boolean awaitsNodes(Fleet fleet, long nowMillis) {
        if (!fleet.awaitsNodes(nowMillis)) {
            return false;
        }
        long searchMillis = history.progress().cpuMillis() / Math.max(1, WorkerHost.coresOf(formerHosts));
        return !mayTakeMoreNodes()
                || diskFailedIt
                || !fleet.awaitsNodes(nowMillis + DISK_TIME_PER_MEMORY_TIME * searchMillis);
    }

    /** Whether a missing node would give its spread more memory than those that are present. */
    boolean awaitsLargerNode(Fleet fleet, long nowMillis) {
        return spread() > 0
                && !retries.keepsBreaking()
                && fleet.awaitsNodeLargerThan(
                        (long) ((double) bestNodeBytes(fleet, nowMillis) / LIKE_SIZE),
                        origin -> suspicion.shuns(origin, nowMillis) && doesWithoutShunned(fleet, nowMillis),
                        nowMillis);
    }

    boolean hasLackedMemory() {
        return retries.coresForMemory() > 0;
    }

    /** Whether more nodes would give it more memory. */
    boolean mayTakeMoreNodes() {
        return spread() == 0 && !composes();
    }
}
