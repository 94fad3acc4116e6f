package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.jobs.NodeLedger;
import org.reachline.cluster.protocol.Heartbeats;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.platform.transport.Peer;

/**
 * The workers in session, and which of them may be given work. Every request passes through the catalog's members, so
 * they are the last to get any, and the larger the cluster the less they get.
 */
final class Fleet {
    /** From this many nodes on, a member that was started as a worker takes no tasks, since they could end its part of the catalog. */
    private static final int SPARED_PROMOTED_NODES = 8;

    /** From this many nodes on, members drive no jobs and hold no part of the store. */
    private static final int SPARED_MEMBERS_NODES = 12;

    /** From this many nodes on, the leader takes no tasks either. */
    private static final int DEDICATED_LEADER_NODES = 24;

    /** From this many nodes on, no member does. */
    private static final int DEDICATED_MEMBERS_NODES = 200;

    private static final int SPARES = 3;
    private static final int REMEMBERED_LOSSES = 1_000;

    /** Each batch of events asks who is usable, and to find that out takes a look at every worker. */
    private static final long USABLE_FOR_MILLIS = 100;

    /** A node that was lost, or that an earlier leader may have had, is expected back for this long. */
    private static final long RETURN_MILLIS = 300_000;

    /** See {@link org.reachline.cluster.protocol.ClusterEnvironment#isLocal}. */
    final boolean local;

    final HeapTrials heapTrials = new HeapTrials();

    private final Peer leader;
    private final SortedMap<String, WorkerHost> hosts = new TreeMap<>();

    /** The nodes that are expected back, by name. */
    private final Map<String, Missing> missing = new HashMap<>();

    /** By name: when the nodes that have not come back were lost, the latest last. */
    private final LinkedHashMap<String, Long> lostAtMillis = new LinkedHashMap<>();

    /** The same as the missing ones, for the nodes that are left out since their disks do not answer. */
    private final Map<WorkerHost, Missing> silentDisks = new HashMap<>();

    private Set<String> catalog = Set.of();
    private List<WorkerHost> usable = List.of();
    private long usableUntilMillis = Long.MIN_VALUE;

    private boolean slowNodesSetAside;
    private int drainedNodes;
    private int expectedNodes;
    private long expectedUntilMillis = Long.MIN_VALUE;

    /** {@code orders} are for the node's return. */
    private record Missing(Peer peer, long memoryBytes, long untilMillis, List<LeaderOrder> orders) {
        Missing(Peer peer, long memoryBytes, long untilMillis) {
            this(peer, memoryBytes, untilMillis, new ArrayList<>());
        }
    }

    Fleet(Peer leader, boolean local) {
        this.leader = leader;
        this.local = local;
    }

    void setCatalog(List<Peer> members) {
        catalog = members.stream().map(Peer::name).collect(Collectors.toSet());
        hosts.values().forEach(host -> host.catalogMember = isMember(host));
    }

    /** Notes that the cluster may have had this many nodes just now. */
    void expect(int nodes, long nowMillis) {
        expectedNodes = Math.max(nodes, nowMillis < expectedUntilMillis ? expectedNodes : 0);
        expectedUntilMillis = nowMillis + RETURN_MILLIS;
    }

    /** Expects the nodes that an earlier leader had, or had only just lost. */
    void expectBack(NodeLedger.Nodes former, long wallMillis, long nowMillis) {
        List<Peer> justLost = former.lost().stream()
                .filter(node -> wallMillis - node.lostMillis() < RETURN_MILLIS)
                .map(ClusterStatus.LostNode::peer)
                .toList();
        expect(former.up().size() + justLost.size(), nowMillis);
        former.lost()
                .forEach(node -> noteLost(node.peer().name(), nowMillis - Math.max(0, wallMillis - node.lostMillis())));
        former.up().forEach(node -> noteLost(node.name(), nowMillis));
        // Their size is not known, so any may be the largest.
        Stream.concat(former.up().stream(), justLost.stream())
                .filter(node -> !hosts.containsKey(node.name()))
                .forEach(
                        node -> missing.put(node.name(), new Missing(node, Long.MAX_VALUE, nowMillis + RETURN_MILLIS)));
    }

    /** Tells whether nodes are missing that may still come back, or whose disks may still answer again. */
    boolean awaitsNodes(long nowMillis) {
        return (hosts.size() < expectedNodes && nowMillis < expectedUntilMillis)
                || silentDisks.values().stream().anyMatch(node -> nowMillis < node.untilMillis());
    }

    /** Tells whether a node with more than this memory is missing, and may still come back. Some origins do not count. */
    boolean awaitsNodeLargerThan(long memoryBytes, Predicate<String> ignored, long nowMillis) {
        return Stream.concat(missing.values().stream(), silentDisks.values().stream())
                .filter(node -> !ignored.test(originOf(node.peer())))
                .anyMatch(node -> nowMillis < node.untilMillis() && node.memoryBytes() > memoryBytes);
    }

    /** Returns the nodes that have lately been lost, also under an earlier leader. */
    List<Peer> missingNodes() {
        return missing.values().stream().map(Missing::peer).toList();
    }

    /** Returns, by name, for how long the nodes that were lost have stayed away. */
    Map<String, Long> absentMillis(long nowMillis) {
        return Map.copyOf(Maps.transformValues(lostAtMillis, sinceMillis -> nowMillis - sinceMillis));
    }

    private void noteLost(String name, long atMillis) {
        if (!hosts.containsKey(name)) {
            lostAtMillis.putLast(name, atMillis);
        }
        if (lostAtMillis.size() > REMEMBERED_LOSSES) {
            lostAtMillis.pollFirstEntry();
        }
    }

    boolean lacksAtMostOneNode() {
        return hosts.size() >= expectedNodes - 1;
    }

    /** Tells whether all of an earlier leader's nodes are here, but perhaps for one member of the catalog. */
    boolean lacksAtMostOneMember() {
        return lacksAtMostOneNode() && missing.size() <= 1 && catalog.containsAll(missing.keySet());
    }

    boolean expectsSeveralNodes() {
        return expectedNodes > 1;
    }

    boolean allMembersUp() {
        return hosts.keySet().containsAll(catalog);
    }

    /** Tells whether the catalog would keep its majority if it lost one more member. */
    boolean catalogOutlivesALoss() {
        return Sets.intersection(catalog, hosts.keySet()).size() - 1 > catalog.size() / 2;
    }

    boolean leads(WorkerHost host) {
        return host.peer().name().equals(leader.name());
    }

    /** Names what a node shares its faults with: its machine, unless the leader shows that machine to be up. */
    String originOf(WorkerHost host) {
        return originOf(host.peer());
    }

    String originOf(Peer peer) {
        return peer.machine().equals(leader.machine()) ? "node " + peer.name() : "machine " + peer.machine();
    }

    /** Takes in what the workers last said of their disks. */
    void reviewDisks(long nowMillis) {
        Set<WorkerHost> silent = all().stream()
                .filter(host -> !host.hasDisk() && !host.diskIsFull())
                .collect(Collectors.toSet());
        silentDisks.keySet().retainAll(silent);
        if (!silent.isEmpty() && withDisk().size() < size()) {
            silent.forEach(host -> silentDisks.putIfAbsent(
                    host, new Missing(host.peer(), host.memoryBytes(), nowMillis + RETURN_MILLIS)));
        }
    }

    /** Returns those whose disk hangs, if there are others that can take their work. */
    List<WorkerHost> toRelieve() {
        return all().stream().anyMatch(host -> host.hasDisk() && !host.drained && works(host))
                ? all().stream().filter(WorkerHost::diskHangs).toList()
                : List.of();
    }

    /** Leaves out the catalog's members, if the cluster is large enough to do without them, and not only they have room. */
    List<WorkerHost> offCatalog(Collection<WorkerHost> candidates) {
        return withDisk().stream().allMatch(this::isMember)
                ? List.copyOf(candidates)
                : sparingMembers(candidates, size());
    }

    /** Returns the nodes that stay, without the catalog's members if there are enough others. */
    List<WorkerHost> background() {
        List<WorkerHost> staying =
                all().stream().filter(host -> !host.leaving()).toList();
        return sparingMembers(staying, staying.size());
    }

    private List<WorkerHost> sparingMembers(Collection<WorkerHost> candidates, int nodes) {
        return candidates.stream()
                .filter(host -> nodes < SPARED_MEMBERS_NODES || !isMember(host))
                .toList();
    }

    void drain(WorkerHost host) {
        drainedNodes += host.drained ? 0 : 1;
        host.drained = true;
        reviewBuilds();
        usableUntilMillis = Long.MIN_VALUE;
    }

    /** Returns how many nodes are in session and not drained. */
    int size() {
        return hosts.size() - drainedNodes;
    }

    void add(WorkerHost host) {
        usableUntilMillis = Long.MIN_VALUE;
        hosts.put(host.peer().name(), host);
        Optional.ofNullable(missing.remove(host.peer().name()))
                .ifPresent(node -> node.orders().forEach(host::send));
        lostAtMillis.remove(host.peer().name());
        host.catalogMember = isMember(host);
        reviewBuilds();
    }

    WorkerHost remove(String name, long nowMillis) {
        usableUntilMillis = Long.MIN_VALUE;
        WorkerHost host = requireNonNull(hosts.remove(name));
        reviewBuilds();
        noteLost(name, nowMillis);
        if (host.drained) {
            // No task is to wait for its return.
            drainedNodes--;
            expectedNodes--;
            return host;
        }
        expect(hosts.size() + 1, nowMillis);
        missing.values().removeIf(node -> nowMillis >= node.untilMillis());
        missing.put(name, new Missing(host.peer(), host.memoryBytes(), nowMillis + RETURN_MILLIS));
        return host;
    }

    /** Sends an order now, or when a missing node returns. One that was only paused or cut off still holds all that it had. */
    void sendOnceThere(Peer node, LeaderOrder order) {
        find(node.name()).ifPresent(host -> host.send(order));
        Optional.ofNullable(missing.get(node.name()))
                .ifPresent(absent -> absent.orders().add(order));
    }

    /** Finds the main build among the nodes that take work and stay. Call it when one begins to leave. */
    void reviewBuilds() {
        Map<String, Long> memory = new TreeMap<>();
        all().forEach(host ->
                memory.merge(host.build(), works(host) && !host.leaving() ? host.memoryBytes() : 0, Long::sum));
        memory.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .ifPresent(main ->
                        all().forEach(host -> host.ofMainBuild = host.build().equals(main.getKey())));
    }

    Optional<WorkerHost> find(String name) {
        return Optional.ofNullable(hosts.get(name));
    }

    Collection<WorkerHost> all() {
        return hosts.values();
    }

    /** Returns the silence after which a worker gets no new work. */
    long quietMillis() {
        return Heartbeats.of(hosts.size()).quietMillis();
    }

    /** Says whether the slow nodes are to have no work. Call it after each look at the speeds. */
    void setAsideSlowNodes(boolean setAside) {
        slowNodesSetAside = setAside;
        if (!usable.stream().allMatch(this::welcomesWork)) {
            usableUntilMillis = Long.MIN_VALUE;
        }
    }

    boolean welcomesWork(WorkerHost host) {
        return !host.leaving() && !(host.slow && slowNodesSetAside);
    }

    /** Returns those that have been heard just now, and may be given work. */
    List<WorkerHost> responsive(long nowMillis) {
        return all().stream()
                .filter(heardJustBefore(nowMillis).and(this::welcomesWork))
                .toList();
    }

    /** Returns those that should get work, in a steady order. One that has left is never among them. */
    List<WorkerHost> usable(long nowMillis) {
        if (nowMillis >= usableUntilMillis) {
            usableUntilMillis = nowMillis + USABLE_FOR_MILLIS;
            usable = withDisk().stream()
                    .filter(heardJustBefore(nowMillis).and(this::works).and(this::welcomesWork))
                    .sorted(Comparator.comparing(this::isMember))
                    .toList();
        }
        return usable;
    }

    /** Returns those whose disk has room, or all if none that takes tasks has. */
    List<WorkerHost> withDisk() {
        List<WorkerHost> present = all().stream().filter(host -> !host.drained).toList();
        List<WorkerHost> roomy = present.stream().filter(WorkerHost::hasDisk).toList();
        return roomy.stream().anyMatch(this::works) ? roomy : present;
    }

    /** Returns the largest group that can be had once every silent node has spoken or been given up. */
    List<WorkerHost> largestGroup() {
        return withDisk().stream().filter(this::works).toList();
    }

    /** Picks nodes outside a group for copies of its checkpoints, from other machines if there are any. */
    List<Peer> spares(List<AttemptSeat> seats, List<WorkerHost> candidates, int turn) {
        Set<WorkerHost> members = seats.stream().map(AttemptSeat::host).collect(Collectors.toSet());
        String machine = seats.getFirst().host().peer().machine();
        List<Peer> elsewhere = new ArrayList<>();
        List<Peer> nearby = new ArrayList<>();
        for (int step = 0; step < candidates.size() && elsewhere.size() < SPARES; step++) {
            WorkerHost host = candidates.get(Math.floorMod(turn + step, candidates.size()));
            if (!members.contains(host)) {
                (host.peer().machine().equals(machine) ? nearby : elsewhere).add(host.peer());
            }
        }
        return Stream.concat(elsewhere.stream(), nearby.stream()).limit(SPARES).toList();
    }

    private Predicate<WorkerHost> heardJustBefore(long nowMillis) {
        long sinceMillis = nowMillis - quietMillis();
        return host -> host.heardMillis > sinceMillis;
    }

    private boolean works(WorkerHost host) {
        if (isMember(host) && !host.isChild() && size() >= SPARED_PROMOTED_NODES) {
            return false;
        }
        return leads(host) ? size() < DEDICATED_LEADER_NODES : size() < DEDICATED_MEMBERS_NODES || !isMember(host);
    }

    private boolean isMember(WorkerHost host) {
        return catalog.contains(host.peer().name());
    }
}
