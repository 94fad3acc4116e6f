package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.CatalogAdmin;
import org.reachline.catalog.MovedCatalogException;
import org.reachline.catalog.Recovery;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.check.report.Printable;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.MemberAddresses;
import org.reachline.cli.output.StatusReport;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "catalog",
        description = "Change which nodes keep the jobs and results (replace, add, recover, accept).")
final class CatalogCommand {
    private static final int LOOKS_FOR_A_NODE = 16;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

    @Spec
    private CommandSpec spec;

    private interface Change {
        /** Returns what the connection file is to hold afterwards. */
        ClusterFile apply(CatalogAdmin admin, ClusterFile before) throws IOException, InterruptedException;
    }

    @Command(name = "replace", description = "Make a running node a member in place of another. Nothing is lost.")
    void replace(
            @Mixin ConnectionOption connection,
            @Parameters(index = "0", paramLabel = "MEMBER", description = "The member that leaves, dead or alive.")
                    String former,
            @Parameters(index = "1", paramLabel = "NODE", description = "A node's name, as status shows it.")
                    String successor)
            throws IOException, InterruptedException {
        requireRoomForNote(connection);
        Peer node = runningNode(connection, successor);
        change(connection, (admin, before) -> {
            List<Peer> both = admin.beginToReplace(former, node);
            connection.read().withCatalog(both).write(changing(connection));
            return before.withCatalog(admin.replace(former, node));
        });
    }

    @Command(name = "add", description = "Make a running node one more member, or move a member to its new address.")
    void add(
            @Mixin ConnectionOption connection,
            @Parameters(paramLabel = "NODE", description = "A node's name, as status shows it.") String name)
            throws IOException, InterruptedException {
        Peer node = runningNode(connection, name);
        change(connection, (admin, before) -> before.withCatalog(admin.add(node)));
    }

    @Command(
            name = "recover",
            description = {
                "Start a new catalog from the copies that are left, after a restore or when members are gone for good.",
                "What only the missing members held is merged if they return. Start and reconnect every member that you can first: a majority that is only cut off would serve on beside it. If half of the members or more are silent, it first waits 30 seconds for them. It also joins two catalogs that serve side by side, if you name the nodes of both."
            })
    void recover(
            @Mixin ConnectionOption connection,
            @Parameters(
                            arity = "0..*",
                            paramLabel = "NAME=HOST:PORT",
                            description = "Running nodes to make members too.")
                    @Nullable
                    List<String> additions,
            @Option(names = "--start-empty", description = "If no copy is found, go on without jobs and results.")
                    boolean startEmpty,
            @Option(
                            names = "--nothing-restored",
                            description =
                                    "State that no image or snapshot of a member's disk was put back, and that no recovery has run without the members that answer. The same catalog then starts again, with its members, its tokens and its connection file. It needs most members, each with its own folder.")
                    boolean nothingRestored,
            @Option(
                            names = "--gone",
                            paramLabel = "NAME",
                            description =
                                    "State that this node is lost, and that another program has its address. Give it only if the command takes that for a node of another release.")
                    @Nullable
                    List<String> goneNames)
            throws IOException, InterruptedException {
        List<String> gone = Objects.requireNonNullElse(goneNames, List.of());
        if (nothingRestored) {
            checkArgument(
                    additions == null && !startEmpty,
                    "--nothing-restored keeps the members and their jobs, so give neither nodes nor --start-empty with it");
            restart(read(connection), gone);
            return;
        }
        List<Peer> nodes = MemberAddresses.parse(Objects.requireNonNullElse(additions, List.of()));
        List<Leftover> unmerged = new ArrayList<>();
        change(connection, (admin, before) -> {
            Recovery recovery;
            try {
                recovery = admin.givingUp(gone).recover(nodes, startEmpty);
            } catch (MovedCatalogException moved) {
                out().println(
                                "The catalog needs no recovery, but has moved to other members. Use 'catalog add' or 'catalog replace' to change them.");
                return before.withCatalog(moved.members()).withCatalogId(moved.catalogId());
            }
            describe(recovery);
            recovery.leftovers().stream()
                    .filter(copy -> copy.state() == Leftover.State.WAITING || copy.state() == Leftover.State.STUCK)
                    .forEach(unmerged::add);
            if (!recovery.unwritable().isEmpty()) {
                out().println("Left out, since they cannot write to their disks or have no room for the catalog: "
                        + names(recovery.unwritable()) + ".");
            }

            return before.withCatalog(recovery.members()).withCatalogId(recovery.catalogId());
        });
        if (!unmerged.isEmpty()) {
            throw new IOException(
                    "the catalog serves, but may lack jobs until the copies of %s are merged. Keep those disks, and watch 'status'"
                            .formatted(unmerged.stream()
                                    .map(Leftover::node)
                                    .distinct()
                                    .toList()));
        }
    }

    @Command(
            name = "accept",
            description = "Merge a copy of the catalog that status lists as perhaps another cluster's.")
    void accept(
            @Mixin ConnectionOption connection,
            @Parameters(index = "0", paramLabel = "NODE", description = "The node that has the copy.") String name,
            @Parameters(index = "1", paramLabel = "FOLDER", description = "The copy's folder, as status shows it.")
                    String folder)
            throws IOException, InterruptedException {
        Peer holder = runningNode(connection, name);
        ClusterFile cluster = read(connection);
        try (NettyTransport transport = NettyTransport.forCaller(cluster.credentials())) {
            Optional<String> kept = new CatalogAdmin(transport, cluster.listing()).accept(holder, folder);
            out().println(kept.map(cause -> "The copy is kept: " + Printable.lines(cause))
                    .orElse("The copy's jobs and results are in the catalog."));
        }
    }

    private void restart(ClusterFile cluster, List<String> gone) throws IOException, InterruptedException {
        try (NettyTransport transport = NettyTransport.forCaller(cluster.credentials())) {
            List<Peer> absent = new CatalogAdmin(transport, cluster.listing())
                    .givingUp(gone)
                    .restart();
            out().println(
                            absent.isEmpty()
                                    ? "The catalog serves."
                                    : "The catalog serves again, without " + names(absent)
                                            + " for now. All tokens and the connection file stay.");
        }
    }

    private void change(ConnectionOption connection, Change change) throws IOException, InterruptedException {
        ClusterFile cluster = read(connection);
        requireRewritable(connection.file());

        ClusterFile changed;
        try (NettyTransport transport = NettyTransport.forCaller(cluster.credentials())) {
            changed = change.apply(new CatalogAdmin(transport, cluster.listing()), cluster);
        }
        out().println("The catalog's members are now " + names(changed.catalog()) + ".");
        changed.write(connection.file());
        Files.deleteIfExists(changing(connection));
        out().println("Updated " + connection.file() + ". Replace its other copies with it.");
    }

    /** Only a try shows whether a file can be replaced. */
    private static void requireRewritable(Path file) throws IOException {
        checkArgument(
                Files.isRegularFile(file),
                "nothing was changed, since %s is no file that can take the new members",
                file);
        try {
            DurableFiles.rewrite(file, Files.readAllBytes(file));
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "nothing was changed, since %s cannot be rewritten (%s). Use a copy of it in a folder that you can write"
                            .formatted(file, e));
        }
    }

    /** A file that can be rewritten in place may lie in a folder that takes no further one. */
    private static void requireRoomForNote(ConnectionOption connection) throws IOException {
        ClusterFile cluster = read(connection);
        requireRewritable(connection.file());
        Path note = changing(connection);
        boolean isUnderWay = Files.exists(note);
        try {
            cluster.write(note);
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "nothing was changed, since %s cannot be written (%s). Use a copy of the connection file in a folder that you can write"
                            .formatted(note, e));
        }
        if (!isUnderWay) {
            Files.delete(note);
        }
    }

    /** Holds the members of a replacement that is under way. The connection file may name only the one that leaves. */
    private static Path changing(ConnectionOption connection) throws IOException {
        return Path.of(connection.file().toRealPath() + ".changing");
    }

    private static ClusterFile read(ConnectionOption connection) throws IOException {
        ClusterFile cluster = connection.read().withCatalog(connection.members().all());
        if (!Files.exists(changing(connection))) {
            return cluster;
        }
        Stream<Peer> successors =
                ClusterFile.read(changing(connection)).catalog().stream().filter(node -> !cluster.lists(node));
        return cluster.withCatalog(
                Stream.concat(cluster.catalog().stream(), successors).toList());
    }

    private void describe(Recovery recovery) {
        String holders = recovery.unheard().isEmpty() ? "a damaged or restored disk" : names(recovery.unheard());
        List<Peer> whole = recovery.sources().stream()
                .filter(node -> recovery.leftovers().stream()
                        .noneMatch(copy -> copy.node().equals(node.name()) && copy.state() != Leftover.State.MERGED))
                .toList();
        if (recovery.earlier()) {
            out().println("The catalog has been recovered already.");
        } else if (recovery.sources().isEmpty()) {
            out().println("No node that answered has a copy, so the catalog starts empty.");
        } else if (!whole.isEmpty()) {
            out().println("Kept all that the copies of " + names(whole) + " held.");
        }
        recovery.leftovers().forEach(copy -> out().println(Printable.lines(StatusReport.leftover(copy))));
        String since = recovery.lastChange()
                .map(time -> " acknowledged after " + time.truncatedTo(ChronoUnit.SECONDS))
                .orElse("");
        out().println("May be lost: jobs and results" + since + " that only " + holders + " held.");
        out().println("They are merged if a node returns with such a disk.");
        if (!recovery.earlier()) {
            out().println("All tokens have ended. Make new ones with 'token create'.");
        }
    }

    /** A leader that has only just begun, as after the last change of members, does not list every node yet. */
    private static Peer runningNode(ConnectionOption connection, String name) throws IOException, InterruptedException {
        try (ClusterClient client = new ClusterClient(withPresentMembers(read(connection)))) {
            for (int look = 0; look < LOOKS_FOR_A_NODE; look++) {
                Optional<Peer> found = client.status().nodes().stream()
                        .map(ClusterStatus.NodeStatus::peer)
                        .filter(node -> node.name().equals(name))
                        .findFirst();
                if (found.isPresent()) {
                    return found.get();
                }
                Thread.sleep(BETWEEN_LOOKS);
            }
        }
        throw new IllegalArgumentException("no running node is called " + name + "; 'status' lists them");
    }

    /** Former members serve no HTTP, but know their successors. */
    private static ClusterFile withPresentMembers(ClusterFile cluster) throws IOException, InterruptedException {
        try (NettyTransport transport = NettyTransport.forCaller(cluster.credentials())) {
            return cluster.withCatalog(new CatalogAdmin(transport, cluster.listing()).members());
        }
    }

    private static String names(List<Peer> nodes) {
        return Printable.lines(nodes.stream().map(Peer::name).collect(Collectors.joining(", ")));
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
