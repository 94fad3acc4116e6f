package org.reachline.cluster.node;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.JobWork;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.plan.RaceTerms;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.NodeSpeed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.coordinator.Coordinator;
import org.reachline.model.canonical.TaskQuestions;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/** An engine whose jobs are lists of {@link SimulatedTask}, and whose results add up their answers. */
final class SimulatedEngine implements Engine {
    private static final long ROOM_BYTES = 1 << 30;

    private final Simulation simulation;
    private final SimulatedNode.Life life;
    private final Set<Long> keeping = new HashSet<>();

    SimulatedEngine(Simulation simulation, SimulatedNode.Life life) {
        this.simulation = simulation;
        this.life = life;
    }

    @Override
    public Driver drive(JobSpec job, Duration age, Duration spent, TaskRequests requests) {
        life.node().drives++;
        life.node().lastDriver = requests;
        if (life.node().failingDrives-- > 0) {
            throw new OutOfMemoryError("Java heap space");
        }
        if (life.node().tooLarge.contains(job.model())
                || (life.node().fitsOnlyAlone.contains(job.model())
                        && !life.node().driven.isEmpty())) {
            return new Driver(CompletableFuture.failedFuture(new OutOfMemoryError("Java heap space")), () -> {});
        }
        CompletableFuture<Void> read = new CompletableFuture<>();
        life.read(() -> {
            boolean heavy = life.node().fitsOnlyAlone.contains(job.model())
                    || life.node().heavy.contains(job.model());
            requests.weigh(heavy ? 2 * ROOM_BYTES : 1, ROOM_BYTES);
            read.complete(null);
        });
        CompletableFuture<JobEnding> ending = read.thenCompose(_ -> pursue(job, requests));
        life.node().driven.add(job.model());
        var _ = ending.whenComplete((_, _) -> life.node().driven.remove(job.model()));
        Result cancelled = new Result.Unanswered(job.model(), job.id(), Status.FAILED, "its driver was stopped");
        if (job.options().timeLimitMillis() > 0) {
            Result late = new Result.Unanswered(job.model(), job.id(), Status.FAILED, "its time limit has passed");
            life.after(
                    Math.max(0, job.options().timeLimitMillis() - spent.toMillis()),
                    () -> ending.complete(JobEnding.of(late)));
        }
        return new Driver(ending, () -> ending.complete(JobEnding.of(cancelled)));
    }

    @Override
    public Coordinator start(AttemptSpec attempt, CheckpointLog checkpoints) {
        if (life.node().failingStarts-- > 0) {
            throw new StackOverflowError();
        }
        SimulatedAttempt started = new SimulatedAttempt(simulation, life, attempt, checkpoints);
        simulation.attempts.add(started);
        return started;
    }

    /** Commits the checkpoint again whenever a node has died. */
    @Override
    public void keep(LeaderOrder.Keep order, CheckpointLog checkpoints) {
        keeping.add(order.number());
        watch(order, checkpoints, 0);
    }

    private void watch(LeaderOrder.Keep order, CheckpointLog checkpoints, long deadBefore) {
        if (!keeping.contains(order.number())) {
            return;
        }
        long dead =
                simulation.nodes.stream().filter(node -> !node.life().alive()).count();
        if (dead > deadBefore) {
            SimulatedAttempt.Count saved = Cbor.read(checkpoints.entries().getFirst(), SimulatedAttempt.Count.class);
            var _ = checkpoints.commit(
                    Cbor.write(new SimulatedAttempt.Count(order.number(), saved.states(), saved.searchedMillis())));
        }
        life.after(3_000, () -> watch(order, checkpoints, dead));
    }

    @Override
    public void abort(String run, long attempt) {
        keeping.remove(attempt);
        life.node().leftTableBytes.remove(attempt);
    }

    @Override
    public void interrupt(String run, long attempt) {
        keeping.remove(attempt);
    }

    @Override
    public Set<String> storedRuns() {
        return life.node().storedRuns;
    }

    @Override
    public void discard(String run) {
        life.node().storedRuns.remove(run);
    }

    @Override
    public void useNodes(List<Peer> store, List<Peer> spared) {
        life.node().storeNodes = store;
    }

    @Override
    public long usedMemoryBytes() {
        return life.usedBytes()
                + life.node().furtherUsedBytes
                + life.node().leftTableBytes.values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }

    @Override
    public long freeDiskBytes() {
        return life.node().diskHangs ? Vitals.DISK_HANGS : life.node().diskFull ? 0 : life.node().freeDiskBytes;
    }

    @Override
    public NodeSpeed speed() {
        return new NodeSpeed(life.node().measuredSpeed, life.node().readNanos);
    }

    @Override
    public boolean explores() {
        return life.seated.keySet().stream().anyMatch(SimulatedAttempt::running);
    }

    private CompletableFuture<JobEnding> pursue(JobSpec job, TaskRequests requests) {
        List<CompletableFuture<LeaderOrder.Reply>> replies = new ArrayList<>();
        for (SimulatedTask task : Cbor.read(job.unpack().sources().files().get("main"), SimulatedTask[].class)) {
            if (!task.entered() && !simulation.speculating) {
                continue;
            }
            TaskSpec plain = simulation.deciding && task.states() == 0
                    ? TaskSpec.deciding(Cbor.write(task), true, "", task.estimate(), false)
                    : TaskSpec.of(
                            Cbor.write(task), job.options(), job.options().reuse() ? "" : job.id(), task.estimate());
            TaskSpec spec = simulation.racing
                            && task.composeMillis() > 0
                            && job.options().reuse()
                    ? plain.raced(new RaceTerms(false, 3, null, simulation.line))
                    : plain;
            CompletableFuture<LeaderOrder.Reply> reply =
                    simulation.borrowing ? borrow(task, job, requests, true) : requests.ask(spec, task.entered());
            if (simulation.borrowersPatienceMillis > 0) {
                life.after(simulation.borrowersPatienceMillis, () -> {
                    var _ = borrow(task, job, requests, false);
                });
            }
            if (task.entered()) {
                replies.add(reply);
            } else {
                life.after(simulation.time.random.nextInt(3_000), () -> requests.withdraw(spec.run()));
            }
        }
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> JobEnding.of(result(
                        job, replies.stream().map(CompletableFuture::join).toList())));
    }

    private static CompletableFuture<LeaderOrder.Reply> borrow(
            SimulatedTask task, JobSpec job, TaskRequests requests, boolean patient) {
        TaskSpec spec = TaskSpec.of(Cbor.write(task), job.options(), "", task.estimate())
                .asked("a task", List.of(), new TaskQuestions(task.states(), List.of()), patient);
        return requests.ask(spec, true)
                .thenCompose(reply -> reply.ending() instanceof TaskEnding.Overlapped(var other)
                        ? borrow(other.unpack(SimulatedTask.class), job, requests, false)
                        : CompletableFuture.completedFuture(reply));
    }

    private Result result(JobSpec job, List<LeaderOrder.Reply> replies) {
        long states = 0;
        long explored = 0;
        for (LeaderOrder.Reply reply : replies) {
            if (!(reply.ending() instanceof TaskEnding.Answered answered)) {
                return new Result.Unanswered(
                        job.model(), job.id(), Status.FAILED, reply.ending().toString());
            }
            states += answered.states();
            explored += reply.shared() ? 0 : answered.states();
        }
        // The time differs between drivers, which shows if one's result replaces another's.
        JobWork work = new JobWork(explored, 0, 0, 0, 0, 0, 0, simulation.time.nowMillis() / 1000.0, false, null, null);
        return new Result.Complete(
                job.model(),
                job.id(),
                BigInteger.valueOf(states),
                null,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                work,
                null,
                Map.of(),
                Map.of(),
                null);
    }
}
