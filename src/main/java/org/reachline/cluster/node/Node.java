package org.reachline.cluster.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.reachline.catalog.CatalogMember;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.leftover.LeftoverExchange;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.export.GraphService;
import org.reachline.cluster.export.StretchRelay;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.JobService;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.store.Folders;
import org.reachline.platform.store.Store;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.states.part.PartStore;

/**
 * One running node. Thread-safe.
 *
 * <p>It joins the cluster by itself, and keeps trying for as long as it cannot. Stopping it at any moment, by {@link
 * #close} or by a kill, costs only time.
 */
public final class Node implements AutoCloseable {
    private static final String CATALOG_FOLDER = "catalog";
    private static final String LOCK_FILE = "lock";
    private static final long POLL_MILLIS = 1_000;
    private static final long FAREWELL_MILLIS = 300;

    /** Most supervisors kill a process 30 s after they have asked it to stop, or later. */
    public static final Duration HANDOVER = Duration.ofSeconds(25);

    private static final Duration HANDOVER_POLL = Duration.ofMillis(100);
    private static final Duration TIME_TO_HEAR_FAREWELLS = Duration.ofSeconds(2);

    private final Closer parts;
    private final CatalogMember catalog;
    private final EventLoop loop;
    private final Worker worker;
    private final JobService jobs;
    private final GraphService graphs;
    private final boolean isListed;
    private volatile boolean closed;

    private Node(NodeConfig config, Optional<List<String>> childCommand, Closer parts) throws IOException {
        this.parts = parts;
        lock(config.data());
        Peer self = config.self();
        isListed = config.cluster().lists(self);
        NettyTransport transport = own(new NettyTransport(
                self,
                new InetSocketAddress(config.listenHost(), self.port()),
                config.cluster().credentials()));
        // The child starts while the catalog does.
        ChildWorker child =
                childCommand.isPresent() ? own(new ChildWorker(config, transport, childCommand.get())) : null;
        catalog = own(CatalogMember.start(
                transport,
                config.data().resolve(CATALOG_FOLDER),
                config.cluster().listing()));
        Store store;
        if (child == null) {
            WorkerParts work = own(new WorkerParts(config, transport));
            loop = own(new EventLoop(transport));
            worker = work.startWorker(loop, false);
            store = work.store();
        } else {
            loop = own(new EventLoop(transport));
            worker = child;
            store = child.store();
        }
        LeftoverExchange leftovers = own(LeftoverExchange.start(
                transport,
                catalog.leftovers(),
                () -> catalog.leader()
                        .filter(leader -> !leader.name().equals(self.name()))
                        .isPresent()));
        Roles roles = new Roles(self, catalog, leftovers, worker, loop, LedgerLimits.DEFAULT);
        transport.serve(Topic.SCHEDULE, new RequestServer(loop, roles, catalog::caughtUp, catalog::slack)::serve);
        jobs = new RemoteJobService(
                transport,
                () -> catalog.isMember() ? catalog.leader() : worker.leader(),
                catalog::isInCatalog,
                catalog::listedMembers,
                catalog::slack);
        graphs = new StretchRelay(transport, jobs, new PartStore(store));
        transport.converse(Topic.SCHEDULE, loop.start(roles));
    }

    /** Prepares the folder of one of a new cluster's catalog members. This is done once, before its first start. */
    public static void formCatalog(ClusterFile cluster, Path data) throws IOException {
        cluster.credentials().requireOperator();
        try (FileChannel lock = lockFile(data)) {
            checkArgument(lock.tryLock() != null, "a node is running on %s; stop that node first", data);
            CatalogMember.form(data.resolve(CATALOG_FOLDER), cluster.listing());
        }
    }

    public static boolean holdsCatalog(Path data) throws IOException {
        return CatalogMember.hasCopyIn(data.resolve(CATALOG_FOLDER));
    }

    /** Tells whether a catalog was put into an empty data folder, as a restore does, and no node has run there since. */
    public static boolean holdsBackup(Path data) throws IOException {
        return holdsCatalog(data) && !Folders.exists(data.resolve(LOCK_FILE));
    }

    /** Returns the default label of this machine. */
    public static String hostName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException unresolvable) {
            // The JDK gives the name only if it has an address.
            try {
                return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
            } catch (IOException e) {
                throw new IllegalArgumentException("this machine's name is unknown: give --name and --machine", e);
            }
        }
    }

    /** Starts a node that works in this process. */
    public static Node start(NodeConfig config) throws IOException {
        return start(config, Optional.empty());
    }

    /** Starts a node whose jobs cannot end this process. The command must start one that calls {@link WorkProcess#run}. */
    public static Node startWithChild(NodeConfig config, List<String> command) throws IOException {
        return start(config, Optional.of(command));
    }

    private static Node start(NodeConfig config, Optional<List<String>> childCommand) throws IOException {
        Closer parts = Closer.create();
        try {
            return new Node(config, childCommand, parts);
        } catch (IOException | RuntimeException failure) {
            parts.close();
            throw failure;
        }
    }

    /** Returns the cluster's jobs. */
    public JobService jobs() {
        return jobs;
    }

    /** Returns what an export needs of the cluster. */
    public GraphService graphs() {
        return graphs;
    }

    /** Whether this node has no part in any job, nor in the catalog. */
    public boolean idle() {
        return worker.idle() && !catalog.isMember();
    }

    /** Whether this node is a member that has caught up and follows a leader, so that the catalog can count on it. */
    public boolean isReadyMember() {
        return catalog.caughtUp() && worker.hearsLeader();
    }

    /** Completes when this node is a member of the catalog, or a former one that its connection file names. For most nodes that is never. */
    public CompletableFuture<Void> whenClientsMayAsk() {
        CompletableFuture<Void> joined = new CompletableFuture<>();
        pollMembership(joined);
        return joined;
    }

    /**
     * Tells the leader that this process was told to end, and waits while the leader moves its work to other nodes and those read its checkpoints. It gives up
     * after {@link #HANDOVER}, or when no leader is heard for longer than an election takes. The rest is then taken from checkpoints.
     */
    public void handOver() {
        Stopwatch watch = Stopwatch.createStarted();
        boolean mayBeNeeded = false;
        worker.beginToLeave();
        do {
            mayBeNeeded = mayBeNeeded || catalog.mayBeNeededForHandOver();
            // A new leader must hear it too.
            sayFarewell(false);
            Uninterruptibles.sleepUninterruptibly(HANDOVER_POLL);
        } while (!closed
                && (worker.isHandingOver() || (mayBeNeeded && catalogNeedsMe(watch.elapsed())))
                && watch.elapsed().compareTo(HANDOVER) < 0);
        worker.end();
    }

    /** If a whole cluster is stopped, its stand-ins are removed first, so that the named members can start again without them. */
    private boolean catalogNeedsMe(Duration waited) {
        return waited.compareTo(TIME_TO_HEAR_FAREWELLS) < 0 || catalog.isNeededForHandOver();
    }

    /** Tells the leader that this process ends by a failure, unless its disk or network is the cause and not its work. */
    public void announceFailure(Throwable failure) {
        if (WorkerParts.mayHaveCaused(failure)) {
            sayFarewell(true);
        }
    }

    @Override
    public void close() throws IOException {
        closed = true;
        parts.close();
    }

    private void sayFarewell(boolean failed) {
        worker.sayFarewell(failed, (leader, farewell) -> {
            try {
                Uninterruptibles.getUninterruptibly(
                        loop.deliver(leader, farewell), FAREWELL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (ExecutionException | TimeoutException _) {
                // The leader then takes it for a crash.
            }
        });
    }

    private void pollMembership(CompletableFuture<Void> joined) {
        if (catalog.isMember() || (isListed && catalog.isFormerMember())) {
            joined.complete(null);
        } else if (!closed) {
            ThreadPools.delaying(Duration.ofMillis(POLL_MILLIS)).execute(() -> pollMembership(joined));
        }
    }

    private void lock(Path data) throws IOException {
        FileChannel file = own(lockFile(data));
        boolean locked;
        try {
            locked = file.tryLock() != null;
        } catch (IOException failure) {
            throw new IOException(
                    "cannot lock the data folder %s, so give one on a local disk: %s"
                            .formatted(data, failure.getMessage()),
                    failure);
        }
        if (!locked) {
            throw new IOException("another node is using " + data);
        }
    }

    /** Every release has left this file in the data folder, so an unmarked copy in a folder without it was restored. */
    private static FileChannel lockFile(Path data) throws IOException {
        Files.createDirectories(data);
        if (!Folders.exists(data.resolve(LOCK_FILE))) {
            new CatalogFolder(data.resolve(CATALOG_FOLDER)).marks().ruleOutUpgrade();
        }
        return FileChannel.open(data.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.register(() -> {
            try {
                part.close();
            } catch (Exception failure) {
                throw new IOException("could not stop the node cleanly", failure);
            }
        });
        return part;
    }
}
