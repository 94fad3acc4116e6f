package org.reachline.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.node.NodeConfig;
import org.reachline.transport.Peer;
import org.reachline.web.ApiServer;

/**
 * Runs the usual commands once on small models, on this machine and on a node inside this process. The launcher has the
 * JVM record the classes that this loads, so that later starts find them ready. Nothing else of it is kept.
 */
public final class Rehearsal {
    private static final String LOOPBACK = "127.0.0.1";
    private static final long MEMORY_BYTES = 256 << 20;
    private static final String NET = """
            <pnml><net id="net" type="http://www.pnml.org/version-2009/grammar/ptnet"><page id="page">
              <place id="left"><initialMarking><text>9</text></initialMarking></place>
              <transition id="take"/><arc id="arc" source="left" target="take"/>
            </page></net></pnml>
            """;
    private static final String JAM = """
            module Belt { place empty = 1, full  transition load : empty[1, 2] -> full }
            configuration Day { instance belt : Belt  invariant clear : not belt.full }
            configuration Night extends Day {}
            initial Day
            switch dusk : Day -> Night
            """;

    private final Path folder;
    private final List<Path> models;

    private Rehearsal(Path folder) throws IOException {
        this.folder = folder;
        run("generate", "model", "--states", "2e4", "--modes", "2", "-o", folder);
        models = List.of(
                folder.resolve("main.tnces"),
                Files.writeString(folder.resolve("net.pnml"), NET),
                Files.writeString(folder.resolve("jam.tnces"), JAM));
    }

    /** Takes a folder to work in, which the caller deletes. */
    public static void main(String[] arguments) throws IOException {
        Rehearsal rehearsal = new Rehearsal(Path.of(arguments[0]));
        rehearsal.check("--cluster=", "--data=" + rehearsal.folder.resolve("data"));
        rehearsal.onCluster();
        System.exit(ExitCode.CLEAN);
    }

    private void onCluster() throws IOException {
        Peer self = new Peer("rehearsal", LOOPBACK, freePort(), "here");
        ClusterFile cluster = ClusterFile.create(List.of(self));
        Path data = folder.resolve("node");
        Node.formCatalog(cluster, data);
        try (Node node =
                        Node.start(new NodeConfig(cluster, self, LOOPBACK, data, 2, MEMORY_BYTES, Duration.ofDays(1)));
                ApiServer server = new ApiServer(
                        node.jobs(),
                        cluster.credentials(),
                        new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), 0))) {
            Path file = folder.resolve("cluster.json");
            cluster.withCatalog(List.of(new Peer(self.name(), LOOPBACK, server.port() - 1, self.machine())))
                    .write(file);
            check("--cluster", file.toString());
            run("submit", "--cluster", file, models.getLast());
            run("status", "--cluster", file);
            run("result", "--cluster", file, "none");
            run("node", "--help");
            run("cluster", "ps", "--data", folder);
        }
    }

    private void check(String... venue) {
        for (String option : List.of("--json", "--method=auto", "--method=compose", "--no-reuse")) {
            run(Stream.of(List.of("check", option), List.of(venue), models)
                    .flatMap(List::stream)
                    .toArray());
        }
    }

    private static void run(Object... arguments) {
        PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
        Main.run(nowhere, nowhere, Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(LOOPBACK))) {
            return socket.getLocalPort();
        }
    }
}
