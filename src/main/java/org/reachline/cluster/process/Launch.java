package org.reachline.cluster.process;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.reachline.catalog.CatalogAdmin;
import org.reachline.catalog.Recovery;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.node.Readiness;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.PortProbe;

/** Starts the nodes that are down, a few at a time, and waits until they are ready. */
final class Launch {
    private static final Duration POLL = Duration.ofMillis(50);

    /** How long it may take for one more node to be ready. */
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private static final Duration BEFORE_ASKING_WHY = Duration.ofSeconds(2);

    /** A node that has just been killed can hold on to its port and its folder for a moment. */
    private static final int MOST_STARTS = 3;

    private static final Duration TIME_TO_FREE_A_PORT = Duration.ofSeconds(10);

    private record Started(Process process, int times) {}

    private final Processes processes;
    private final ClusterFile cluster;
    private final LocalClusterLayout layout;
    private final Map<Peer, Started> started = new HashMap<>();
    private final Set<Peer> booted = new HashSet<>();

    Launch(Processes processes, ClusterFile cluster, LocalClusterLayout layout) {
        this.processes = processes;
        this.cluster = cluster;
        this.layout = layout;
    }

    /** Waits until all nodes have joined the leader. The file may list some that a restored catalog does not have.
     *
     * @param isRestore whether the operator has put a backup into an empty folder, so that the catalog is recovered from that
     */
    void startAll(boolean isRestore) throws IOException, InterruptedException {
        for (Peer node : layout.peers()) {
            requireItsPort(node);
        }
        requireThisRelease();
        run(layout.peers(), false, isRestore);
    }

    /** Waits until the listed members have caught up, and serve HTTP. */
    void awaitMembers() throws IOException, InterruptedException {
        run(layout.peers().stream().filter(cluster::lists).toList(), true, false);
    }

    /** The catalog's members go first, since no node is ready without them. */
    private void run(List<Peer> nodes, boolean asMembers, boolean isRestore) throws IOException, InterruptedException {
        List<Peer> unready = new ArrayList<>(nodes);
        unready.sort(Comparator.comparing(node -> !cluster.lists(node)));
        int atOnce = cluster.catalog().size() + Runtime.getRuntime().availableProcessors();
        try (NettyTransport transport = NettyTransport.forCaller(cluster.credentials())) {
            CatalogAdmin admin = new CatalogAdmin(transport, cluster.listing());
            Stopwatch sinceProgress = AwakeClock.startWatch();
            while (!unready.isEmpty()) {
                int bootedBefore = booted.size();
                Map<Peer, CompletableFuture<Boolean>> answers = new HashMap<>();
                int booting = 0;
                for (Iterator<Peer> next = unready.iterator(); next.hasNext() && booting < atOnce; ) {
                    Peer node = next.next();
                    keepRunning(node);
                    booting += hasBooted(node) ? 0 : 1;
                    answers.put(node, Readiness.of(node, asMembers, transport));
                }
                if (unready.removeIf(node -> answers.containsKey(node)
                                && answers.get(node).join()
                                && (!asMembers || servesHttp(node)))
                        || booted.size() > bootedBefore) {
                    sinceProgress.reset().start();
                } else if (sinceProgress.elapsed().compareTo(BEFORE_ASKING_WHY) > 0 && admin.awaitsRecovery()) {
                    recover(admin, isRestore);
                    sinceProgress.reset().start();
                } else if (sinceProgress.elapsed().compareTo(PATIENCE) > 0) {
                    throw failure(unready.getFirst(), "did not become ready");
                } else {
                    Uninterruptibles.sleepUninterruptibly(POLL);
                }
            }
        }
    }

    private void recover(CatalogAdmin admin, boolean isRestore) throws IOException, InterruptedException {
        if (!isRestore) {
            throw new IOException(
                    "the catalog may lack its last jobs, since most members have an empty, copied or restored folder. Put their own folders back. Or run 'catalog recover --cluster %s' to go on from these, and then 'cluster up' again"
                            .formatted(processes.clusterFile()));
        }
        Recovery recovery = admin.recover(List.of(), false);
        cluster.withCatalog(recovery.members())
                .withCatalogId(recovery.catalogId())
                .write(processes.clusterFile());
    }

    /** Running nodes of another protocol would never answer. Each is asked twice, since it may just be ending. */
    private void requireThisRelease() throws IOException {
        try (NettyTransport transport = NettyTransport.forCaller(cluster.credentials())) {
            Map<Peer, CompletableFuture<Boolean>> rejections = Maps.toMap(
                    layout.peers().stream()
                            .filter(node -> processes.find(node).isPresent())
                            .toList(),
                    node -> Readiness.rejectsGreeting(node, transport));
            for (Map.Entry<Peer, CompletableFuture<Boolean>> rejection : rejections.entrySet()) {
                Peer node = rejection.getKey();
                if (rejection.getValue().join()
                        && Readiness.rejectsGreeting(node, transport).join()) {
                    throw new IOException(
                            node.name()
                                    + " runs another release. To upgrade, stop all nodes with 'cluster down', back up the catalog, and run 'cluster up' again");
                }
            }
        }
    }

    /** A node of the cluster that this one is a copy of would answer in its place, with the same name and secret. */
    private void requireItsPort(Peer node) throws IOException {
        if (processes.find(node).isEmpty() && !portBecomesFree(node)) {
            throw new IOException(
                    "%s could not start, since another process has its port %s. If this folder is a copy of a running cluster's, stop that cluster first"
                            .formatted(node.name(), node.port()));
        }
    }

    /** Waits for as long as a process that has ended may keep its port. */
    static boolean portBecomesFree(Peer node) {
        for (Stopwatch watch = AwakeClock.startWatch(); PortProbe.isListening(node.host(), node.port()); ) {
            if (watch.elapsed().compareTo(TIME_TO_FREE_A_PORT) > 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
        return true;
    }

    /** Such a node may wait for a member that has yet to be started, so it must not keep others from starting. */
    private boolean hasBooted(Peer node) {
        return booted.contains(node) || (PortProbe.isListening(node.host(), node.port()) && booted.add(node));
    }

    private void keepRunning(Peer node) throws IOException {
        Started last = started.get(node);
        if (last == null ? processes.find(node).isPresent() : last.process().isAlive()) {
            return;
        }
        int times = last == null ? 0 : last.times();
        if (times == MOST_STARTS) {
            throw failure(node, "could not start");
        }
        started.put(node, new Started(processes.start(node, layout), times + 1));
    }

    private static boolean servesHttp(Peer node) {
        return PortProbe.isListening(node.host(), ClusterFile.apiPort(node));
    }

    private IOException failure(Peer node, String what) {
        return new IOException(node.name() + " " + what + "; see " + processes.log(node));
    }
}
