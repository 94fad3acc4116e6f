package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.GraphShelf;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.WaveOrder;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;

class NodeExplorerTest {
    private static final byte[] TASK = Grids.grid(6, 12);

    @TempDir
    Path folder;

    private final MemoryNetwork network = new MemoryNetwork();
    private final Map<String, NodeExplorer> nodes = new HashMap<>();
    private final Deque<byte[]> committed = new ArrayDeque<>();

    @AfterEach
    void stop() {
        nodes.values().forEach(NodeExplorer::close);
        network.close();
    }

    private NodeExplorer node(String name) {
        return node(MemoryNetwork.peer(name));
    }

    private NodeExplorer node(Peer peer) {
        return nodes.computeIfAbsent(peer.name(), _ -> explorer(network.join(peer)));
    }

    private NodeExplorer explorer(Transport links) {
        return new NodeExplorer(
                links, folder.resolve(links.self().name()), new MemoryPool(1 << 28), Grids.TASKS, GraphShelf.NONE, 1);
    }

    private Exploration start(long attempt, String... names) {
        return start(attempt, List.of(), names);
    }

    private Exploration start(long attempt, List<Peer> spares, String... names) {
        Stream.of(names).forEach(this::node);
        List<Assignment.Member> members = Stream.of(names)
                .map(name -> new Assignment.Member(MemoryNetwork.peer(name), 1))
                .toList();
        return nodes.get(names[0])
                .start(
                        new Assignment(
                                "run",
                                attempt,
                                TASK,
                                Grids.options(names.length, Long.MAX_VALUE, 3_600_000),
                                members,
                                spares,
                                () -> false),
                        log(Runnable::run));
    }

    private CheckpointLog log(Executor commits) {
        List<byte[]> entries = List.copyOf(committed);
        return new CheckpointLog() {
            @Override
            public List<byte[]> entries() {
                return entries;
            }

            @Override
            public CompletableFuture<Void> commit(byte[] entry) {
                return CompletableFuture.runAsync(() -> committed.push(entry), commits);
            }
        };
    }

    private static void awaitSomeStates(Exploration exploration) {
        while (exploration.progress().states() < 10_000
                && !exploration.outcome().isDone()) {
            Thread.onSpinWait();
        }
    }

    private void suspendPartWay() {
        Exploration exploration = start(1, "a", "b", "c");
        awaitSomeStates(exploration);
        exploration.suspend();
        assertThatThrownBy(exploration.outcome()::join).hasCauseInstanceOf(InterruptedAttemptException.class);
        assertThat(committed).hasSize(1);
    }

    @Test
    void spreadsOverItsMembers() {
        Outcome outcome = start(1, "a", "b", "c").outcome().join();
        Grids.assertExplored(outcome, 6, 12);
        assertThat(outcome.work().bytesSent()).isPositive();
    }

    @Test
    void resumesWithoutTheNodeThatCoordinated() {
        suspendPartWay();
        network.leave("a");
        Exploration second = start(2, "c", "d");
        Grids.assertExplored(second.outcome().join(), 6, 12);
        assertThat(nodes.get("c").storedRuns()).containsExactly("run");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdersAreFoundAtTheirNewAddresses(boolean spared) {
        suspendPartWay();
        Transport links = network.join("d");
        Transport onlyToNewPorts = Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> method.getName().equals("call") && ((Peer) arguments[0]).port() != 4711
                        ? CompletableFuture.failedFuture(new IOException("connection refused"))
                        : method.invoke(links, arguments));
        nodes.put("d", explorer(onlyToNewPorts));
        List<Peer> moved = Stream.of("a", "b", "c")
                .map(MemoryNetwork::peer)
                .map(old -> new Peer(old.name(), old.host(), 4711, old.machine()))
                .toList();
        node("d").useStandIns(spared ? List.of() : moved, spared ? moved : List.of());

        assertResumes(start(2, "d"));
    }

    @Test
    void aHandoverOutlastsTheNodeThatLeavesAndOneMore() {
        node("a").beginToLeave();
        suspendPartWay();
        network.leave("a");
        network.leave("c");

        assertResumes(start(2, "d"));
    }

    @Test
    @Timeout(120)
    void leavingNodesStayUntilTheLastNodeHasCommittedItsCopiesOfAWaitingCheckpoint() throws InterruptedException {
        suspendPartWay();
        List<String> leaving = List.of("a", "b", "c");
        leaving.forEach(name -> node(name).beginToLeave());
        node("d").useStandIns(List.of(MemoryNetwork.peer("d")), List.of());
        BlockingQueue<Runnable> commits = new LinkedBlockingQueue<>();
        node("d").keep("run", 2, List.of(), log(commits::add));

        Runnable commit = commits.take();
        Thread.sleep(5_000);
        assertThat(leaving).allMatch(name -> node(name).shouldLinger());
        commit.run();
        while (leaving.stream().anyMatch(name -> node(name).shouldLinger())) {
            Thread.sleep(50);
        }

        leaving.forEach(network::leave);
        assertResumes(start(3, "d"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aNodeThatCannotWriteSavesItsStatesOnTwoOthers(String full) throws IOException {
        Files.createFile(folder.resolve(full));
        node(full).useStandIns(Stream.of("a", "b", "c").map(MemoryNetwork::peer).toList(), List.of());
        suspendPartWay();
        network.leave(full);
        assertThat(Cbor.read(committed.getFirst(), JsonNode.class)
                        .at("/manifest/holders")
                        .findValuesAsText("name"))
                .hasSize(2)
                .doesNotContain(full);
        network.leave("c");

        assertResumes(start(2, "d"));
    }

    @Test
    void oneOfTwoNodesTakesBackAFileThatItsDiskHasRefused() throws IOException {
        Path obstacle = Files.createFile(folder.resolve("a"));
        Transport links = network.join("a");
        Transport makingRoom = Reflection.newProxy(Transport.class, (_, method, arguments) -> {
            synchronized (obstacle) {
                if (method.getName().equals("call") && Files.isRegularFile(obstacle)) {
                    CopiedFiles.Request request = Cbor.read((byte[]) arguments[2], CopiedFiles.Request.class);
                    if (request.operation() == CopiedFiles.Operation.KEEP) {
                        Files.delete(obstacle);
                    }
                }
            }
            return method.invoke(links, arguments);
        });
        nodes.put("a", explorer(makingRoom));
        node("b");
        node("a").useStandIns(Stream.of("a", "b").map(MemoryNetwork::peer).toList(), List.of());
        Exploration first = start(1, List.of(MemoryNetwork.peer("b")), "a");
        awaitSomeStates(first);

        first.suspend();

        assertThatThrownBy(first.outcome()::join).hasCauseInstanceOf(InterruptedAttemptException.class);
        assertThat(committed).hasSize(1);
        assertThat(folder.resolve("a/run").toFile().list())
                .containsExactlyInAnyOrder(folder.resolve("b/run").toFile().list());
    }

    /** One node sends nothing, so any bytes are those of the group whose checkpoint it has resumed. */
    private static void assertResumes(Exploration alone) {
        Outcome outcome = alone.outcome().join();
        Grids.assertExplored(outcome, 6, 12);
        assertThat(outcome.work().bytesSent()).isPositive();
    }

    @Test
    void anotherNodeKeepsTheCopiesOnceAllSparesAreLost() {
        List<Peer> lost = Stream.of("b", "c", "d").map(MemoryNetwork::peer).toList();
        node("e");
        node("a").useStandIns(Stream.of("a", "e").map(MemoryNetwork::peer).toList(), List.of());
        Exploration first = start(1, lost, "a");
        awaitSomeStates(first);
        first.suspend();
        assertThatThrownBy(first.outcome()::join).hasCauseInstanceOf(InterruptedAttemptException.class);

        assertThat(committed).hasSize(1);
        assertThat(folder.resolve("e/run").toFile().list())
                .contains("manifest-1-1")
                .anyMatch(name -> name.startsWith("states-"));
    }

    @Test
    void theLossOfANodeThatHasHandedOverItsStatesEndsNothing() {
        Transport links = network.join("a");
        CompletableFuture<Void> lost = new CompletableFuture<>();
        Transport losingDismissed = Reflection.newProxy(Transport.class, (_, method, arguments) -> {
            if (method.getName().equals("send")
                    && Cbor.read((byte[]) arguments[2], Envelope.class).message() instanceof SearchMessage.Wave wave
                    && wave.order() instanceof WaveOrder.Leave
                    && lost.complete(null)) {
                network.leave("b");
            }
            return method.invoke(links, arguments);
        });
        nodes.put("a", explorer(losingDismissed));
        Exploration exploration = start(1, "a", "b");
        awaitSomeStates(exploration);
        exploration.resize(List.of(new Assignment.Member(MemoryNetwork.peer("a"), 1)));
        lost.join();
        assertThat(exploration.progress().phase()).isEqualTo(Progress.Phase.SEARCHING);
        Grids.assertExplored(exploration.outcome().join(), 6, 12);
    }

    @Test
    void startsOverWhenEveryCopyOfAFileIsDamaged() throws IOException {
        suspendPartWay();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith("states-"))
                    .toList()) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
        }
        Grids.assertExplored(start(2, "b", "c", "a").outcome().join(), 6, 12);
    }

    @Test
    void anEarlierAttemptCannotStartAfterALaterOne() {
        Exploration later = start(2, "a");
        assertThatThrownBy(() -> start(1, "a")).isInstanceOf(InterruptedAttemptException.class);
        Grids.assertExplored(later.outcome().join(), 6, 12);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSearchSavesCheckpointsOnceOnlyItsOwnMachineIsLeft(boolean hasNeighbour) {
        Peer self = MemoryNetwork.peer("a");
        Peer neighbour = new Peer("e", self.host(), self.port(), self.machine());
        node(neighbour);
        node(self).useStandIns(hasNeighbour ? List.of(self, neighbour) : List.of(self), List.of());
        Exploration exploration = start(1, List.of(MemoryNetwork.peer("lost")), "a");
        awaitSomeStates(exploration);

        exploration.suspend();

        assertThatThrownBy(exploration.outcome()::join).hasCauseInstanceOf(InterruptedAttemptException.class);
        assertThat(committed).hasSize(1);
        assertThat(folder.resolve("e/run/manifest-1-1").toFile().exists()).isEqualTo(hasNeighbour);
    }
}
