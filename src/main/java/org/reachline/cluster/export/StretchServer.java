package org.reachline.cluster.export;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.SchedulingThread;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.states.part.GraphSource;

/**
 * A node's part in exports. It holds one graph at a time, and lets go of it when nobody has asked for a while. Thread-safe.
 *
 * <p>Whatever goes wrong here only makes the node decline, since the command can make every file itself.
 */
public final class StretchServer implements AutoCloseable {
    private static final Duration IDLE = Duration.ofSeconds(20);

    /** Another graph may take the place of one that nobody has asked for in this time. Whoever exports one asks more often. */
    private static final Duration UNUSED = StretchRequest.WAIT.multipliedBy(2);

    private final GraphSource graphs;
    private final NumberedGraph.Means means;

    /** Takes requests in, reads the files and closes the graphs, so that no I/O thread waits for a disk. */
    private final ScheduledExecutorService desk = new SchedulingThread("export");

    private @Nullable LoadedGraph held;
    private long askedNanos;

    public StretchServer(Transport transport, GraphSource graphs, NumberedGraph.Means means) {
        this.graphs = graphs;
        this.means = means;
        transport.serve(
                Topic.EXPORT,
                message -> CompletableFuture.completedFuture(message)
                        .thenComposeAsync(bytes -> answer(Cbor.read(bytes, StretchRequest.Relayed.class)), desk)
                        .exceptionally(failure -> new StretchReply.Declined(
                                Completions.unwrap(failure).toString()))
                        .thenApply(Cbor::write));
        var _ = desk.scheduleWithFixedDelay(() -> dropIfUnusedFor(IDLE), 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        desk.execute(() -> dropIfUnusedFor(Duration.ZERO));
        desk.close();
    }

    private CompletableFuture<StretchReply> answer(StretchRequest.Relayed relayed) {
        StretchRequest request = relayed.request();
        if (held != null && !held.digest.equals(request.graph())) {
            dropIfUnusedFor(UNUSED);
        }
        if (held == null && relayed.sources() != null) {
            held = new LoadedGraph(request.graph(), relayed.sources(), graphs, means);
        }
        LoadedGraph graph = held;
        if (graph == null || !graph.digest.equals(request.graph())) {
            return CompletableFuture.completedFuture(new StretchReply.Declined("it does not hold this graph"));
        }
        askedNanos = System.nanoTime();
        IdRange ids = request.ids();
        CompletableFuture<StretchReply> reply = ids == null
                ? graph.loading().thenApply(_ -> new StretchReply.Loaded())
                : graph.making(ids).thenApply(_ -> new StretchReply.Loaded());
        return reply.completeOnTimeout(
                        new StretchReply.Working(), StretchRequest.WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApplyAsync(
                        state -> ids == null || state instanceof StretchReply.Working
                                ? state
                                : graph.take(ids, request.offset()),
                        desk);
    }

    private void dropIfUnusedFor(Duration time) {
        if (held != null
                && (System.nanoTime() - askedNanos >= time.toNanos()
                        || held.loading().isCompletedExceptionally())) {
            held.close();
            held = null;
        }
    }
}
