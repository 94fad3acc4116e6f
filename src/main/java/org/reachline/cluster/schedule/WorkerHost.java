package org.reachline.cluster.schedule;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.policy.ModelRoom;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.NodeSpeed;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.platform.transport.Peer;

/** A worker in session, and what it has been given. */
final class WorkerHost {
    /** With less free disk than this a node cannot be trusted with a checkpoint. */
    private static final long LEAST_DISK_BYTES = 64 << 20;

    /** A node's heap has room for the files of its jobs beyond its memory: this much, and a part of that memory. */
    private static final long LEAST_ROOM_FOR_FILES = 96 << 20;

    private static final int MEMORY_PER_ROOM_FOR_FILES = 16;

    /** It takes so many more than it has cores, so that some are on their way. */
    private static final int UNWEIGHED_MODELS = 2;

    private final Report.Hello hello;
    private final Consumer<LeaderOrder> orders;
    private final LongSupplier undeliveredBytes;

    final long joinedMillis;

    /** The attempts that it has a part in, and the threads of each. */
    final Map<Attempt, Integer> attempts = new LinkedHashMap<>();

    final Set<ScheduledJob> driven = new LinkedHashSet<>();
    /** Those of them that are here as express jobs beyond the usual limit, and so take no seat from others. */
    final Set<ScheduledJob> onExtraSeats = new LinkedHashSet<>();

    Vitals vitals = new Vitals(0, Long.MAX_VALUE, false, NodeSpeed.UNKNOWN, Map.of());
    long heardMillis;
    /** When one of the {@link HeapTrials} last held it. */
    long lastTrialMillis = Long.MIN_VALUE;
    /** The part of its heap that models may take. It is 0 until it has read one. */
    long roomForModels;

    /** The cores that attempts hold, which may be more than it has. */
    int heldCores;

    boolean catalogMember;

    /** Whether it runs the build that has the most memory for work. All do, except during an upgrade. */
    boolean ofMainBuild = true;

    /** Whether this is the first session of its process. */
    boolean startedAnew;

    /** Its speed, where that of the median node is 1. */
    double relativeSpeed = 1;

    /** Whether it would hold up a group. */
    boolean slow;

    long slowSinceMillis;

    /** Whether the operator has drained it. It then counts as absent, for as long as its process lives. */
    boolean drained;

    /** What its process has said of its end. */
    Optional<Packet.Farewell> farewell = Optional.empty();

    WorkerHost(Report.Hello hello, Consumer<LeaderOrder> orders, LongSupplier undeliveredBytes, long joinedMillis) {
        this.joinedMillis = joinedMillis;
        this.undeliveredBytes = undeliveredBytes;
        this.hello = hello;
        this.orders = orders;
    }

    static int coresOf(List<WorkerHost> hosts) {
        return hosts.stream().mapToInt(WorkerHost::cores).sum();
    }

    Peer peer() {
        return hello.peer();
    }

    /** The nodes of a group must have one, since how they pack and place states follows from the code. */
    String build() {
        return hello.release();
    }

    int cores() {
        return hello.threads();
    }

    int freeCores() {
        return Math.max(0, cores() - heldCores);
    }

    /** Returns the cores of the largest group that it is part of. */
    int largestGroup() {
        int largest = 0;
        for (Attempt attempt : attempts.keySet()) {
            largest = Math.max(largest, attempt.cores());
        }
        return largest;
    }

    boolean barsGuests(long nowMillis) {
        return attempts.keySet().stream().anyMatch(attempt -> attempt.barsGuests(nowMillis));
    }

    int guests() {
        return (int) attempts.keySet().stream().filter(attempt -> attempt.guest).count();
    }

    /** Returns its cores, counted again for each further spread run that shares them. */
    int coresToShare() {
        int spread = 0;
        for (Attempt attempt : attempts.keySet()) {
            spread += (attempt.run.spread() > 0 && !attempt.suspended()) ? 1 : 0;
        }
        return cores() * Math.max(1, spread);
    }

    long memoryBytes() {
        return hello.memoryBytes();
    }

    /** Returns its free cores that come with this much free memory each. A group that is leaving still holds its own. */
    int freeCoresWith(long bytesEach) {
        long needed = Math.clamp(bytesEach, 1, Math.max(1, memoryBytes() / cores()));
        return Math.clamp(freeMemoryBytes() / needed, 0, freeCores());
    }

    boolean mostlyFull() {
        return freeMemoryBytes() < memoryBytes() / 2;
    }

    long freeMemoryBytes() {
        return memoryBytes() - vitals.usedMemoryBytes();
    }

    /** Notes that an attempt has ended here. That frees its memory before the next heartbeat can say so. */
    void noteEnded() {
        if (attempts.isEmpty()) {
            vitals = new Vitals(0, vitals.freeDiskBytes(), vitals.heapFull(), vitals.speed(), vitals.progress());
        }
    }

    /** See {@link Report.Hello}. */
    boolean isChild() {
        return hello.isChild();
    }

    boolean worksOnlyFor(ScheduledJob job) {
        return driven.stream().allMatch(job::equals) && attemptsBesides(job).isEmpty();
    }

    /** Returns those of its attempts that a job does not wait for. */
    List<Attempt> attemptsBesides(ScheduledJob job) {
        return attempts.keySet().stream()
                .filter(attempt -> !job.awaited.contains(attempt.run.task))
                .toList();
    }

    /** Returns how many jobs it drives or has attempts of. */
    int jobs() {
        return (int) Stream.concat(driven.stream(), attempts.keySet().stream().map(attempt -> attempt.payer))
                .distinct()
                .count();
    }

    /** Whether it runs or drives anything under which a node was lost before. */
    boolean hasSuspects() {
        return driven.stream().anyMatch(job -> job.suspicion.any())
                || attempts.keySet().stream().anyMatch(attempt -> attempt.run.suspicion.any());
    }

    /** Returns why it was lost, by what it last said. */
    NodeLoss.Cause causeOfLoss() {
        if (farewell.map(Packet.Farewell::failed).orElse(vitals.heapFull())) {
            return NodeLoss.Cause.FAILED;
        }
        return farewell.isPresent() ? NodeLoss.Cause.STOPPED : NodeLoss.Cause.UNKNOWN;
    }

    /** Whether it is drained, or its process has been told to end and waits until it has handed its work over. */
    boolean leaving() {
        return drained || farewell.filter(words -> !words.failed()).isPresent();
    }

    int speedPercent() {
        return (int) Math.round(100 * relativeSpeed);
    }

    boolean hasDisk() {
        return vitals.freeDiskBytes() >= LEAST_DISK_BYTES;
    }

    boolean diskIsFull() {
        return vitals.freeDiskBytes() >= 0 && !hasDisk();
    }

    boolean diskHangs() {
        return vitals.freeDiskBytes() == Vitals.DISK_HANGS;
    }

    long undeliveredBytes() {
        return undeliveredBytes.getAsLong();
    }

    /** It may take one more job while this is positive. */
    long roomForFiles(int overbooking) {
        return overbooking * (LEAST_ROOM_FOR_FILES + memoryBytes() / MEMORY_PER_ROOM_FOR_FILES)
                - driven.stream().mapToLong(job -> job.fileBytes).sum();
    }

    /**
     * Whether its heap has room for a job's models beside those of some of its jobs. While nothing tells what an owner's take, it reads only a few of them
     * at once.
     */
    boolean hasRoomForModelOf(ScheduledJob job, Predicate<ScheduledJob> staying) {
        ModelRoom room = new ModelRoom(roomForModels);
        int unread = 0;
        for (ScheduledJob seated : driven) {
            if (staying.test(seated)) {
                room.add(seated.owner.name, seated.modelBytes());
                unread += !seated.isRead && seated.owner.equals(job.owner) ? 1 : 0;
            }
        }
        boolean guessing = roomForModels == 0 || job.modelBytes() == 0;
        return (roomForModels == 0 || room.admits(job.owner.name))
                && (!guessing || unread < UNWEIGHED_MODELS + cores());
    }

    void send(LeaderOrder order) {
        orders.accept(order);
    }

    ClusterStatus.NodeStatus status() {
        return new ClusterStatus.NodeStatus(
                peer(),
                hello.release(),
                cores(),
                heldCores + guests(),
                memoryBytes(),
                vitals.usedMemoryBytes(),
                Math.max(0, vitals.freeDiskBytes()),
                speedPercent(),
                slow,
                leaving());
    }
}
