package org.reachline.cluster.engine;

import com.google.common.base.Ticker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.reachline.check.TaskSpaces;
import org.reachline.check.plan.Planner;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.NodeSpeed;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.coordinator.Coordinator;
import org.reachline.explore.node.NodeExplorer;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.OldModel;
import org.reachline.model.language.Sources;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.ReplicatedStore;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PartStore;

/** The engine of a real node. It keeps the store's entries and its checkpoints in one folder. Thread-safe. */
public final class CheckingEngine implements Engine, AutoCloseable {
    private final Peer self;
    private final MemoryPool memory;
    private final ReplicatedStore store;
    private final Planner planner;
    private final ParkedRuns parking;
    private final NodeExplorer explorer;
    private final DiskWatch disk;
    private final SpeedMeter speed;

    private final JobThreads jobThreads;
    private final LargeModels largeModels = new LargeModels(Runtime.getRuntime().maxMemory());

    private volatile List<Peer> storeNodes = List.of();

    /** Taken to be so until the leader has named the nodes, since many that start at once on one machine starve each other. */
    private volatile boolean sharesMachine = true;

    public CheckingEngine(Transport transport, Path folder, int threads, long memoryBytes) {
        self = transport.self();
        memory = MemoryPool.ofProcess(memoryBytes);
        FolderStore local = new FolderStore(folder.resolve("store"), FolderStore.DEFAULT_LIMIT_BYTES);
        store = ReplicatedStore.start(transport, local, () -> storeNodes);
        planner = new Planner(store, memory);
        parking = new ParkedRuns(memory);
        explorer = new NodeExplorer(
                transport,
                folder.resolve(DiskWatch.CHECKPOINTS),
                memory,
                new TaskSpaces(),
                new WholeGraphs(new PartStore(store)),
                threads);
        disk = new DiskWatch(folder, explorer::storedRuns, Ticker.systemTicker());
        speed = SpeedMeter.start(threads, () -> !explores() && memory.usedBytes() == 0, () -> sharesMachine);
        jobThreads = new JobThreads(threads, Ticker.systemTicker());
    }

    public MemoryPool memory() {
        return memory;
    }

    public ReplicatedStore store() {
        return store;
    }

    public GraphSource graphs() {
        return new PartStore(store);
    }

    @Override
    public void beginToLeave() {
        parking.beginToLeave();
        explorer.beginToLeave();
        store.beginToLeave();
    }

    @Override
    public boolean holdsWantedFiles() {
        boolean othersStay = storeNodes.stream().anyMatch(node -> !node.equals(self));
        return !store.isHandedOver()
                || (explorer.shouldLinger() && othersStay && !storedRuns().isEmpty());
    }

    @Override
    public Driver drive(JobSpec spec, Duration age, Duration spent, TaskRequests requests) {
        LargeModels.Seat seat = largeModels.seatFor(spec.owner(), requests::weigh);
        JobThreads.OfJob threads = spec.sources().areSmall()
                ? jobThreads.forShortText(() -> readBoth(spec.unpack().sources()), seat, age)
                : jobThreads.forLargeModel(seat, age);
        ClusterRunner runner = new ClusterRunner(
                spec.id(), requests, planner, threads.lookups(), new GraphRetries(store::isDisturbed));
        return new ClusterJob(spec, spent, runner, seat, threads.steps(), jobThreads::forOverdueJob).start(age);
    }

    private static void readBoth(Sources revision) {
        var _ = ModelReader.parse(revision);
        if (revision.against() != null) {
            var _ = ModelReader.parse(OldModel.of(revision));
        }
    }

    @Override
    public Coordinator start(AttemptSpec attempt, CheckpointLog checkpoints) {
        return new PlannedAttempt(
                attempt,
                planner::start,
                parking,
                assignment -> explorer.start(assignment, checkpoints),
                store::isDisturbed);
    }

    @Override
    public void keep(LeaderOrder.Keep order, CheckpointLog checkpoints) {
        explorer.keep(order.run(), order.number(), order.spares(), checkpoints);
    }

    @Override
    public void abort(String run, long attempt) {
        parking.abort(run, attempt);
        explorer.abort(run, attempt);
    }

    @Override
    public void interrupt(String run, long attempt) {
        explorer.interrupt(run, attempt);
    }

    @Override
    public Set<String> storedRuns() {
        return disk.storedRuns();
    }

    @Override
    public Set<String> parkedRuns() {
        return parking.tasks();
    }

    @Override
    public void discard(String run) {
        parking.discard(run);
        explorer.discard(run);
    }

    @Override
    public void doubt(Peer node) {
        store.doubt(node);
    }

    @Override
    public void useNodes(List<Peer> nodes, List<Peer> spared) {
        storeNodes = List.copyOf(nodes);
        sharesMachine = nodes.stream().anyMatch(node -> node.host().equals(self.host()) && node.port() != self.port());
        explorer.useStandIns(nodes, spared);
    }

    @Override
    public long usedMemoryBytes() {
        return memory.usedBytes();
    }

    @Override
    public long freeDiskBytes() {
        return disk.freeBytes();
    }

    @Override
    public NodeSpeed speed() {
        return speed.speed();
    }

    @Override
    public void afterPause(Runnable listener) {
        speed.afterPause(listener);
    }

    @Override
    public boolean explores() {
        return explorer.busy();
    }

    /** Ends its own work, and waits until its results are stored. It holds values for other nodes until it is closed. */
    public void finishWork() {
        speed.close();
        jobThreads.abandon();
        parking.endAll();
        disk.close();
        explorer.close();
        planner.close();
    }

    @Override
    public void close() {
        finishWork();
        store.close();
    }
}
