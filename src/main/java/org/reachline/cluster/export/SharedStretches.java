package org.reachline.cluster.export;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Queues;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.check.export.parquet.StretchWriter;
import org.reachline.cluster.ClusterStatus;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.store.ScratchFile;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedGraph;

/**
 * Has each stretch's files made by whichever thread is free: one of this machine, or one of a node that has loaded the graph. A node that
 * fails is asked no more, and its stretches go to others. So an export needs nothing of the cluster once it has loaded the graph itself.
 */
public final class SharedStretches implements StretchWriter, AutoCloseable {
    /** All their files pass through one member and into one folder. */
    private static final int MOST_NODE_THREADS = 256;

    private static final Duration LONGEST_REQUEST = Duration.ofSeconds(30);
    private static final int MOST_SLOWNESS = 10;
    private static final int COPIED_BYTES = 1 << 20;
    private static final Duration POLL = Duration.ofMillis(50);

    private final StretchWriter own;
    private final Function<StretchRequest, StretchReply> cluster;
    private final String job;
    private final Path scratchFolder;
    private final Consumer<String> notes;

    /** One for each free thread: its node's name, or nothing for this machine. */
    private final BlockingQueue<Optional<String>> free = new LinkedBlockingQueue<>();

    private final Set<String> failed = ConcurrentHashMap.newKeySet();
    private final Multiset<String> made = ConcurrentHashMultiset.create();
    private final ExecutorService requests = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("stretch-", 0).factory());

    /** How long a node may take over a stretch. It grows with the time that this machine takes. */
    private final LongAccumulator patienceNanos = new LongAccumulator(Math::max, LONGEST_REQUEST.toNanos());

    private int threads;

    /**
     * @param job one whose model has the graph
     * @param means this machine's
     * @param notes hears of each node that fails
     */
    public SharedStretches(
            StretchWriter own,
            Function<StretchRequest, StretchReply> cluster,
            String job,
            NumberedGraph.Means means,
            Consumer<String> notes) {
        this.own = own;
        this.cluster = cluster;
        this.job = job;
        this.notes = notes;
        scratchFolder = means.scratchFolder();
        threads = means.walkers();
        free.addAll(Collections.nCopies(threads, Optional.empty()));
    }

    /** Has the nodes with idle threads load the graph, in the background. Returns how many stretches may then be under way in all. */
    public int invite(List<ClusterStatus.NodeStatus> nodes) {
        int left = MOST_NODE_THREADS;
        for (ClusterStatus.NodeStatus node : nodes) {
            int idle = Math.min(left, node.threads() - node.busyThreads());
            if (idle > 0) {
                left -= idle;
                threads += idle;
                requests.execute(() -> prepare(node.peer().name(), idle));
            }
        }
        return threads;
    }

    /** Returns how many stretches each node has made. */
    public Multiset<String> madeByNodes() {
        return ImmutableMultiset.copyOf(made);
    }

    @Override
    public String graph() {
        return own.graph();
    }

    @Override
    public long states() {
        return own.states();
    }

    @Override
    public long estimateBytes() {
        return own.estimateBytes();
    }

    @Override
    public long write(IdRange ids, OutputStream states, OutputStream edges, OutputStream steps) throws IOException {
        while (true) {
            Optional<String> thread = takeThread();
            try {
                Optional<Long> edgeCount = thread.isEmpty()
                        ? Optional.of(writeHere(ids, states, edges, steps))
                        : fetch(thread.orElseThrow(), ids, List.of(states, edges, steps));
                if (edgeCount.isPresent()) {
                    return edgeCount.orElseThrow();
                }
            } finally {
                free.add(thread);
            }
        }
    }

    @Override
    public void close() {
        requests.shutdownNow();
    }

    private Optional<String> takeThread() {
        while (true) {
            Interruption.poll();
            List<Optional<String>> taken = new ArrayList<>();
            Queues.drainUninterruptibly(free, taken, 1, POLL);
            if (!taken.isEmpty() && taken.getFirst().filter(failed::contains).isEmpty()) {
                return taken.getFirst();
            }
        }
    }

    private long writeHere(IdRange ids, OutputStream states, OutputStream edges, OutputStream steps)
            throws IOException {
        long startNanos = System.nanoTime();
        long edgeCount = own.write(ids, states, edges, steps);
        patienceNanos.accumulate(MOST_SLOWNESS * (System.nanoTime() - startNanos));
        return edgeCount;
    }

    private void prepare(String node, int idleThreads) {
        if (ask(new StretchRequest(node, job, graph(), null, 0)) instanceof StretchReply.Loaded) {
            free.addAll(Collections.nCopies(idleThreads, Optional.of(node)));
        }
    }

    /** Writes to the streams only once it has all files whole, and then returns the number of edges. */
    private Optional<Long> fetch(String node, IdRange ids, List<OutputStream> files) throws IOException {
        long[] lengths = new long[files.size()];
        try (ScratchFile bytes = new ScratchFile(scratchFolder)) {
            while (ask(new StretchRequest(node, job, graph(), ids, bytes.length()))
                    instanceof StretchReply.Bytes next) {
                bytes.append(ByteBuffer.wrap(next.bytes()));
                lengths[next.file()] += next.bytes().length;
                if (next.edges() != null) {
                    long start = 0;
                    for (int file = 0; file < lengths.length; start += lengths[file++]) {
                        copy(bytes, start, start + lengths[file], files.get(file));
                    }
                    made.add(node);
                    return Optional.of(next.edges());
                }
            }
            return Optional.empty();
        }
    }

    /** Asks until the node is no longer working on it. */
    private StretchReply ask(StretchRequest request) {
        StretchReply reply;
        long startNanos = System.nanoTime();
        do {
            boolean overdue = request.ids() != null && System.nanoTime() - startNanos > patienceNanos.get();
            reply = overdue ? new StretchReply.Declined("it is too slow") : askOnce(request);
        } while (reply instanceof StretchReply.Working);
        if (reply instanceof StretchReply.Declined(String cause)
                && failed.add(request.node())
                && !requests.isShutdown()) {
            notes.accept("going on without the node " + request.node() + ": " + cause);
        }
        return reply;
    }

    /** A cluster that is out of reach is tried for minutes, in which the stretch would wait. */
    private StretchReply askOnce(StretchRequest request) {
        Interruption.poll();
        try {
            return CompletableFuture.supplyAsync(() -> cluster.apply(request), requests)
                    .completeOnTimeout(
                            new StretchReply.Declined("the cluster does not answer"),
                            LONGEST_REQUEST.toMillis(),
                            TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException | RejectedExecutionException failure) {
            return new StretchReply.Declined(
                    String.valueOf(Completions.unwrap(failure).getMessage()));
        }
    }

    private static void copy(ScratchFile file, long first, long end, OutputStream output) throws IOException {
        for (long start = first; start < end; start += COPIED_BYTES) {
            output.write(file.read(start, (int) Math.min(COPIED_BYTES, end - start)));
        }
    }
}
