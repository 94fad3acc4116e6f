package org.reachline.cli;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.node.NodeConfig;
import org.reachline.cluster.web.ApiServer;
import org.reachline.platform.transport.Peer;
import org.reachline.tools.warmup.Loopback;

/**
 * Plays one of a process's three roles on small models, while the JVM records the classes that later starts in that
 * role are to find ready. The node and the client are played side by side, and meet in their folder.
 */
public final class Rehearsal {
    private static final long MEMORY_BYTES = 256 << 20;
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(50);

    private final Path folder;
    private final Path clusterFile;
    private final Path clientDone;

    private Rehearsal(Path folder) {
        this.folder = folder;
        clusterFile = folder.resolve("cluster.json");
        clientDone = folder.resolve("client-done");
    }

    /** Takes the role, and a folder that the caller deletes. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Locale.setDefault(Locale.ROOT);
        Rehearsal rehearsal = new Rehearsal(Path.of(arguments[1]));
        Preloading.start(arguments[0]);
        switch (arguments[0]) {
            case "local" -> rehearsal.check("local", "--cluster=", "--data=" + rehearsal.folder.resolve("data"));
            case "client" -> rehearsal.playClient();
            case "node" -> rehearsal.playNode();
            default -> throw new IllegalArgumentException("no such role: " + arguments[0]);
        }
        System.exit(ExitCode.CLEAN);
    }

    private void playNode() throws IOException, InterruptedException {
        run("node");
        Peer self = Loopback.peer("rehearsal");
        ClusterFile cluster = ClusterFile.create(List.of(self));
        Path data = folder.resolve("node");
        Node.formCatalog(cluster, data);
        try (Node node = Node.start(
                        new NodeConfig(cluster, self, self.host(), data, 2, MEMORY_BYTES, Duration.ofDays(1)));
                ApiServer server =
                        new ApiServer(node.jobs(), cluster.credentials(), new InetSocketAddress(self.host(), 0))) {
            Peer forClients = new Peer(self.name(), self.host(), server.port() - 1, self.machine());
            cluster.withCatalog(List.of(forClients)).write(clusterFile);
            await(clientDone);
        }
    }

    private void playClient() throws IOException, InterruptedException {
        try {
            await(clusterFile);
            check("client", "--cluster=" + clusterFile);
            run("status", "--cluster", clusterFile);
        } finally {
            Files.createFile(clientDone);
        }
    }

    private void check(String name, String... venue) throws IOException {
        List<Path> models = List.of(
                Files.writeString(folder.resolve(name + ".pnml"), SampleModels.net(3)),
                Files.writeString(folder.resolve(name + ".tnces"), SampleModels.line(3)),
                // These are just large enough to be explored by table look-up.
                Files.writeString(folder.resolve(name + "-large.pnml"), SampleModels.net(90)),
                Files.writeString(folder.resolve(name + "-large.tnces"), SampleModels.line(1500)));
        for (String option : List.of("--json", "--method=auto", "--no-reuse")) {
            check(List.of(option), venue, models);
        }
        Path fine = Files.writeString(folder.resolve(name + "-fine.tnces"), SampleModels.lineInMilliseconds());
        for (String option : List.of("--fail-fast", "--method=auto", "--json")) {
            check(List.of("--verdicts-only", option), venue, List.of(fine));
        }
        check(List.of("--method=zones", "--no-reuse"), venue, List.of(fine));
    }

    private static void check(List<String> options, String[] venue, List<Path> models) {
        int exitCode = run(Stream.of(List.of("check"), options, List.of(venue), models)
                .flatMap(List::stream)
                .toArray());
        checkState(exitCode == ExitCode.FOUND, "check %s ended with exit code %s", options, exitCode);
    }

    private static int run(Object... arguments) {
        PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
        return Main.run(
                nowhere, nowhere, Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    }

    private void await(Path file) throws InterruptedException {
        for (Stopwatch watch = Stopwatch.createStarted(); !Files.exists(file); Thread.sleep(POLL)) {
            checkState(Files.exists(folder) && watch.elapsed().compareTo(LONGEST_WAIT) < 0, "%s did not appear", file);
        }
    }
}
