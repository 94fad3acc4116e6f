package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
import org.reachline.task.Progress.Phase;

/**
 * An attempt that prepares, composes, restores and searches at the pace of its {@link SimulatedGroup}, takes checkpoints,
 * and suffers what happens to its members. Composing has no checkpoints, and starts over in each attempt.
 */
final class SimulatedAttempt implements Engine.Coordinator {
    private static final long STEP_MILLIS = 100;
    private static final long MOST_PREPARING_MILLIS = 400;
    private static final long RESTORING_MILLIS = 1_000;

    /** A search can use one more core for each so many states that it has found. */
    private static final long STATES_PER_USEFUL_CORE = 20_000;

    /** What a checkpoint entry and an answer hold. */
    record Count(long attempt, long states) {}

    final AttemptSpec spec;
    final SimulatedTask task;
    final long startedMillis;
    final long resumedStates;
    final SimulatedGroup group;

    /** Whether it has stopped working without saying so. */
    boolean hung;

    private final Simulation simulation;
    private final SimulatedNode.Life coordinator;
    private final CheckpointLog log;
    private final CompletableFuture<TaskEnding> ending = new CompletableFuture<>();

    /** The phases before the search, and the processor time that each still needs on the coordinator. */
    private final SortedMap<Phase, Double> prelude = new TreeMap<>();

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
        group = new SimulatedGroup(simulation, this, spec.members());
        startedMillis = simulation.time.nowMillis();
        checkpointedMillis = startedMillis;
        resumedStates = log.entries().isEmpty()
                ? 0
                : Cbor.read(log.entries().getFirst(), Count.class).states();
        states = resumedStates;
        prelude.put(
                Phase.PREPARING, coordinator.warmUpMillis() + Math.min(MOST_PREPARING_MILLIS, task.cpuMillis() / 5.0));
        prelude.put(Phase.COMPOSING, (double) task.composeMillis());
        prelude.put(Phase.RESTORING, resumedStates > 0 ? RESTORING_MILLIS : 0.0);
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
        long composed = task.composeMillis()
                - prelude.getOrDefault(Phase.COMPOSING, 0.0).longValue();
        if (!prelude.isEmpty()) {
            return new Progress(0, 0, prelude.firstKey(), composed, 1, 0);
        }
        long cpuMillis = composed + states / SimulatedTask.STATES_PER_CORE_MILLI;
        return new Progress(states, states / 5, Phase.SEARCHING, cpuMillis, width(), states * task.bytesPerState());
    }

    @Override
    public void resize(List<Assignment.Member> members) {
        assertThat(members.getFirst().peer()).isEqualTo(coordinator.node().peer);
        group.resize(members);
    }

    @Override
    public void suspend() {
        suspending = true;
    }

    @Override
    public void cancel() {
        ending.complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.CANCELLED, "cancelled"));
    }

    private int width() {
        return Math.clamp(states / STATES_PER_USEFUL_CORE, 1, task.usefulCores());
    }

    private double statesPerMilli() {
        return SimulatedTask.STATES_PER_CORE_MILLI * group.speed(task, width());
    }

    private void scheduleStep() {
        prelude.values().removeIf(millis -> millis <= 0);
        double leftMillis = prelude.isEmpty()
                ? (task.states() - states) / Math.max(1, statesPerMilli())
                : prelude.firstEntry().getValue() / coordinator.speed();
        stepMillis = Math.clamp((long) leftMillis + 1, 1, STEP_MILLIS);
        coordinator.after(stepMillis, this::step);
    }

    private void step() {
        if (ending.isDone()) {
            return;
        }
        Set<SimulatedNode.Life> members = group.members();
        if (members.stream()
                .anyMatch(member -> simulation.isCut(coordinator.node(), member.node())
                        || simulation.isCut(member.node(), coordinator.node()))) {
            ending.complete(new TaskEnding.Interrupted("a link broke"));
        } else if (members.stream().anyMatch(member -> !member.alive()) && simulation.time.chance(0.3)) {
            ending.complete(new TaskEnding.Interrupted("a member is gone"));
        } else if (!hung && members.stream().allMatch(SimulatedNode.Life::active)) {
            if (prelude.isEmpty()) {
                search();
            } else {
                prelude.merge(prelude.firstKey(), -stepMillis * coordinator.speed(), Double::sum);
            }
            if (!ending.isDone()) {
                group.advance(prelude.isEmpty());
            }
        }
        scheduleStep();
    }

    private void search() {
        states = Math.min(task.states(), states + (long) (statesPerMilli() * stepMillis));
        long nowMillis = simulation.time.nowMillis();
        if (states * task.bytesPerState()
                > group.members().stream()
                        .mapToLong(member -> member.node().memoryBytes())
                        .sum()) {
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
        if (group.members().stream().anyMatch(member -> member.node().diskFull)) {
            ending.complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.DISK_FULL, "the disk is full"));
            return;
        }
        group.members()
                .forEach(member -> member.node().storedRuns.add(spec.task().run()));
        committing = true;
        var _ = log.commit(Cbor.write(new Count(spec.number(), states))).whenComplete((_, failure) -> {
            committing = false;
            if (last || failure != null) {
                ending.complete(new TaskEnding.Interrupted("suspended"));
            }
        });
    }
}
