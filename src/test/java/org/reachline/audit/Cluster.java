package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Node processes that are set up as the manual tells an operator to. For one thread. */
final class Cluster implements AutoCloseable {
    private static final Duration POLL_PAUSE = Duration.ofMillis(250);

    private static final Command CHECKPOINTS_LOGGED =
            Command.of("env", "JAVA_TOOL_OPTIONS=-Dorg.slf4j.simpleLogger.log.org.reachline.explore.coordinator=debug");

    private final List<AuditedNode> nodes = new ArrayList<>();
    private final Command reachline;
    private final Path connectionFile;
    private final Api api;

    /** The nodes run {@code reachline} until they are {@link AuditedNode#install upgraded}. */
    Cluster(Command reachline, Machines machines, int size, Path connectionFile)
            throws IOException, InterruptedException {
        this.reachline = reachline;
        this.connectionFile = connectionFile;
        int members = size < 8 ? 3 : 5;
        Command init = reachline.with("cluster", "init", "-o", connectionFile);
        Optional<Path> clockLibrary = Clock.buildLibrary(connectionFile.getParent());
        for (int index = 0; index < size; index++) {
            String name = "node-" + (index + 1);
            Path home = connectionFile.resolveSibling(name);
            Path root = Files.createDirectories(home.resolve("disk"));
            var disk = new Disk(root, home.resolve("backup"));
            var clock = new Clock(home.resolve("clock"));
            clock.set(Duration.ZERO);
            Machines.Place place = machines.add(name, root);
            UnaryOperator<Command> command = build -> build.under(
                            clockLibrary.map(clock::wrapper).orElse(Command.of()))
                    .under(CHECKPOINTS_LOGGED)
                    .under(place.wrapper())
                    .with("node", "--cluster", connectionFile, "--data", disk.data(), "--name", name, "--machine", name)
                    .with("--host", place.host(), "--port", place.port(), "--threads", 1, "--memory", "600m");
            nodes.add(new AuditedNode(name, index < members, disk, clock, command, home.resolve("log")));
            nodes.getLast().install(reachline);
            if (index < members) {
                init = init.with(name + "=" + place.host() + ":" + place.port());
            }
        }
        init.run();
        for (AuditedNode member : members()) {
            reachline.run(
                    "cluster",
                    "form",
                    "--cluster",
                    connectionFile,
                    "--data",
                    member.disk().data());
        }
        api = new Api(connectionFile);
    }

    /** Returns one of the operator's commands, for this cluster. */
    Command command(Object... words) {
        return reachline.with(words).with("--cluster", connectionFile);
    }

    List<AuditedNode> nodes() {
        return List.copyOf(nodes);
    }

    List<AuditedNode> members() {
        return nodes.stream().filter(AuditedNode::isMember).toList();
    }

    Optional<AuditedNode> named(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    /** Waits until all nodes have joined, all members count and the slowed are taken back. Returns the leader, or gives up if a node crashes. */
    Optional<AuditedNode> awaitHealth(Duration limit) throws IOException, InterruptedException {
        long start = System.nanoTime();
        for (int turn = 0;
                System.nanoTime() - start < limit.toNanos() && nodes.stream().allMatch(AuditedNode::isAlive);
                turn++) {
            if (lagging().isEmpty()) {
                JsonNode status = status(turn);
                nodesShown(status, false).forEach(AuditedNode::noteFullSpeed);
                if (status.path("nodes").size() == nodes.size() && slowed().isEmpty()) {
                    return named(status.path("leader").asText());
                }
            }
            Thread.sleep(POLL_PAUSE);
        }
        return Optional.empty();
    }

    boolean awaitNamedSlow(AuditedNode node, Duration limit) throws InterruptedException {
        return await(
                        limit,
                        status -> !node.isAlive() || nodesShown(status, true).contains(node))
                && node.isAlive();
    }

    /** Waits until the catalog does without a member, and is no smaller than the operator has named it. */
    boolean awaitReplaced(AuditedNode member, Duration limit) throws InterruptedException {
        return await(limit, status -> {
            List<String> names =
                    status.path("catalog").valueStream().map(JsonNode::asText).toList();
            return names.size() >= members().size() && !names.contains(member.name());
        });
    }

    /** Waits until the status shows all nodes with this release. */
    boolean awaitRelease(String release, Duration limit) throws InterruptedException {
        return await(
                limit,
                status -> status.path("nodes")
                                .valueStream()
                                .filter(node -> node.path("release").asText().equals(release))
                                .count()
                        == nodes.size());
    }

    /** Waits until the running work of an owner's job has had so much processor time, or the owner has no such job. */
    void awaitWork(String owner, Duration work, Duration limit) throws InterruptedException {
        Predicate<JsonNode> hasWorked = list -> list.has("jobs")
                && list.path("jobs")
                        .valueStream()
                        .allMatch(job -> job.at("/progress/cpu_millis").asLong() >= work.toMillis());
        boolean _ = await("jobs?status=running&owner=" + owner, limit, hasWorked);
    }

    private boolean await(Duration limit, Predicate<JsonNode> isShown) throws InterruptedException {
        return await("status", limit, isShown);
    }

    private boolean await(String path, Duration limit, Predicate<JsonNode> isShown) throws InterruptedException {
        long start = System.nanoTime();
        for (int turn = 0; System.nanoTime() - start < limit.toNanos(); turn++) {
            if (isShown.test(get(path, turn))) {
                return true;
            }
            Thread.sleep(POLL_PAUSE);
        }
        return false;
    }

    List<AuditedNode> slowed() {
        return nodes.stream().filter(AuditedNode::wasSlowed).toList();
    }

    private JsonNode status(int turn) throws InterruptedException {
        return get("status", turn);
    }

    private JsonNode get(String path, int turn) throws InterruptedException {
        return api.get(api.members().get(turn % api.members().size()), path).body();
    }

    private List<AuditedNode> nodesShown(JsonNode status, boolean slow) {
        return status.path("nodes")
                .valueStream()
                .filter(node -> node.path("slow").asBoolean() == slow)
                .flatMap(node -> named(node.findPath("name").asText()).stream())
                .toList();
    }

    List<AuditedNode> lagging() throws IOException {
        var lagging = new ArrayList<AuditedNode>();
        for (AuditedNode node : nodes) {
            if (!node.isAlive() || !node.hasCaughtUp()) {
                lagging.add(node);
            }
        }
        return lagging;
    }

    @Override
    public void close() {
        nodes.forEach(AuditedNode::kill);
        api.close();
    }
}
