package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.Answer;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.model.task.OwnerTime;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Progress.Phase;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * An attempt that prepares, composes, restores, searches and traces at the pace of its {@link SimulatedGroup}, takes checkpoints,
 * and suffers what happens to its members. Composing saves nothing here, and starts over in each attempt unless the test says otherwise.
 */
final class SimulatedAttempt implements Engine.Coordinator {
    private static final long STEP_MILLIS = 100;
    private static final long MOST_PREPARING_MILLIS = 400;
    private static final long MOST_TRACING_MILLIS = 1_000;
    private static final TaskEnding OUT_OF_MEMORY =
            new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory");

    /** New owners of the states of a timed line repeat this part of the work that led to them, to fill their memos. It is fitted to a real night. */
    private static final double REPEATED_PART = 0.2;

    /** What a checkpoint entry and an answer hold. */
    record Count(long attempt, long states, double searchedMillis) {}

    final AttemptSpec spec;
    final SimulatedTask task;
    final long startedMillis;
    final long resumedStates;
    final SimulatedGroup group;

    /** Whether it goes on with what an earlier attempt has parked on its node. */
    final boolean resumedInPlace;

    /** Whether its work stands still on its node, for a later attempt. */
    boolean parked;

    /** Whether it has stopped working without saying so. */
    boolean hung;

    long decidingBytes;

    /** The lost nodes that it was told of. */
    final List<Peer> lostLeavers = new ArrayList<>();

    /** What the leader has last given it. */
    List<Assignment.Member> seats;

    Optional<Answer> interim = Optional.empty();
    final List<Verdict> toldVerdicts = new ArrayList<>();

    private final boolean raced;
    private final long composeMillis;
    private final Simulation simulation;
    private final SimulatedNode.Life coordinator;
    private final CheckpointLog log;
    private final CompletableFuture<TaskEnding> ending = new CompletableFuture<>();

    /** The phases before or after the search, and the processor time that each still needs on the coordinator. */
    private final SortedMap<Phase, Double> prelude = new TreeMap<>();

    private long states;
    private long savedStates;
    private double searchedMillis;
    private double repeatedStates;
    private OwnerTime time = OwnerTime.NONE;
    private long stepMillis;
    private long checkpointedMillis;
    private long checkpointMillis;
    private boolean traced;
    private boolean full;
    private boolean committing;
    private boolean holding;
    private boolean suspending;

    SimulatedAttempt(Simulation simulation, SimulatedNode.Life coordinator, AttemptSpec spec, CheckpointLog log) {
        this.simulation = simulation;
        this.coordinator = coordinator;
        this.spec = spec;
        this.log = log;
        task = spec.task().task().unpack(SimulatedTask.class);
        group = new SimulatedGroup(simulation, this, spec.members());
        seats = spec.members();
        raced = spec.task().race() != null;
        composeMillis = raced && !spec.role().composes() ? 0 : task.composeMillis() - simulation.savedComposeMillis;
        startedMillis = simulation.time.nowMillis();
        checkpointedMillis = startedMillis;
        checkpointMillis = spec.task().options().checkpointMillis();
        Count resumed = countAtStart();
        resumedStates = resumed.states();
        searchedMillis = resumed.searchedMillis();
        states = resumedStates;
        savedStates = resumedStates;
        repeatWorkOn(1);
        prelude.put(
                Phase.PREPARING, coordinator.warmUpMillis() + Math.min(MOST_PREPARING_MILLIS, task.cpuMillis() / 5.0));
        Double leftMillis = coordinator.parked.remove(spec.runName());
        resumedInPlace = leftMillis != null;
        prelude.put(Phase.COMPOSING, leftMillis == null ? composeMillis : leftMillis);
        if (resumedInPlace) {
            prelude.remove(Phase.PREPARING);
        }
        traced = spec.role().composes() && raced;
        prelude.put(
                Phase.RESTORING,
                resumedStates > 0 ? simulation.restoringMillis + group.wireMillis(states * task.bytesPerState()) : 0.0);
        scheduleStep();
    }

    private Count countAtStart() {
        if (simulation.keptStates != null && !simulation.attempts.isEmpty()) {
            SimulatedAttempt last = simulation.attempts.getLast();
            return new Count(0, simulation.keptStates.applyAsLong(last.states), last.searchedMillis);
        }
        return log.entries().isEmpty()
                ? new Count(0, 0, 0)
                : Cbor.read(log.entries().getFirst(), Count.class);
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
        long composed =
                composeMillis - prelude.getOrDefault(Phase.COMPOSING, 0.0).longValue();
        long cpuMillis = composed + (long) searchedMillis;
        return switch (phase()) {
            case SEARCHING ->
                new Progress(
                        states,
                        task.usefulCores() == 1 ? 1 : states / 5,
                        Phase.SEARCHING,
                        cpuMillis,
                        task.coresAskedAt(states),
                        bytes(),
                        time);
            case COMPOSING -> {
                if (spec.task().decides()) {
                    yield new Progress(0, 0, Phase.DECIDING, composed, 32, decidingBytes);
                }
                // In a race, it finds its states in a tenth of its time.
                double part = raced ? Math.min(1, 10.0 * composed / composeMillis) : 0;
                yield new Progress(
                        (long) (part * task.states()), raced && part < 1 ? 1 : 0, Phase.COMPOSING, composed, 1, 0);
            }
            case TRACING -> new Progress(states, 0, Phase.TRACING, cpuMillis, 1, 0, time);
            default -> new Progress(0, 0, phase(), composed, 1, bytes());
        };
    }

    boolean ranOutOfMemory() {
        return ending.getNow(null) instanceof TaskEnding.NoVerdict failure
                && failure.reason() == NoVerdictException.Reason.OUT_OF_MEMORY;
    }

    long bytesOn(SimulatedNode.Life life) {
        return (long) (group.partOn(life) * (double) bytes());
    }

    /** Returns the time that it would still take on a group of average cores. */
    double millisLeftOn(int cores) {
        return task.millisOn(cores) * (1 - (double) states / Math.max(1, task.states()));
    }

    /** Returns what it costs a timed line to double its group: a stop, and the work that new owners repeat. */
    double millisLostByDoubling(int cores) {
        double doneMillis = task.millisOn(2 * cores) - millisLeftOn(2 * cores);
        return SimulatedGroup.MEAN_STOP_MILLIS + REPEATED_PART * doneMillis / 2;
    }

    @Override
    public void resize(List<Assignment.Member> members) {
        assertThat(members.getFirst().peer()).isEqualTo(coordinator.node().peer);
        group.resize(members);
        seats = members;
    }

    @Override
    public void lose(Peer leaver) {
        lostLeavers.add(leaver);
    }

    @Override
    public void checkpointEvery(long millis) {
        checkpointMillis = millis;
    }

    @Override
    public Optional<Answer> interim() {
        return interim;
    }

    @Override
    public void takeVerdicts(Packed told) {
        toldVerdicts.addAll(told.unpack(Answer.class).outcome().verdicts());
    }

    @Override
    public void suspend() {
        suspending = true;
    }

    @Override
    public void yieldTurn() {
        parked = simulation.hasRoomToPark && phase() == Phase.COMPOSING && running();
        if (parked) {
            coordinator.parked.put(spec.runName(), prelude.get(Phase.COMPOSING));
            ending.complete(new TaskEnding.Interrupted("its turn is over"));
        } else {
            suspend();
        }
    }

    @Override
    public void cancel() {
        ending.complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.CANCELLED, "cancelled"));
    }

    private Phase phase() {
        return prelude.isEmpty() ? Phase.SEARCHING : prelude.firstKey();
    }

    private long bytes() {
        return phase() == Phase.SEARCHING || phase() == Phase.RESTORING ? states * task.bytesPerState() : 0;
    }

    private int width() {
        return task.widthAt(states);
    }

    private double statesPerMilli() {
        return holding ? 0 : SimulatedTask.STATES_PER_CORE_MILLI * group.speed(width());
    }

    private void scheduleStep() {
        prelude.values().removeIf(millis -> millis <= 0);
        double leftMillis = prelude.isEmpty()
                ? (task.states() - states + repeatedStates) / Math.max(1, statesPerMilli())
                : prelude.firstEntry().getValue() / coordinator.speed();
        stepMillis = Math.clamp((long) leftMillis + 1, 1, STEP_MILLIS);
        coordinator.after(stepMillis, this::step);
    }

    private void step() {
        if (ending.isDone()) {
            return;
        }
        if (raced && spec.role().composes() && simulation.compositionsEnd != null) {
            ending.complete(simulation.compositionsEnd);
            return;
        }
        if (suspending && phase() == Phase.COMPOSING) {
            ending.complete(new TaskEnding.Interrupted("suspended"));
            return;
        }
        if (traced && prelude.isEmpty()) {
            ending.complete(full ? OUT_OF_MEMORY : new TaskEnding.Answered(task.states(), Packed.ofValue(count())));
            return;
        }
        Set<SimulatedNode.Life> members = traced ? Set.of(coordinator) : group.members();
        if (members.stream()
                        .anyMatch(member -> simulation.isCut(coordinator.node(), member.node())
                                || simulation.isCut(member.node(), coordinator.node()))
                || (simulation.breaksAtAnyCutLink
                        && simulation.cuts.stream()
                                .anyMatch(link -> members.contains(link.from().life())
                                        && members.contains(link.to().life())))) {
            ending.complete(new TaskEnding.Interrupted("a link broke"));
        } else if (members.stream().anyMatch(member -> !member.alive()) && simulation.time.chance(0.3)) {
            ending.complete(new TaskEnding.Interrupted("a member is gone"));
        } else if (!hung && members.stream().allMatch(SimulatedNode.Life::active)) {
            if (prelude.isEmpty()) {
                search();
            } else {
                prelude.merge(
                        prelude.firstKey(),
                        -stepMillis
                                * coordinator.speed()
                                * (spec.task().decides() ? seats.getFirst().threads() : 1),
                        Double::sum);
            }
            if (!ending.isDone()) {
                repeatWorkOn(group.advance(prelude.isEmpty(), bytes()));
            }
        }
        scheduleStep();
    }

    private void repeatWorkOn(double movedPart) {
        if (task.scaling() != SimulatedScaling.PLAIN_NET) {
            repeatedStates += movedPart * (REPEATED_PART * states - repeatedStates);
        }
    }

    private void search() {
        double searched = statesPerMilli() * stepMillis;
        double repeated = Math.min(repeatedStates, searched / 2);
        repeatedStates -= repeated;
        long found = Math.min(task.states() - states, (long) (searched - repeated));
        int owners = Math.max(1, group.workingCores(width()));
        OwnerTime spent = searched > 0
                ? task.scaling().spend(owners, width(), stepMillis)
                : new OwnerTime(0, 0, owners * stepMillis);
        time = time.plus(spent);
        searchedMillis += (double) (spent.searchingMillis() + spent.batchMillis());
        states += found;
        long nowMillis = simulation.time.nowMillis();
        if (found > 0
                && group.members().stream()
                        .anyMatch(member -> member.usedBytes() > member.node().memoryBytes())) {
            runOutOfMemory();
        } else if (states == task.states()) {
            traced = true;
            prelude.put(Phase.TRACING, Math.min(MOST_TRACING_MILLIS, task.cpuMillis() / 100.0));
        } else if (suspending && !simulation.handingOver) {
            ending.complete(new TaskEnding.Interrupted("suspended"));
        } else if (!committing && (suspending || nowMillis - checkpointedMillis >= checkpointMillis)) {
            checkpointedMillis = nowMillis;
            checkpoint(suspending);
        }
    }

    void runOutOfMemory() {
        if (simulation.tracingAfterFailureMillis == 0) {
            ending.complete(OUT_OF_MEMORY);
        } else {
            full = true;
            traced = true;
            prelude.put(Phase.TRACING, (double) simulation.tracingAfterFailureMillis);
        }
    }

    private void checkpoint(boolean last) {
        if (group.members().stream().anyMatch(member -> member.node().diskFull)) {
            ending.complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.DISK_FULL, "the disk is full"));
            return;
        }
        if (group.members().stream().anyMatch(member -> member.node().freeDiskBytes == 0)
                && simulation.nodes.stream()
                                .filter(node -> node.freeDiskBytes > 0)
                                .count()
                        < 2) {
            // A search in memory goes on without the checkpoint.
            return;
        }
        group.members()
                .forEach(member -> member.node().storedRuns.add(spec.task().run()));
        committing = true;
        holding = last;
        byte[] entry = Cbor.write(count());
        long copyingMillis = group.wireMillis((states - savedStates) * task.bytesPerState());
        savedStates = states;
        coordinator.after(copyingMillis, () -> commit(entry, last));
    }

    private void commit(byte[] entry, boolean last) {
        var _ = log.commit(entry).whenComplete((_, failure) -> {
            committing = false;
            if (last || failure != null) {
                ending.complete(new TaskEnding.Interrupted("suspended"));
            }
        });
    }

    private Count count() {
        return new Count(spec.number(), states, searchedMillis);
    }
}
