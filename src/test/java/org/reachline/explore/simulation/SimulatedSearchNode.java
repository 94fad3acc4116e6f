package org.reachline.explore.simulation;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.explore.GraphShelf;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.explore.group.SearchLimits;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.node.ActorHost;
import org.reachline.explore.shard.StateSpaces;
import org.reachline.explore.worker.WorkerThread;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * One life of a node, from its start to its crash. It runs the real host, coordinator and workers on simulated time.
 */
final class SimulatedSearchNode implements SearchEnvironment {
    static final long MEMORY_BYTES = 1L << 30;

    private static final int STEP_MILLIS = 8;

    /** Work is slow, so that much happens during a small search. */
    private static final int WORK_MILLIS = 200;

    private static final int NETWORK_MILLIS = 40;
    private static final int STRAGGLER_MILLIS = 4000;
    private static final int ONE_STRAGGLER_IN = 40;

    final ActorHost host = new ActorHost(this);
    final SimulatedDisk disk;
    private final SearchSimulation world;
    private final SimulatedTimeline timeline;
    private final Peer self;
    private final MemoryPool memory = new MemoryPool(MEMORY_BYTES);

    /** How far each look at the clock moves it on. */
    private final long readingNanos;

    private long aheadNanos;
    private long pausedUntilNanos;
    private long occupiedUntilNanos;
    private long coordinatorOccupiedUntilNanos;
    private boolean workersHang;
    private boolean crashed;

    SimulatedSearchNode(SearchSimulation world, Peer self, SimulatedDisk disk, long readingNanos) {
        this.readingNanos = readingNanos;
        this.world = world;
        this.self = self;
        this.disk = disk;
        timeline = world.timeline;
    }

    void pause(long nanos) {
        pausedUntilNanos = timeline.nowNanos() + nanos;
    }

    /** Keeps its workers at one piece of work, while the rest of the node runs on. */
    void occupyWorkers(long nanos) {
        occupiedUntilNanos = timeline.nowNanos() + nanos;
    }

    /** Does the same with workers that use no processor time, as when they wait for a disk. */
    void hangWorkers(long nanos) {
        occupyWorkers(nanos);
        workersHang = true;
    }

    void occupyCoordinator(long nanos) {
        coordinatorOccupiedUntilNanos = timeline.nowNanos() + nanos;
    }

    /** Cuts the node off from its disk and the network for good. Its actors run on only to free their tables. */
    void crash() {
        crashed = true;
        disk.loseUnsynced();
        host.abortAll();
    }

    /** Whether it is running, and not paused. */
    boolean answers() {
        return !crashed && timeline.nowNanos() >= pausedUntilNanos;
    }

    boolean crashed() {
        return crashed;
    }

    /** Runs an action on this node after a delay, or after the pause that it then is in. */
    void later(long delayNanos, Runnable action) {
        timeline.after(delayNanos, () -> {
            if (timeline.nowNanos() < pausedUntilNanos) {
                later(pausedUntilNanos - timeline.nowNanos(), action);
            } else {
                action.run();
            }
        });
    }

    @Override
    public Peer self() {
        return self;
    }

    @Override
    public long nanoTime() {
        aheadNanos += readingNanos;
        return timeline.nowNanos() + aheadNanos;
    }

    @Override
    public int send(Peer to, Envelope envelope, Consumer<Throwable> onFailure) {
        byte[] bytes = Cbor.write(envelope);
        if (crashed) {
            return 0;
        }
        world.coverage.sending(envelope);
        if (!world.drops(envelope)) {
            SimulatedSearchNode receiver = world.node(to);
            int maxMillis = world.random.nextInt(ONE_STRAGGLER_IN) == 0 ? STRAGGLER_MILLIS : NETWORK_MILLIS;
            receiver.later(timeline.delayNanos(maxMillis), () -> {
                if (!receiver.crashed) {
                    receiver.host.deliver(Cbor.read(bytes, Envelope.class));
                }
            });
        } else if (world.random.nextBoolean()) {
            later(timeline.delayNanos(NETWORK_MILLIS), () -> onFailure.accept(new IOException("connection reset")));
        }
        return bytes.length;
    }

    @Override
    public RunFiles files(String run) {
        return new SimulatedFiles(world, this);
    }

    @Override
    public <T> CompletableFuture<T> onShelf(Function<GraphShelf, T> work) {
        return CompletableFuture.completedFuture(work.apply(GraphShelf.NONE));
    }

    @Override
    public MemoryPool memory() {
        return memory;
    }

    @Override
    public int mostThreads() {
        return world.threadsOfNodes;
    }

    @Override
    public SearchLimits limits() {
        return world.limits;
    }

    @Override
    public StateSpaces spaces() {
        return _ -> world.space;
    }

    @Override
    public void spawn(String name, Actor actor, JobBudget budget, Runnable afterwards) {
        Driver driver = new Driver(actor, afterwards);
        actor.wakeBy(() -> driver.stepAfter(0));
        actor.meterBy(
                actor instanceof WorkerThread
                        ? () -> workersHang ? 0 : timeline.nowNanos()
                        : () -> Math.min(timeline.nowNanos(), coordinatorOccupiedUntilNanos));
        driver.stepAfter(0);
    }

    private final class Driver {
        private final Actor actor;
        private final Runnable afterwards;
        private long dueNanos = Long.MAX_VALUE;
        private boolean working;
        private boolean ended;

        Driver(Actor actor, Runnable afterwards) {
            this.actor = actor;
            this.afterwards = afterwards;
        }

        void stepAfter(long restNanos) {
            long wantedNanos = timeline.nowNanos() + restNanos;
            if (!ended && wantedNanos < dueNanos) {
                dueNanos = wantedNanos;
                later(restNanos + timeline.delayNanos(working ? WORK_MILLIS : STEP_MILLIS), () -> step(wantedNanos));
            }
        }

        private void step(long wantedNanos) {
            if (ended || wantedNanos != dueNanos) {
                return;
            }
            long freeNanos = actor instanceof WorkerThread ? occupiedUntilNanos : coordinatorOccupiedUntilNanos;
            if (timeline.nowNanos() < freeNanos) {
                later(freeNanos - timeline.nowNanos(), () -> step(wantedNanos));
                return;
            }
            dueNanos = Long.MAX_VALUE;
            long restNanos = actor.doWork();
            working = restNanos == 0 && actor instanceof WorkerThread;
            ended = restNanos == Actor.ENDED;
            if (ended) {
                afterwards.run();
            } else {
                stepAfter(restNanos);
            }
        }
    }
}
