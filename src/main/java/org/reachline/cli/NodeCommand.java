package org.reachline.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.Identity;
import org.reachline.cli.option.LastAddress;
import org.reachline.cli.option.ResourceLimits;
import org.reachline.cli.option.Retention;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.node.NodeConfig;
import org.reachline.cluster.process.LogSpool;
import org.reachline.cluster.web.ApiServer;
import org.reachline.platform.concurrent.ThreadFailures;
import org.reachline.platform.transport.Peer;
import org.reachline.tools.warmup.MemberWarmUp;
import org.reachline.tools.warmup.WarmUp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = "Run one node of a cluster, until it is stopped. Stopping it at any moment is safe.",
        footer = HelpNotes.NODE)
final class NodeCommand implements Callable<Integer> {
    private static final String LOG_LEVEL = "org.slf4j.simpleLogger.log.org.reachline";
    private static final Duration PORT_RETRY = Duration.ofSeconds(5);
    private static final long LEAST_BYTES_TO_WARM_UP = 1 << 30;

    @Mixin
    private ConnectionOption connection;

    @Mixin
    private ResourceLimits limits;

    @Mixin
    private Identity identity;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "A folder of this node's own.")
    private Path data;

    @Mixin
    private Retention retention;

    @Option(
            names = "--warm-up",
            negatable = true,
            description =
                    "Check generated models while idle, so that the first job finds its code compiled. Default: yes, if the node listens beyond loopback and has at least 1g of memory.")
    private @Nullable Boolean warmUp;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFile cluster = connection.read();
        Peer self = identity.self(cluster, new LastAddress(data));
        raiseLogLevel();
        String listenHost = identity.listenHost(self, cluster);
        Duration kept = retention.given().orElse(null);
        NodeConfig config =
                new NodeConfig(cluster, self, listenHost, data, limits.threads(), limits.memoryBytes(), kept);
        Logger log = LoggerFactory.getLogger(NodeCommand.class);
        LogSpool spool = LogSpool.takeOverStandardError();
        boolean warms = warmsUp(listenHost, config.memoryBytes());
        boolean isMember = cluster.lists(self) || Node.holdsCatalog(data);
        try (Node node = isMember ? Node.startWithChild(config, WorkMain.command()) : Node.start(config);
                var _ = warms ? WarmUp.start(data, config.memoryBytes(), node::idle) : null) {
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(
                            () -> {
                                node.handOver();
                                spool.drain();
                            },
                            "farewell"));
            ThreadFailures.beforeHalt(node::announceFailure);
            new LastAddress(data).remember(self);
            log.info(
                    "{} listens on {}:{}, with {} threads and {} MiB",
                    self.name(),
                    listenHost,
                    self.port(),
                    config.threads(),
                    config.memoryBytes() >> 20);
            node.whenClientsMayAsk().join();
            InetSocketAddress api = new InetSocketAddress(listenHost, ClusterFile.apiPort(self));
            try (ApiServer server = serve(node, cluster, api, !cluster.lists(self));
                    var _ = warms ? MemberWarmUp.start(cluster, self) : null) {
                server.readyWhile(node::isReadyMember);
                log.info("Serving the API and the web page on port {}", server.port());
                Thread.currentThread().join();
            }
        }
        return ExitCode.CLEAN;
    }

    static void raiseLogLevel() {
        System.getProperties().putIfAbsent(LOG_LEVEL, "info");
    }

    /** A member that was started as a worker waits for its port, since the catalog already counts on it. */
    private static ApiServer serve(Node node, ClusterFile cluster, InetSocketAddress api, boolean promoted)
            throws IOException, InterruptedException {
        while (true) {
            try {
                return new ApiServer(node.jobs(), node.graphs(), cluster.credentials(), api);
            } catch (IOException e) {
                if (!promoted) {
                    throw e;
                }
                LoggerFactory.getLogger(NodeCommand.class)
                        .error("This member serves no clients, and keeps trying: {}", e.getMessage());
                Thread.sleep(PORT_RETRY);
            }
        }
    }

    /** Nodes on loopback or with little memory share their machine, and would slow each other. */
    boolean warmsUp(String listenHost, long memoryBytes) {
        InetAddress address = new InetSocketAddress(listenHost, 0).getAddress();
        boolean ownMachine = address != null && !address.isLoopbackAddress() && memoryBytes >= LEAST_BYTES_TO_WARM_UP;
        return Objects.requireNonNullElse(warmUp, ownMachine);
    }
}
