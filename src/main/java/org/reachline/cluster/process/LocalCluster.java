package org.reachline.cluster.process;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.catalog.CatalogAdmin;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.jobs.RetentionLedger;
import org.reachline.cluster.node.Node;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;

/** The node processes that share one folder of this machine. They listen on loopback. */
public final class LocalCluster {
    private static final JsonMapper JSON = new JsonMapper();
    private static final int DEFAULT_NODES = 3;
    private static final Duration GRACE = Node.HANDOVER.plusSeconds(5);
    private static final Duration LONGEST_STOP = Duration.ofSeconds(60);
    private static final Duration LONGEST_QUESTION = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Path data;
    private final List<String> command;

    /** The command is the words that start Reachline, to which those of a node are added. */
    public LocalCluster(Path data, List<String> command) {
        this.data = data;
        this.command = List.copyOf(command);
    }

    /**
     * Forms the cluster if it is new, adds nodes up to this number and members to match, starts all that are down, and returns when all are
     * ready. A 0 means as before, or in a new cluster: three nodes, free ports, a share of the machine, or the default retention.
     */
    public void up(int nodes, int port, int threads, long memoryBytes, double retentionDays)
            throws IOException, InterruptedException {
        Files.createDirectories(data);
        try (FileChannel lock = openLock();
                var _ = lock.lock()) {
            Processes processes = processes();
            int formerNodes = Files.exists(layoutFile()) ? layout().nodes() : 0;
            LocalClusterLayout before = prepare(nodes == 0 ? DEFAULT_NODES : nodes, port, processes);
            LocalClusterLayout layout = before.with(nodes, threads, memoryBytes, retentionDays);
            checkArgument(
                    before.peers().stream()
                                    .allMatch(node -> processes.find(node).isEmpty())
                            || keepsRetention(before, layout, processes),
                    "running nodes keep their retention; stop them with 'cluster down' before you change it");
            checkArgument(
                    port == 0 || port == layout.firstPort(),
                    "the cluster in %s was formed on port %s",
                    data,
                    layout.firstPort());
            listRestoredMembers(layout, processes);
            launch(layout, formerNodes, processes);
            growCatalog(layout, processes);
        }
    }

    public Path connectionFile() {
        return data.resolve(Processes.CLUSTER_FILE);
    }

    public List<NodeProcess> ps() throws IOException {
        List<Peer> nodes = layout().peers();
        Processes processes = processes();
        ClusterFile cluster = ClusterFile.read(processes.clusterFile());
        return nodes.stream()
                .map(node -> new NodeProcess(
                        node.name(),
                        processes.find(node).map(ProcessHandle::pid).orElse(null),
                        processes.data(node).toString(),
                        cluster.lists(node)))
                .toList();
    }

    /** Stops all nodes, and returns when they are gone. It waits for an {@link #up} that is under way, and kills those that do not stop when asked. */
    public void down() throws IOException {
        requireCluster(Files.exists(layoutFile()) || Files.exists(draftFile()) || Files.exists(restoredFile()));
        try (FileChannel lock = openLock();
                var _ = lock.lock()) {
            stop(layout().peers(), processes());
        }
    }

    private FileChannel openLock() throws IOException {
        return FileChannel.open(data.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** The layout is written first, so that {@link #down} finds all nodes. A failure takes back those that are new. */
    private void launch(LocalClusterLayout layout, int formerNodes, Processes processes)
            throws IOException, InterruptedException {
        ClusterFile cluster = ClusterFile.read(processes.clusterFile());
        DurableFiles.write(layoutFile(), JSON.writeValueAsBytes(layout));
        try {
            boolean isRestore = false;
            for (Peer node : layout.peers()) {
                isRestore |= cluster.lists(node) && Node.holdsBackup(processes.data(node));
            }
            new Launch(processes, cluster, layout).startAll(isRestore);
        } catch (IOException e) {
            int kept = Math.max(formerNodes, layout.nodesUpToTheLastOf(cluster));
            stop(layout.peers().subList(kept, layout.nodes()), processes);
            DurableFiles.write(layoutFile(), JSON.writeValueAsBytes(layout.withOnly(kept)));
            throw e;
        }
    }

    private static void stop(List<Peer> nodes, Processes processes) throws IOException {
        Supplier<List<ProcessHandle>> running = () ->
                nodes.stream().flatMap(node -> processes.find(node).stream()).toList();
        List<Peer> stopping =
                nodes.stream().filter(node -> processes.find(node).isPresent()).toList();
        running.get().forEach(ProcessHandle::destroy);
        for (Stopwatch watch = AwakeClock.startWatch(); !running.get().isEmpty(); ) {
            if (watch.elapsed().compareTo(LONGEST_STOP) > 0) {
                throw new IOException("these processes did not stop: " + running.get());
            }
            if (watch.elapsed().compareTo(GRACE) > 0) {
                running.get().forEach(ProcessHandle::destroyForcibly);
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
        // A process that ends loses its command line before its ports and locks.
        for (Peer node : stopping) {
            var _ = Launch.portBecomesFree(node);
        }
    }

    /** A connection file without a layout is that of a backup. Its members get their copies from the restored one. */
    private LocalClusterLayout prepare(int nodes, int port, Processes processes) throws IOException {
        if (Files.exists(layoutFile())) {
            return layout();
        }
        if (Files.exists(draftFile()) || !Files.exists(processes.clusterFile())) {
            form(nodes, port, processes);
            return layout();
        }
        List<Peer> members = ClusterFile.read(processes.clusterFile()).catalog();
        Optional<LocalClusterLayout> restored = LocalClusterLayout.around(members);
        checkArgument(
                restored.isPresent() && holdsCatalog(members, processes),
                "%s belongs to another cluster, or none of its members has a catalog here",
                processes.clusterFile());
        DurableFiles.write(restoredFile(), new byte[0]);
        return restored.get();
    }

    /** Nodes that were given no retention keep their catalog's, which in a restored one need not be the default. */
    private boolean keepsRetention(LocalClusterLayout before, LocalClusterLayout after, Processes processes)
            throws IOException, InterruptedException {
        if (before.retentionDays() == after.retentionDays()) {
            return true;
        }
        // A folder that an earlier release has formed does not show a restore.
        return before.keptDays() == after.keptDays()
                && !isRestored(processes)
                && (Files.exists(formedFile()) || hasDefaultRetention(processes));
    }

    /** Tells whether the catalog's leader says so. A catalog that has stored none yet gets the default. */
    private static boolean hasDefaultRetention(Processes processes) throws IOException, InterruptedException {
        ClusterFile cluster = ClusterFile.read(processes.clusterFile());
        try (NettyTransport transport = NettyTransport.forCaller(cluster.credentials())) {
            CatalogRequest.Get question = new CatalogRequest.Get(RetentionLedger.KEY);
            for (Stopwatch watch = AwakeClock.startWatch(); watch.elapsed().compareTo(LONGEST_QUESTION) < 0; ) {
                Collection<byte[]> values = question.sendToAll(transport, cluster.catalog(), LONGEST_QUESTION)
                        .values();
                if (!values.isEmpty()) {
                    return values.stream()
                            .allMatch(value -> value.length == 0
                                    || RetentionLedger.keptIn(value).equals(LedgerLimits.DEFAULT.retention()));
                }
                Thread.sleep(POLL);
            }
            return false;
        }
    }

    /** A backup that is put into an existing folder shows by its connection file, unless this cluster made it. */
    private boolean isRestored(Processes processes) throws IOException {
        String certificate =
                ClusterFile.read(processes.clusterFile()).credentials().certificate();
        return Files.exists(restoredFile())
                || (Files.exists(formedFile())
                        && !Files.readString(formedFile()).equals(certificate));
    }

    /** Nodes find the leader only through the connection file, which may name none of a restored backup's members. */
    private static void listRestoredMembers(LocalClusterLayout layout, Processes processes) throws IOException {
        ClusterFile cluster = ClusterFile.read(processes.clusterFile());
        List<Peer> members = layout.peers().stream().filter(cluster::lists).toList();
        if (members.size() < cluster.catalog().size() || holdsCatalog(members, processes)) {
            return;
        }
        List<Peer> listed = new ArrayList<>(cluster.catalog());
        for (Peer node : layout.peers()) {
            if (Node.holdsCatalog(processes.data(node))) {
                listed.add(node);
            }
        }
        if (!listed.equals(cluster.catalog())) {
            cluster.withCatalog(listed).write(processes.clusterFile());
        }
    }

    private static boolean holdsCatalog(List<Peer> nodes, Processes processes) throws IOException {
        for (Peer node : nodes) {
            if (Node.holdsCatalog(processes.data(node))) {
                return true;
            }
        }
        return false;
    }

    /**
     * The layout is written under another name first, and gets its own once all else is there. No node has run until then,
     * so a call that broke off is simply carried on.
     */
    private void form(int nodes, int port, Processes processes) throws IOException {
        Path draft = draftFile();
        if (!Files.exists(draft)) {
            LocalClusterLayout layout = LocalClusterLayout.create(nodes, port);
            checkArgument(
                    !holdsCatalog(layout.peers(), processes),
                    "%s already holds a catalog; put its connection file back as %s",
                    data,
                    processes.clusterFile());
            DurableFiles.write(draft, JSON.writeValueAsBytes(layout));
        }
        if (!Files.exists(processes.clusterFile())) {
            LocalClusterLayout layout = JSON.readValue(draft.toFile(), LocalClusterLayout.class);
            ClusterFile.create(layout.peers().subList(0, layout.members())).write(processes.clusterFile());
        }
        ClusterFile cluster = ClusterFile.read(processes.clusterFile());
        for (Peer member : cluster.catalog()) {
            if (!Node.holdsCatalog(processes.data(member))) {
                Node.formCatalog(cluster, processes.data(member));
            }
        }
        DurableFiles.write(formedFile(), cluster.credentials().certificate().getBytes(UTF_8));
        Files.move(draft, layoutFile(), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(data);
    }

    /** Makes further nodes members, until the catalog has as many as that of a new cluster of this size, and lists them. */
    private static void growCatalog(LocalClusterLayout layout, Processes processes)
            throws IOException, InterruptedException {
        ClusterFile cluster = ClusterFile.read(processes.clusterFile());
        try (NettyTransport transport = NettyTransport.forCaller(cluster.credentials())) {
            CatalogAdmin admin = new CatalogAdmin(transport, cluster.listing());
            List<Peer> members = admin.members();
            for (Peer node : layout.peers()) {
                if (members.size() < layout.members()) {
                    members = admin.add(node);
                }
            }
            ClusterFile grown = cluster.withCatalog(members);
            if (members.size() != cluster.catalog().size() || !members.stream().allMatch(cluster::lists)) {
                grown.write(processes.clusterFile());
            }
            new Launch(processes, grown, layout).awaitMembers();
        }
    }

    private Processes processes() throws IOException {
        return new Processes(data.toRealPath(), command);
    }

    private LocalClusterLayout layout() throws IOException {
        requireCluster(Files.exists(layoutFile()));
        return JSON.readValue(layoutFile().toFile(), LocalClusterLayout.class);
    }

    private void requireCluster(boolean found) {
        checkArgument(found, "%s holds no cluster; start one with 'cluster up'", data);
    }

    private Path formedFile() {
        return data.resolve("formed");
    }

    private Path restoredFile() {
        return data.resolve("restored");
    }

    private Path draftFile() {
        return data.resolve("nodes.json.forming");
    }

    private Path layoutFile() {
        return data.resolve("nodes.json");
    }
}
