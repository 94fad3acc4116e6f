package org.reachline.cluster.node;

import com.google.common.reflect.Reflection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.worker.Engine;
import org.reachline.cluster.worker.NodeWorker;
import org.reachline.platform.transport.Peer;

/** A machine with a disk, and the real {@link Roles} in a process that can be paused, killed and started again. */
final class SimulatedNode {
    private static final long BYTES_PER_CORE = 3L << 30;
    private static final long TICK_MILLIS = 100;
    private static final long WARM_UP_MILLIS = 500;

    final Peer peer;
    final Set<String> storedRuns = new HashSet<>();

    /** The nodes that hold the store, as it was last told. */
    List<Peer> storeNodes = List.of();

    /** Whether its next process works in a child. */
    boolean hasChild;

    boolean diskFull;
    long extraMemoryBytes;

    /** What it tells the leader that it holds, beyond the states of its attempts. */
    long furtherUsedBytes;

    /** The memory of the tables that ended attempts have left it, by their numbers. It holds them until it is told to drop them. */
    final Map<Long, Long> leftTableBytes = new HashMap<>();

    boolean diskHangs;
    boolean heapFull;
    long freeDiskBytes = Long.MAX_VALUE;
    double processorSpeed = 1;

    /** What it tells the leader of its speed. */
    double measuredSpeed = 1;

    double readNanos = 150;

    /** The models that do not fit in its heap. */
    final Set<String> tooLarge = new HashSet<>();

    /** Those that fit only while it drives no other. */
    final Set<String> fitsOnlyAlone = new HashSet<>();

    /** Those that weigh as much, but do not fill the heap. */
    final Set<String> heavy = new HashSet<>();

    /** The models of the drivers that it has started, and that have not ended. */
    final List<String> driven = new ArrayList<>();

    /** What its next process is started with. */
    String release = "simulated";

    boolean hasOtherProtocols;

    String catalogId = "";
    long retentionMillis;
    int drives;

    Engine.TaskRequests lastDriver;

    /** How many more orders to drive a job, and to start an attempt, throw. */
    int failingDrives;

    int failingStarts;
    private final Simulation simulation;
    private final int threads;
    private Life life;

    SimulatedNode(Simulation simulation, Peer peer, int threads) {
        this.simulation = simulation;
        this.peer = peer;
        this.threads = threads;
        hasChild = simulation.members.contains(peer);
        life = new Life(null);
    }

    long memoryBytes() {
        return threads * BYTES_PER_CORE + extraMemoryBytes;
    }

    Life life() {
        return life;
    }

    /** Returns the leader that its worker hears. */
    Optional<Peer> leader() {
        return life.roles.leader();
    }

    void crash() {
        life.alive = false;
        simulation.catalog.crash(peer);
    }

    /** Ends the process while its machine stays up, which closes its links. */
    void kill() {
        crash();
        life.hungUp = true;
    }

    /** Ends the process as a signal to stop does. */
    void stop() {
        killAfterFarewell(false);
    }

    /** Says that it is being stopped, and goes on. */
    void announceStop() {
        life.worker.sayFarewell(false, life::send);
    }

    boolean expectsLeader() {
        return life.worker.expectsLeader();
    }

    /** Tells whether it is empty. */
    boolean drain() {
        return life.worker.drain();
    }

    /** Ends the process as the failure of one of its threads does. */
    void breakDown() {
        killAfterFarewell(true);
    }

    void restart() {
        crash();
        life = new Life(null);
    }

    /** Ends the process that does the work, as a job may. A member tells the leader of that, and starts another at once. */
    void endWork(Consumer<SimulatedNode> ending) {
        if (!life.isChild) {
            ending.accept(this);
            return;
        }
        life.worker
                .latestOffer()
                .ifPresent(offer -> life.send(offer.leader(), new Packet.Farewell(offer.session(), true)));
        simulation.time.pass(10);
        Life ended = life;
        ended.alive = false;
        life = new Life(ended.parent);
    }

    void pause(long millis) {
        life.pausedUntilMillis = Math.max(life.pausedUntilMillis, simulation.time.nowMillis() + millis);
    }

    private void killAfterFarewell(boolean failed) {
        life.worker.sayFarewell(failed, life::send);
        crash();
        simulation.time.pass(10);
        kill();
    }

    /** What a member keeps when its child ends. It passes each call on to the latest. */
    private static final class Parent {
        Life life;
        Roles roles;

        <T> T view(Class<T> type, Supplier<T> latest) {
            return Reflection.newProxy(type, (_, method, arguments) -> method.invoke(latest.get(), arguments));
        }
    }

    /** One process. Its events run in order, and not while it is paused. */
    final class Life implements ClusterEnvironment {
        /** The processor time that each parked run still needs. */
        final Map<String, Double> parked = new HashMap<>();

        final Roles roles;
        final String build = release;

        /** The threads that each attempt has here. */
        final Map<SimulatedAttempt, Integer> seated = new HashMap<>();

        private final boolean isChild = hasChild;
        private final Parent parent;
        private final NodeWorker worker;
        private final Queue<Runnable> ready = new ArrayDeque<>();
        private boolean alive = true;
        private long pausedUntilMillis;
        private long readingUntilMillis;
        private boolean compiled;
        private boolean hungUp;

        private Life(Parent survivor) {
            worker = new NodeWorker(
                    new Report.Hello(peer, threads, memoryBytes(), release, retentionMillis, isChild),
                    simulation.members,
                    simulation.time.random.nextLong(),
                    new SimulatedEngine(simulation, this),
                    this);
            parent = survivor == null ? new Parent() : survivor;
            parent.life = this;
            if (survivor == null) {
                parent.roles = new Roles(
                        peer,
                        simulation.catalog.viewOf(peer, catalogId),
                        SimulatedCatalog.NO_LEFTOVERS,
                        isChild
                                ? parent.view(Worker.class, () -> new OwnWorker(parent.life.worker, parent.life))
                                : new OwnWorker(worker, this),
                        isChild ? parent.view(ClusterEnvironment.class, () -> parent.life) : this,
                        simulation.limits);
            }
            roles = parent.roles;
            after(simulation.time.random.nextLong(TICK_MILLIS), this::tick);
        }

        SimulatedNode node() {
            return SimulatedNode.this;
        }

        /** Returns the speed of each of its busy threads, where 1 is that of an average core with nothing else to do. */
        double speed() {
            seated.keySet().removeIf(attempt -> !attempt.running());
            double load = nowMillis() < readingUntilMillis ? 1 : 0;
            for (int held : seated.values()) {
                load += held;
            }
            return processorSpeed / Math.max(1, load / threads);
        }

        long usedBytes() {
            return seated.keySet().stream()
                    .filter(SimulatedAttempt::running)
                    .mapToLong(attempt -> attempt.bytesOn(this))
                    .sum();
        }

        /** Returns the time that compiling adds to a task: much to the first of a process, and none to the others. */
        long warmUpMillis() {
            boolean cold = !compiled;
            compiled = true;
            return cold ? WARM_UP_MILLIS : 0;
        }

        /** Reads a model after those that it is reading, and then carries on. */
        void read(Runnable then) {
            readingUntilMillis = Math.max(readingUntilMillis, nowMillis()) + simulation.readingMillis / threads;
            after(readingUntilMillis - nowMillis(), then);
        }

        boolean hungUp() {
            return hungUp;
        }

        boolean alive() {
            return alive;
        }

        boolean active() {
            return alive && nowMillis() >= pausedUntilMillis;
        }

        void after(long millis, Runnable action) {
            simulation.time.after(millis, () -> execute(action));
        }

        @Override
        public void execute(Runnable action) {
            if (alive && ready.add(action) && ready.size() == 1) {
                simulation.time.after(0, this::runBatch);
            }
        }

        @Override
        public long nowMillis() {
            return simulation.time.nowMillis();
        }

        @Override
        public long wallMillis() {
            return nowMillis();
        }

        @Override
        public int windowMessages() {
            return simulation.windowMessages > 0
                    ? simulation.windowMessages
                    : ClusterEnvironment.super.windowMessages();
        }

        @Override
        public boolean heapFull() {
            return heapFull;
        }

        @Override
        public void send(Peer to, Packet packet) {
            simulation.dialed.add(new Simulation.Link(SimulatedNode.this, simulation.node(to)));
            simulation.send(SimulatedNode.this, simulation.node(to), packet);
        }

        @Override
        public CompletableFuture<Boolean> isListening(Peer other) {
            SimulatedNode node = simulation.node(other);
            return CompletableFuture.completedFuture(node.life().alive()
                    && !simulation.isCut(SimulatedNode.this, node)
                    && !simulation.isCut(node, SimulatedNode.this));
        }

        private void runBatch() {
            if (active()) {
                List<Runnable> batch = List.copyOf(ready);
                ready.clear();
                batch.forEach(Runnable::run);
                roles.flush();
            } else if (alive) {
                simulation.time.after(pausedUntilMillis - nowMillis(), this::runBatch);
            }
        }

        private void tick() {
            roles.tick();
            after(TICK_MILLIS, this::tick);
        }
    }
}
