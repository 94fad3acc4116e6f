package org.reachline.cluster.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.store.Cbor;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Progress;

/**
 * An exploration that counts up at the pace of its busiest member, takes checkpoints, and suffers what happens to its
 * members.
 */
final class SimulatedAttempt implements Engine.Coordinator {
    static final long STATES_PER_CORE_MILLI = 1_000;
    private static final long BYTES_PER_STATE = 12;
    private static final long STEP_MILLIS = 200;

    /** What a checkpoint entry and an answer hold. */
    record Count(long attempt, long states) {}

    final AttemptSpec spec;
    final SimulatedTask task;
    final long startedMillis;
    final long resumedStates;
    private final Simulation simulation;
    private final SimulatedNode.Life coordinator;
    private final List<SimulatedNode.Life> members;
    private final CheckpointLog log;
    private final long rate;
    private final CompletableFuture<TaskEnding> ending = new CompletableFuture<>();
    private long states;
    private long stepMillis;
    private long checkpointedMillis;
    private boolean committing;
    private boolean suspending;

    SimulatedAttempt(Simulation simulation, SimulatedNode.Life coordinator, AttemptSpec spec, CheckpointLog log) {
        this.simulation = simulation;
        this.coordinator = coordinator;
        this.spec = spec;
        this.log = log;
        task = spec.task().task().unpack(SimulatedTask.class);
        members = spec.members().stream()
                .map(member -> simulation.node(member.peer()).life())
                .toList();
        rate = STATES_PER_CORE_MILLI
                * spec.members().stream().mapToInt(Assignment.Member::threads).sum();
        startedMillis = simulation.time.nowMillis();
        checkpointedMillis = startedMillis;
        resumedStates = log.entries().isEmpty()
                ? 0
                : Cbor.read(log.entries().getFirst(), Count.class).states();
        states = resumedStates;
        for (int index = 0; index < members.size(); index++) {
            members.get(index).seated.put(this, spec.members().get(index).threads());
        }
        scheduleStep();
    }

    boolean running() {
        return !ending.isDone() && coordinator.alive();
    }

    @Override
    public CompletableFuture<TaskEnding> ending() {
        return ending;
    }

    @Override
    public Progress progress() {
        // The frontier rises, peaks half way and falls, as that of a breadth-first search does.
        return Progress.ofStates(states, (long) (states / 5.0 * (1 - (double) states / task.states())));
    }

    @Override
    public void suspend() {
        suspending = true;
    }

    @Override
    public void cancel() {
        ending.complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.CANCELLED, "cancelled"));
    }

    private void scheduleStep() {
        stepMillis = Math.clamp(Math.ceilDiv(task.states() - states, rate), 1, STEP_MILLIS);
        coordinator.after(stepMillis, this::step);
    }

    private void step() {
        if (ending.isDone()) {
            return;
        }
        if (members.stream()
                .anyMatch(member -> simulation.isCut(coordinator.node(), member.node())
                        || simulation.isCut(member.node(), coordinator.node()))) {
            ending.complete(new TaskEnding.Interrupted("a link broke"));
        } else if (members.stream().allMatch(SimulatedNode.Life::active)) {
            explore();
        } else if (members.stream().anyMatch(member -> !member.alive()) && simulation.time.chance(0.05)) {
            ending.complete(new TaskEnding.Interrupted("a member is gone"));
        }
        scheduleStep();
    }

    private void explore() {
        double overbooking = members.stream()
                .mapToDouble(SimulatedNode.Life::overbooking)
                .max()
                .orElseThrow();
        states = Math.min(task.states(), states + (long) (rate * stepMillis / overbooking));
        long nowMillis = simulation.time.nowMillis();
        if (states > members.size() * SimulatedNode.MEMORY_BYTES / BYTES_PER_STATE) {
            ending.complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory"));
        } else if (states == task.states()) {
            ending.complete(new TaskEnding.Answered(states, Packed.ofValue(new Count(spec.number(), states))));
        } else if (!committing
                && (suspending
                        || nowMillis - checkpointedMillis
                                >= spec.task().options().checkpointMillis())) {
            checkpointedMillis = nowMillis;
            checkpoint(suspending);
        }
    }

    private void checkpoint(boolean last) {
        if (members.stream().anyMatch(member -> member.node().diskFull)) {
            ending.complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.DISK_FULL, "the disk is full"));
            return;
        }
        members.forEach(member -> member.node().storedRuns.add(spec.task().run()));
        committing = true;
        var _ = log.commit(Cbor.write(new Count(spec.number(), states))).whenComplete((_, failure) -> {
            committing = false;
            if (last || failure != null) {
                ending.complete(new TaskEnding.Interrupted("suspended"));
            }
        });
    }
}
