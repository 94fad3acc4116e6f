package org.reachline.explore.node;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.GraphShelf;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.explore.group.SearchLimits;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.shard.StateSpaces;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/**
 * One node's part in exploration: a thread for each actor, files on its disk, and messages over its transport. Thread-safe.
 *
 * <p>Only a group's first node is told to start. The others join when its messages reach them, and leave when it ends,
 * falls silent or is followed by a later attempt.
 */
public final class NodeExplorer implements AutoCloseable {
    private static final int DISK_THREADS = 8;
    private static final int SYNC_THREADS = 16;

    /** Operations on sets recurse once for each clock, and the search for steps once for each rival. */
    private static final long STACK_BYTES = 256L << 20;

    private final Transport transport;
    private final RunFolders folders;
    private final CopyChoice keepers;
    private final Departure departure = new Departure();
    private final MemoryPool memory;
    private final StateSpaces spaces;
    private final GraphShelf shelf;
    private final int threads;
    private final ExecutorService keeping = ThreadPools.queueing("explore-keep-", DISK_THREADS);
    private final ExecutorService disk = ThreadPools.queueing("explore-disk-", DISK_THREADS);
    private final ExecutorService syncs = ThreadPools.queueing("explore-sync-", SYNC_THREADS);
    private final DiskQueue queue = new DiskQueue(disk);
    private final ActorHost host = new ActorHost(new Node());

    /** Its owners keep and find graphs on a shelf, and may have up to so many threads. */
    public NodeExplorer(
            Transport transport, Path folder, MemoryPool memory, StateSpaces spaces, GraphShelf shelf, int threads) {
        this(transport, new RunFolders(folder), memory, spaces, shelf, threads);
    }

    NodeExplorer(
            Transport transport,
            RunFolders folders,
            MemoryPool memory,
            StateSpaces spaces,
            GraphShelf shelf,
            int threads) {
        this.shelf = shelf;
        this.threads = threads;
        this.transport = transport;
        this.memory = memory;
        this.spaces = spaces;
        this.folders = folders;
        keepers = new CopyChoice(transport.self());
        transport.listen(Topic.EXPLORE, payload -> host.deliver(Cbor.read(payload, Envelope.class)));
        transport.serve(Topic.SEGMENTS, new FileServer(folders, departure, disk, syncs)::serve);
    }

    /** Names all nodes of the cluster, which may keep copies of checkpoints when those of an attempt do not. The {@code spared} ones come last. */
    public void useStandIns(List<Peer> nodes, List<Peer> spared) {
        keepers.useStandIns(nodes, spared);
    }

    /** Notes that this node is being stopped, so that its copies of checkpoints no longer count. */
    public void beginToLeave() {
        departure.begin();
    }

    /** Tells whether others may yet come for the files of a node that is leaving. */
    public boolean shouldLinger() {
        return departure.shouldLinger();
    }

    /** Starts an attempt whose first member is this node, from the newest checkpoint in the log that is still whole. */
    public Exploration start(Assignment assignment, CheckpointLog checkpoints) {
        return host.start(assignment, checkpoints);
    }

    /** See {@link ActorHost#keep}. */
    public void keep(String run, long number, List<Peer> spares, CheckpointLog checkpoints) {
        host.keep(run, number, spares, checkpoints);
    }

    /** Ends this node's part in a run's attempts up to this one, now, and frees their memory. */
    public void abort(String run, long attempt) {
        host.abort(run, attempt);
    }

    /** Does the same, but keeps their tables for a short while, so that the next attempt can go on with them. */
    public void interrupt(String run, long attempt) {
        host.interrupt(run, attempt);
    }

    /** Returns the runs that have files on this node, or throws {@link java.io.UncheckedIOException}. */
    public Set<String> storedRuns() {
        return folders.runs();
    }

    /** Deletes this node's files of a run that will not be resumed. */
    public void discard(String run) {
        host.discard(run);
        departure.noteClaim(run, false);
        disk.execute(() -> folders.discard(run));
    }

    /** Tells whether a coordinator or a worker is at work here. */
    public boolean busy() {
        return host.busy();
    }

    /** Waits for the writes and deletions that a run's workers have left behind. */
    void awaitDisk(String run) {
        queue.drained(run).join();
    }

    /** Ends all attempts, and waits for the disk. */
    @Override
    public void close() {
        host.abortAll();
        disk.close();
        syncs.close();
        keeping.close();
    }

    private final class Node implements SearchEnvironment {
        @Override
        public Peer self() {
            return transport.self();
        }

        @Override
        public long nanoTime() {
            return System.nanoTime();
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // Only the failure matters.
        public int send(Peer to, Envelope envelope, Consumer<Throwable> onFailure) {
            byte[] payload = Cbor.write(envelope);
            transport.send(to, Topic.EXPLORE, payload).whenComplete((_, error) -> {
                if (error != null) {
                    onFailure.accept(error);
                }
            });
            return payload.length;
        }

        @Override
        public RunFiles files(String run) {
            return new CopiedFiles(run, folders, transport, keepers, departure, queue.of(run), syncs);
        }

        @Override
        public <T> CompletableFuture<T> onShelf(Function<GraphShelf, T> work) {
            return CompletableFuture.supplyAsync(() -> work.apply(shelf), keeping);
        }

        @Override
        public MemoryPool memory() {
            return memory;
        }

        @Override
        public int mostThreads() {
            return threads;
        }

        @Override
        public SearchLimits limits() {
            return SearchLimits.DEFAULT;
        }

        @Override
        public StateSpaces spaces() {
            return spaces;
        }

        @Override
        public void spawn(String name, Actor actor, JobBudget budget, Runnable afterwards) {
            Thread thread = Thread.ofPlatform()
                    .daemon()
                    .name("explore-" + name)
                    .stackSize(STACK_BYTES)
                    .unstarted(() -> budget.run(() -> drive(actor, afterwards)));
            actor.wakeBy(() -> LockSupport.unpark(thread));
            actor.meterBy(() -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
            ThreadStarter.start(thread);
        }

        private static void drive(Actor actor, Runnable afterwards) {
            try {
                for (long restNanos; (restNanos = actor.doWork()) != Actor.ENDED; ) {
                    LockSupport.parkNanos(restNanos);
                }
            } finally {
                afterwards.run();
            }
        }
    }
}
