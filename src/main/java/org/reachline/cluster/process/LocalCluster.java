package org.reachline.cluster.process;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.node.Node;
import org.reachline.store.DurableFiles;
import org.reachline.transport.Peer;

/** The node processes that share one folder of this machine. They listen on loopback. */
public final class LocalCluster {
    private static final JsonMapper JSON = new JsonMapper();
    private static final int DEFAULT_NODES = 3;
    private static final Duration GRACE = Duration.ofSeconds(5);
    private static final Duration LONGEST_STOP = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Path data;
    private final List<String> command;

    /** The command is the words that start Reachline, to which those of a node are added. */
    public LocalCluster(Path data, List<String> command) {
        this.data = data;
        this.command = List.copyOf(command);
    }

    /**
     * Forms the cluster if it is new, adds nodes up to this number, starts all that are down, and returns when all are
     * ready. A 0 means as before, or in a new cluster: three nodes, free ports, a share of the machine, or the default retention.
     */
    public void up(int nodes, int port, int threads, long memoryBytes, double retentionDays) throws IOException {
        Files.createDirectories(data);
        try (FileChannel lock =
                        FileChannel.open(data.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            Processes processes = processes();
            Layout before = Files.exists(layoutFile())
                    ? layout()
                    : form(Layout.create(nodes == 0 ? DEFAULT_NODES : nodes, port), processes);
            Layout layout = before.with(nodes, threads, memoryBytes, retentionDays);
            checkArgument(
                    layout.retentionDays() == before.retentionDays()
                            || before.peers().stream()
                                    .allMatch(node -> processes.find(node).isEmpty()),
                    "running nodes keep their retention; stop them with 'cluster down' before you change it");
            checkArgument(
                    port == 0 || port == layout.firstPort(),
                    "the cluster in %s was formed on port %s",
                    data,
                    layout.firstPort());
            DurableFiles.write(layoutFile(), JSON.writeValueAsBytes(layout));
            new Launch(processes, ClusterFile.read(processes.clusterFile()), layout).run(layout.peers());
        }
    }

    public Path connectionFile() {
        return data.resolve(Processes.CLUSTER_FILE);
    }

    public List<NodeProcess> ps() throws IOException {
        List<Peer> nodes = layout().peers();
        Processes processes = processes();
        List<Peer> catalog = ClusterFile.read(processes.clusterFile()).catalog();
        return nodes.stream()
                .map(node -> new NodeProcess(
                        node.name(),
                        processes.find(node).map(ProcessHandle::pid).orElse(null),
                        processes.data(node).toString(),
                        catalog.contains(node)))
                .toList();
    }

    /** Stops all nodes, and returns when they are gone. Those that do not stop when asked are killed. */
    public void down() throws IOException {
        List<Peer> nodes = layout().peers();
        Processes processes = processes();
        Supplier<List<ProcessHandle>> running = () ->
                nodes.stream().flatMap(node -> processes.find(node).stream()).toList();
        running.get().forEach(ProcessHandle::destroy);
        for (Stopwatch watch = Stopwatch.createStarted(); !running.get().isEmpty(); ) {
            if (watch.elapsed().compareTo(LONGEST_STOP) > 0) {
                throw new IOException("these processes did not stop: " + running.get());
            }
            if (watch.elapsed().compareTo(GRACE) > 0) {
                running.get().forEach(ProcessHandle::destroyForcibly);
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    private static Layout form(Layout layout, Processes processes) throws IOException {
        checkArgument(!Files.exists(processes.clusterFile()), "%s belongs to another cluster", processes.clusterFile());
        ClusterFile cluster = ClusterFile.create(layout.firstMembers());
        for (Peer member : cluster.catalog()) {
            Node.formCatalog(cluster, processes.data(member));
        }
        cluster.write(processes.clusterFile());
        return layout;
    }

    private Processes processes() throws IOException {
        return new Processes(data.toRealPath(), command);
    }

    private Layout layout() throws IOException {
        checkArgument(Files.exists(layoutFile()), "%s holds no cluster; start one with 'cluster up'", data);
        return JSON.readValue(layoutFile().toFile(), Layout.class);
    }

    private Path layoutFile() {
        return data.resolve("nodes.json");
    }
}
