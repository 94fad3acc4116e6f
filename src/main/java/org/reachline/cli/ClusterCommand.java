package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.reachline.check.report.Json;
import org.reachline.check.report.TextTable;
import org.reachline.check.report.Wording;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.MemberAddresses;
import org.reachline.cli.option.ResourceLimits;
import org.reachline.cli.option.Retention;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.process.LocalCluster;
import org.reachline.cluster.process.NodeProcess;
import org.reachline.cluster.web.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "cluster",
        description =
                "Run a cluster on this machine (up, ps, down), create one for many (init, form), or empty a node (drain).")
final class ClusterCommand {
    private static final Duration DRAIN_POLL = Duration.ofMillis(200);

    @Spec
    private CommandSpec spec;

    /** The folder of a cluster on this machine. */
    static final class Folder {
        @Option(names = "--data", required = true, paramLabel = "DIR", description = "The cluster's folder.")
        private Path data;

        LocalCluster cluster() {
            return new LocalCluster(data, List.of(Main.launcher().toString()));
        }
    }

    @Command(
            name = "up",
            description = "Start the nodes that are down, write DIR/cluster.json, and return when all are ready.",
            footer = HelpNotes.CLUSTER_UP)
    void up(
            @Mixin Folder folder,
            @Mixin ResourceLimits limits,
            @Mixin Retention retention,
            @Option(
                            names = "--nodes",
                            paramLabel = "N",
                            description = "How many node processes. Default: as before, or 3.")
                    Optional<Integer> nodes,
            @Option(
                            names = "--port",
                            paramLabel = "P",
                            defaultValue = "0",
                            description = "The first of two ports for each node. Default: free ones.")
                    int port)
            throws IOException, InterruptedException {
        checkArgument(nodes.orElse(1) > 0, "--nodes must be at least 1");
        LocalCluster cluster = folder.cluster();
        cluster.up(nodes.orElse(0), port, limits.threadsOr(0), limits.memoryBytesOr(0), retention.daysOr(0));
        Path file = cluster.connectionFile();
        out().println(Wording.count(cluster.ps().size(), "node") + " ready");
        out().println("Connection file: " + file);
        out().println("Web page:        "
                + ClusterClient.page(ClusterFile.read(file).catalog().getFirst())
                + " (any user; the password is the file's secret)");
    }

    @Command(name = "ps", description = "List the nodes and their processes.")
    void ps(@Mixin Folder folder, @Option(names = "--json", description = "Print one JSON array.") boolean json)
            throws IOException {
        List<NodeProcess> nodes = folder.cluster().ps();
        TextTable table = new TextTable("Node", ">Process", "Catalog", "Folder");
        nodes.forEach(node ->
                table.add(node.name(), Objects.toString(node.pid(), "down"), node.catalog() ? "yes" : "", node.data()));
        out().println(json ? Json.write(nodes) : String.join("\n", table.lines()));
    }

    @Command(
            name = "down",
            description = "Stop the nodes. Jobs and results stay, and 'cluster up' carries on with them.")
    void down(@Mixin Folder folder) throws IOException {
        folder.cluster().down();
    }

    @Command(
            name = "init",
            description = "Write the connection file of a new cluster on many machines, with a new secret.")
    void init(
            @Option(
                            names = {"-o", "--output"},
                            required = true,
                            paramLabel = "FILE",
                            description = "The connection file.")
                    Path file,
            @Parameters(
                            arity = "1..*",
                            paramLabel = "[NAME=]HOST[:PORT]",
                            description = "The catalog's members: five, or three in a cluster of under eight nodes.")
                    List<String> members)
            throws IOException {
        checkArgument(
                !Files.exists(file), "%s exists, and may hold a cluster's only secret; choose another name", file);
        ClusterFile cluster = ClusterFile.create(MemberAddresses.parse(members));
        cluster.write(file);
        out().println("Copy " + file + " to every machine. On each member, once:");
        out().println("  reachline cluster form --cluster FILE --data DIR\nThen start the members:");
        cluster.catalog()
                .forEach(member -> out().println("  reachline node --cluster FILE --data DIR --name " + member.name()));
        out().println("And every other node:\n  reachline node --cluster FILE --data DIR --host ADDRESS");
    }

    @Command(
            name = "form",
            description =
                    "Prepare a catalog member's folder, once, before the new cluster first starts. Never after a disk is lost.")
    void form(
            @Mixin ConnectionOption connection,
            @Option(names = "--data", required = true, paramLabel = "DIR", description = "The node's folder.")
                    Path data)
            throws IOException {
        Node.formCatalog(connection.read(), data);
    }

    @Command(
            name = "drain",
            description =
                    "Move a node's work and its part of the store to the others, and return when it is empty. It gets no work until it is started again.")
    void drain(
            @Mixin ConnectionOption connection,
            @Parameters(arity = "1..*", paramLabel = "NODE", description = "A name that 'status' shows.")
                    List<String> names)
            throws IOException, InterruptedException {
        ClusterFile cluster = connection.read();
        cluster.credentials().requireOperator();
        try (ClusterClient client = new ClusterClient(cluster)) {
            ClusterStatus status = client.status();
            List<String> up =
                    Lists.transform(status.nodes(), node -> node.peer().name());
            names.forEach(name -> checkArgument(
                    up.contains(name),
                    "no node named %s is up, so none was drained; these are: %s",
                    name,
                    Wording.some(up)));
            checkArgument(
                    !ClusterStatus.worksOnlyOn(names, status.nodes()),
                    "no node would be left to take work, so none was drained");
            Set<String> full = new LinkedHashSet<>(names);
            while (!full.isEmpty()) {
                for (String name : List.copyOf(full)) {
                    if (client.drain(name)) {
                        full.remove(name);
                        out().println(name + " is empty"
                                + (client.status().catalog().contains(name)
                                        ? ", but is still a member of the catalog."
                                        : ", and can be stopped."));
                    }
                }
                Thread.sleep(DRAIN_POLL);
            }
        }
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
