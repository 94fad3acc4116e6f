package org.reachline.cluster.schedule;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.reachline.check.plan.RaceTerms;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Sightings;
import org.reachline.model.task.Progress;

/** A run under way on a group of nodes. Its first node is fixed, and all else of the group may change. */
final class Attempt {
    /** Another attempt that holds no more than this part of a node's memory is not what fills it. */
    private static final int SLIGHT_DIVISOR = 16;

    /** An attempt that has ended may take this long to free its memory, and another's lack of that memory as long to be reported. */
    static final long CLEARING_MILLIS = 5_000;

    final Run run;
    final long number;
    final ScheduledJob payer;
    final long startedMillis;
    final HandOver handOver = new HandOver();
    long savedMillis;

    /** For how long its run had waited for cores. */
    final long waitedMillis;

    /** Since when it has done work that no checkpoint can hold. */
    long unsavedSinceMillis;

    /** What its coordinator last said. */
    Progress progress = Progress.NONE;

    /** The last of those in which it searched. */
    Progress searched = Progress.NONE;

    /** Whether suspicion has left a spread run fewer nodes than it could otherwise have. */
    boolean narrowed;

    /** Whether another attempt held a good part of a node's memory at any time in which this one could go to disk, or was deciding. */
    boolean crowded;

    /** The most memory that it has been seen to hold. */
    long mostBytes;

    /** What it was last told about going to disk. */
    boolean maySpill;

    /** What it was last told about the time between checkpoints, or -1 if an earlier leader told it. */
    long checkpointMillis;
    /** In a local check: until when another attempt may be what fills the memory. */
    long accompaniedUntilMillis = Long.MIN_VALUE;

    /** Whether it is in the {@link ExpressLane}, and so holds no core. */
    boolean guest;

    /** Whether it was suspended to get off a node, so that the next attempt follows at once. */
    boolean evacuated;

    /** Whether an earlier leader started it, and this one has not yet heard how far it is. */
    boolean unheard;

    /** Whether it may have taken over verdicts from another attempt. */
    boolean toldVerdicts;

    private final WorkerHost coordinator;
    private final boolean needsSolitude;

    /** All the nodes that it has had, and that are not lost. Those that it has left may still hold its states. */
    private final Set<WorkerHost> visited = new HashSet<>();

    private List<AttemptSeat> seats = List.of();
    private int cores;

    private Optional<Occupancy> beforeTracing = Optional.empty();
    private OptionalLong suspendedMillis = OptionalLong.empty();

    /**
     * The nodes of a search.
     *
     * @param holders those that hold memory: the first, and others unless they have said that they are empty
     * @param shared whether another attempt, and not just a guest, is on one of them
     */
    record Occupancy(List<WorkerHost> hosts, List<WorkerHost> holders, boolean shared) {}

    Attempt(Run run, long number, ScheduledJob payer, WorkerHost coordinator, long startedMillis) {
        this.run = run;
        this.number = number;
        this.payer = payer;
        this.coordinator = coordinator;
        this.startedMillis = startedMillis;
        unsavedSinceMillis = startedMillis;
        needsSolitude = run.crowdedByGuests;
        checkpointMillis = run.task.spec.options().checkpointMillis();
        waitedMillis = run.history.stateMillis(startedMillis);
    }

    List<AttemptSeat> seats() {
        return seats;
    }

    List<WorkerHost> hosts() {
        return seats.stream().map(AttemptSeat::host).toList();
    }

    int cores() {
        return cores;
    }

    WorkerHost coordinator() {
        return coordinator;
    }

    OptionalLong suspendedMillis() {
        return suspendedMillis;
    }

    boolean suspended() {
        return suspendedMillis.isPresent();
    }

    /**
     * Returns the nodes that its search has had. One that runs out of memory says so only after it has traced what it met, and
     * its group may shrink meanwhile.
     */
    Occupancy occupancy() {
        List<WorkerHost> hosts = hosts();
        return beforeTracing
                .filter(former -> former.hosts().size() >= hosts.size())
                .orElseGet(() -> new Occupancy(
                        hosts,
                        hosts.stream()
                                .filter(host -> host.equals(coordinator) || host.vitals.usedMemoryBytes() > 0)
                                .toList(),
                        hosts.stream().anyMatch(host -> host.attempts.size() - host.guests() > (guest ? 0 : 1))));
    }

    /** Notes the other attempts that hold a good part of the memory of one of its nodes. */
    void reviewNeighbours(long nowMillis) {
        mostBytes = Math.max(mostBytes, progress.memoryBytes());
        for (WorkerHost host : hosts()) {
            crowded |= run.task.spec.decides() && othersMayHoldMuchOf(host);
            for (Attempt other : host.attempts.keySet()) {
                if (!other.equals(this)
                        && other.progress.memoryBytes() / other.seats.size() > host.memoryBytes() / SLIGHT_DIVISOR) {
                    crowded = true;
                    run.crowdedByGuests |= other.guest && closesItsNodes(nowMillis);
                }
            }
        }
    }

    /** A composition does not say what it holds. */
    private boolean othersMayHoldMuchOf(WorkerHost host) {
        List<Attempt> others = host.attempts.keySet().stream()
                .filter(other -> !other.equals(this))
                .toList();
        return others.stream().anyMatch(other -> other.progress.phase() == Progress.Phase.COMPOSING)
                || others.stream()
                                .mapToLong(other -> other.progress.memoryBytes() / other.seats.size())
                                .sum()
                        > host.memoryBytes() / SLIGHT_DIVISOR;
    }

    /** Whether its nodes are closed even to the {@link ExpressLane}. */
    boolean barsGuests(long nowMillis) {
        return needsSolitude && closesItsNodes(nowMillis);
    }

    /** Whether other tasks are kept off its nodes, since they have taken their memory too often. */
    boolean closesItsNodes(long nowMillis) {
        return !suspended() && nowMillis - startedMillis < run.retries.memory.closureMillis();
    }

    /** Takes these seats in place of those that it has. */
    void moveTo(List<AttemptSeat> group, long nowMillis) {
        if (run.history.progress().phase() == Progress.Phase.TRACING) {
            beforeTracing = Optional.of(occupancy());
        }
        if (!suspended()) {
            holdCores(-1);
        }
        seats.forEach(seat -> seat.host().attempts.remove(this));
        seats = List.copyOf(group);
        visited.addAll(hosts());
        cores = AttemptSeat.coresOf(seats);
        run.memory.regroup(nowMillis);
        seats.forEach(seat -> seat.host().attempts.put(this, seat.threads()));
        holdCores(1);
        if (!guest) {
            run.history.hold(cores, nowMillis);
        }
    }

    /** Under an earlier leader it may have left any node, so its coordinator hears of all losses, past and to come. */
    void inheritLeavers(Fleet fleet) {
        if (!run.composes()) {
            visited.addAll(fleet.all());
            fleet.all().stream().filter(host -> host.startedAnew).forEach(this::loseLeaver);
            fleet.missingNodes().forEach(node -> coordinator.send(new LeaderOrder.LeaverLost(number, node)));
        }
    }

    /** Tells its coordinator of the loss of a node that is not in its group, if it ever was. */
    void loseLeaver(WorkerHost host) {
        if (visited.remove(host)) {
            coordinator.send(new LeaderOrder.LeaverLost(number, host.peer()));
        }
    }

    /** Its cores count as free from now on, although it uses them until its checkpoint is written. */
    void suspend(LeaderOrder order, long nowMillis) {
        suspendedMillis = OptionalLong.of(nowMillis);
        holdCores(-1);
        run.history.suspend();
        coordinator().send(order);
    }

    /** A search saves as often as the most careful of the jobs that now wait for it asks. */
    void reviewCheckpointTime() {
        long wantedMillis = Long.MAX_VALUE;
        for (ScheduledJob job : run.task.waiters) {
            wantedMillis = Math.min(wantedMillis, job.entry.job().options().checkpointMillis());
        }
        if (wantedMillis != checkpointMillis && !run.composes()) {
            checkpointMillis = wantedMillis;
            coordinator.send(new LeaderOrder.CheckpointEvery(number, wantedMillis));
        }
    }

    void tellVerdicts(Sightings others) {
        RaceTerms race = run.task.spec.race();
        if (others.interim() != null && (race == null || race.claims() > 0)) {
            toldVerdicts = true;
            coordinator.send(new LeaderOrder.Settled(number, others.interim()));
        }
    }

    String runName() {
        return AttemptSpec.runName(run.task.spec, run.lane);
    }

    /** Makes a guest an ordinary attempt. */
    void takeCore(long nowMillis) {
        guest = false;
        holdCores(1);
        run.history.hold(cores, nowMillis);
    }

    private void holdCores(int sign) {
        for (AttemptSeat seat : seats) {
            seat.host().heldCores += guest ? 0 : sign * seat.threads();
        }
    }
}
