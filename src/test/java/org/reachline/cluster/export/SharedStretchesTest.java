package org.reachline.cluster.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.export.parquet.GraphStretches;
import org.reachline.check.export.parquet.StretchWriter;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.protocol.SourcePacker;
import org.reachline.platform.concurrent.Parallel;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.states.part.PartStore;
import org.reachline.testing.KeptGraphs;
import org.reachline.testing.MemoryNetwork;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;

@Timeout(120)
class SharedStretchesTest {
    private final MemoryNetwork network = new MemoryNetwork();
    private final MemoryStore store = new MemoryStore();
    private final List<StretchServer> servers = new ArrayList<>();
    private final List<String> notes = new CopyOnWriteArrayList<>();
    private final Transport member = network.join("member");

    @TempDir
    Path folder;

    private NumberedGraph graph;

    @BeforeEach
    void keepGraph() {
        graph = KeptGraphs.of(Models.PALLET_LOOP, store, folder);
    }

    @AfterEach
    void stop() {
        servers.forEach(StretchServer::close);
        network.close();
        graph.close();
    }

    @Test
    void theNodesFilesAreThoseOfThisMachineAlsoIfOneNodeIsLost() {
        AtomicInteger delivered = new AtomicInteger();
        startNode("a", store);
        startNode("b", store);

        Multiset<String> made = export(
                List.of("a", "b"),
                request -> {
                    // The node b is lost between two files of a stretch.
                    if (request.node().equals("b") && request.offset() > 0) {
                        network.leave("b");
                    }
                    StretchReply reply = relay(request);
                    if (reply instanceof StretchReply.Bytes bytes && bytes.edges() != null) {
                        delivered.incrementAndGet();
                    }
                    return reply;
                },
                () -> delivered.get() >= 5 && !notes.isEmpty());

        assertThat(made.elementSet()).containsExactly("a");
        assertThat(notes).singleElement().asString().startsWith("going on without the node b");
    }

    @Test
    void aNodeThatCannotLoadTheGraphTakesNoPart() {
        startNode("a", Store.NONE);

        assertThat(export(List.of("a", "absent"), this::relay, () -> notes.size() == 2))
                .isEmpty();
        assertThat(notes).anyMatch(note -> note.contains("a part of the kept graph is lost"));
    }

    @Test
    void exportsThatAskForAStretchTogetherAllGetIt() {
        startNode("a", store);
        assertThat(answer(new StretchRequest("a", "job", new GraphStretches(graph).graph(), null, 0)))
                .isInstanceOf(StretchReply.Loaded.class);
        StretchWriter alone = new GraphStretches(graph);

        for (IdRange ids : new IdRange(0, graph.states()).split(graph.states() / 5)) {
            long length = filesOf(alone, ids).stream()
                    .mapToLong(file -> file instanceof ByteBuffer bytes ? bytes.remaining() : 0)
                    .sum();
            StretchRequest lastByte = new StretchRequest("a", "job", alone.graph(), ids, length - 1);

            assertThat(Parallel.map(Collections.nCopies(3, lastByte), 3, this::answer))
                    .hasOnlyElementsOfType(StretchReply.Bytes.class);
        }
    }

    @Test
    void aNodeMakesNoFilesOfAnotherGraph() {
        startNode("a", store);

        assertThat(relay(new StretchRequest("a", "job", "other", new IdRange(0, 1), 0)))
                .isInstanceOf(StretchReply.Declined.class);
        assertThat(answer(new StretchRequest("a", "job", "other", null, 0)))
                .isInstanceOfSatisfying(
                        StretchReply.Declined.class,
                        declined -> assertThat(declined.cause()).contains("other ids"));
    }

    private void startNode(String name, Store own) {
        servers.add(new StretchServer(network.join(name), new PartStore(own), means()));
    }

    private StretchReply answer(StretchRequest request) {
        StretchReply reply;
        do {
            reply = relay(request);
        } while (reply instanceof StretchReply.Working);
        return reply;
    }

    private StretchReply relay(StretchRequest request) {
        byte[] message = Cbor.write(new StretchRequest.Relayed(
                request, request.ids() == null ? new SourcePacker().pack(Models.sources(Models.PALLET_LOOP)) : null));
        return Cbor.read(
                member.call(MemoryNetwork.peer(request.node()), Topic.EXPORT, message, Duration.ofSeconds(30))
                        .join(),
                StretchReply.class);
    }

    /**
     * Compares the files of many stretches with those that this machine makes alone, and returns how many each node has made. No node begins before
     * all have answered, and this machine's one thread waits until they have had their turn.
     */
    private Multiset<String> export(
            List<String> nodes, Function<StretchRequest, StretchReply> cluster, BooleanSupplier hadTurn) {
        StretchWriter alone = new GraphStretches(graph);
        Set<String> answered = ConcurrentHashMap.newKeySet();
        StretchWriter patient = Reflection.newProxy(StretchWriter.class, (_, method, arguments) -> {
            while (method.getName().equals("write") && !hadTurn.getAsBoolean()) {
                Thread.sleep(5);
            }
            return method.invoke(alone, arguments);
        });
        Function<StretchRequest, StretchReply> watched = request -> {
            while (request.ids() != null && answered.size() < nodes.size()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            }
            StretchReply reply = cluster.apply(request);
            if (!(reply instanceof StretchReply.Working)) {
                answered.add(request.node());
            }
            return reply;
        };
        try (SharedStretches shared = new SharedStretches(patient, watched, "job", means(), notes::add)) {
            int threads = shared.invite(nodes.stream()
                    .map(name -> new ClusterStatus.NodeStatus(
                            MemoryNetwork.peer(name), "", 1, 0, 0, 0, 0, 100, false, false))
                    .toList());
            List<IdRange> stretches = new IdRange(0, graph.states()).split(graph.states() / 40);

            assertThat(Parallel.map(stretches, threads, ids -> filesOf(shared, ids)))
                    .isEqualTo(
                            stretches.stream().map(ids -> filesOf(alone, ids)).toList());
            return shared.madeByNodes();
        }
    }

    private static List<Object> filesOf(StretchWriter writer, IdRange ids) {
        ByteArrayOutputStream states = new ByteArrayOutputStream();
        ByteArrayOutputStream edges = new ByteArrayOutputStream();
        try {
            ByteArrayOutputStream steps = new ByteArrayOutputStream();
            long edgeCount = writer.write(ids, states, edges, steps);
            return List.of(
                    ByteBuffer.wrap(states.toByteArray()),
                    ByteBuffer.wrap(edges.toByteArray()),
                    edgeCount,
                    ByteBuffer.wrap(steps.toByteArray()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private NumberedGraph.Means means() {
        return new NumberedGraph.Means(folder, 1, new MemoryPool(1 << 28));
    }
}
