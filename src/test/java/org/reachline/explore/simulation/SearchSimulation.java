package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.PastFaults;
import org.reachline.explore.group.SearchLimits;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.SearchMessage;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Outcomes;

/**
 * Explores one task on simulated nodes while faults strike, with a careless scheduler that resizes groups at random and
 * starts new attempts without ending the old ones. Everything follows from the seed. It records every answer that any
 * attempt gives, and every breach of the protocol's own rules.
 */
final class SearchSimulation {
    private static final String RUN = "run";

    final SplittableRandom random;
    final SimulatedTimeline timeline;
    /** A test may replace it before it starts an attempt. */
    SmallSpace space;

    /** Whether an attempt that is started calmly has all the memory that can be had. */
    boolean lastResort;

    /** With more than one, a search may have a team of real threads, whose timing the seed does not fix. */
    int threadsOfNodes = 1;

    /** The time between the checkpoints of an attempt that is started calmly. */
    long checkpointMillis;

    /** Whether an attempt that is started calmly is told to use its whole group. */
    boolean spreads = true;

    /** While this holds, some deletions arrive very late. */
    boolean delaysDeletions = true;

    /** While this holds, half of all bundles of batches are lost. */
    boolean losesBatches;

    /** A test may replace them before it starts an attempt. */
    SearchLimits limits;

    /** While there is one, each write of a file of states throws it. */
    NoVerdictException spillRefusal;

    final List<Peer> peers;
    final SimulatedCheckpointLog catalog = new SimulatedCheckpointLog(this);
    final Coverage coverage = new Coverage(this);
    final List<Outcome> answers = new ArrayList<>();
    final List<String> breaches = new ArrayList<>();
    private final Map<Peer, SimulatedSearchNode> nodes = new HashMap<>();
    private final List<SimulatedSearchNode> lives = new ArrayList<>();
    private final double dropChance;
    private final boolean uneven;
    private final int calmMillis;
    private int faultsLeft;
    private int resizesLeft;

    /** The number of the latest attempt. A test may raise it. */
    long attempt;

    private Exploration current;
    private Peer leader;

    /** The attempts before this one may have met a fault. */
    private long firstUndisturbed;

    SearchSimulation(long seed, Task task, long bytesPerState, int nodeCount) {
        this(seed, task, bytesPerState, nodeCount, false);
    }

    /** With {@code scouts}, a deep graph is searched in stretches. */
    SearchSimulation(long seed, Task task, long bytesPerState, int nodeCount, boolean scouts) {
        this(seed, task, bytesPerState, nodeCount, scouts, false);
    }

    /** With {@code free}, owners on any two machines may leave their rounds. */
    SearchSimulation(long seed, Task task, long bytesPerState, int nodeCount, boolean scouts, boolean free) {
        random = new SplittableRandom(seed);
        timeline = new SimulatedTimeline(random);
        uneven = random.nextBoolean();
        space = SmallSpace.of(task, bytesPerState, scouts, random);
        limits = new SearchLimits(
                8 << random.nextInt(8),
                seed % 4 == 1 ? 1 << 9 : 1 << 20,
                2 << random.nextInt(4),
                free ? 0 : Integer.MAX_VALUE,
                timeline.delayNanos(100),
                timeline.delayNanos(1000),
                // Simulated work takes no processor time, so no speed would show and no group would gain.
                0,
                Long.MAX_VALUE,
                Integer.MAX_VALUE,
                seed % 3 == 0 ? 0 : SearchLimits.DEFAULT.forwardPathNanos(),
                Long.MAX_VALUE);
        int machines = 1 + random.nextInt(nodeCount);
        peers = IntStream.range(0, nodeCount)
                .mapToObj(index -> new Peer("n" + index, "", 0, "m" + index % machines))
                .toList();
        peers.forEach(peer -> boot(peer, new SimulatedDisk()));
        faultsLeft = random.nextInt(10);
        resizesLeft = random.nextInt(12);
        calmMillis = 500 << random.nextInt(4);
        dropChance = random.nextInt(3) * 0.002;
    }

    /** Starts an attempt on some nodes, and leaves all faults and further attempts to the caller. */
    Exploration startCalmly(List<Peer> group, List<Peer> spares) {
        return startCalmly(group, spares, PastFaults.NONE);
    }

    /** Does as the scheduler after a fault: the nodes that answer keep their tables, and the next attempt goes on with those. */
    Exploration startAfterFault(List<Peer> group) {
        peers.stream()
                .map(this::node)
                .filter(SimulatedSearchNode::answers)
                .forEach(node -> node.host.interrupt(RUN, attempt));
        return startCalmly(
                group,
                peers.stream().filter(peer -> !group.contains(peer)).toList(),
                new PastFaults(true, false, Map.of()));
    }

    Exploration startCalmly(List<Peer> group, List<Peer> spares, PastFaults faults) {
        faultsLeft = 0;
        CheckOptions options = new CheckOptions(
                false,
                CheckOptions.Method.EXPLORE,
                spreads ? group.size() : 0,
                Long.MAX_VALUE,
                false,
                checkpointMillis);
        List<Assignment.Member> members =
                group.stream().map(peer -> new Assignment.Member(peer, 1)).toList();
        attempt++;
        return node(group.getFirst())
                .host
                .start(
                        new Assignment(RUN, attempt, new byte[0], options, members, spares, () -> lastResort, faults),
                        catalog.open(attempt));
    }

    /** Keeps the groups of further attempts from being balanced. */
    void neverSurvey() {
        limits = new SearchLimits(
                limits.creditBytes(),
                1 << 20,
                limits.mostDirectOwners(),
                limits.mostMachinesInRounds(),
                limits.aloneNanos(),
                Long.MAX_VALUE,
                limits.settlingNanos(),
                limits.gainlessNanos(),
                limits.freeSwaps(),
                limits.forwardPathNanos(),
                limits.traceMillis());
    }

    /** Has a node look after the checkpoint, in place of an attempt. */
    void keepCalmly(Peer keeper, List<Peer> spares) {
        attempt++;
        node(keeper).host.keep(RUN, attempt, spares, catalog.open(attempt));
    }

    Outcome awaitRightOutcome(Exploration exploration) {
        timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));
        assertThat(exploration.outcome()).isCompleted();
        Outcomes.assertRight(space.task(), exploration.outcome().join());
        assertThat(breaches).isEmpty();
        return exploration.outcome().join();
    }

    /** Runs until an answer has come and all attempts have died down. */
    void run() {
        startAttempt();
        scheduleFault();
        scheduleResize();
        timeline.runUntil(() -> !answers.isEmpty() || !breaches.isEmpty(), Duration.ofHours(1));
        faultsLeft = 0;
        timeline.runUntil(() -> false, Duration.ofSeconds(2));
        nodes.values().forEach(node -> node.host.abortAll());
        timeline.runUntil(() -> false, Duration.ofMinutes(5));
        if (lives.stream().anyMatch(node -> node.memory().usedBytes() != 0)) {
            breaches.add("memory was not freed");
        }
        if (coverage.spilledFiles != 0) {
            breaches.add("spilled states were not deleted");
        }
    }

    SimulatedSearchNode node(Peer peer) {
        return nodes.get(peer);
    }

    boolean drops(Envelope envelope) {
        return (losesBatches && envelope.message() instanceof SearchMessage.Bundle && random.nextBoolean())
                || dropsMessage();
    }

    boolean dropsMessage() {
        boolean drops = faultsLeft > 0 && random.nextDouble() < dropChance;
        if (drops) {
            spendFault();
        }
        return drops;
    }

    private void spendFault() {
        faultsLeft--;
        firstUndisturbed = attempt + 1;
    }

    private void boot(Peer peer, SimulatedDisk disk) {
        lives.add(new SimulatedSearchNode(this, peer, disk, uneven ? 5_000L << (4 * random.nextInt(3)) : 0));
        nodes.put(peer, lives.getLast());
    }

    private long calmNanos() {
        return TimeUnit.MILLISECONDS.toNanos(random.nextInt(calmMillis));
    }

    private void scheduleFault() {
        timeline.after(calmNanos(), () -> {
            if (faultsLeft > 0) {
                spendFault();
                strike(node(peers.get(random.nextInt(peers.size()))));
                scheduleFault();
            }
        });
    }

    private void scheduleResize() {
        timeline.after(calmNanos(), () -> {
            if (resizesLeft-- > 0) {
                current.resize(drawGroup());
                current.offerSpareCore(resizesLeft % 2 == 0);
                scheduleResize();
            }
        });
    }

    private void strike(SimulatedSearchNode victim) {
        switch (random.nextInt(7)) {
            case 0 -> victim.pause(timeline.delayNanos(90_000));
            case 1 -> restart(victim);
            case 2 -> {
                victim.disk.wipe();
                restart(victim);
            }
            case 3 -> peers.forEach(peer -> restart(node(peer)));
            case 4 ->
                peers.forEach(peer ->
                        IntStream.range(0, 5).forEach(_ -> node(peer).disk.damageOne(random)));
            case 5 -> current.suspend();
            default -> startAttempt();
        }
    }

    void restart(SimulatedSearchNode victim) {
        victim.crash();
        boot(victim.self(), victim.disk);
    }

    /** The leader is first, and may have no threads. */
    private List<Assignment.Member> drawGroup() {
        List<Peer> others = new ArrayList<>(peers);
        others.remove(leader);
        Collections.shuffle(others, random);
        int count =
                Math.max(0, random.nextBoolean() ? others.size() - random.nextInt(3) : random.nextInt(peers.size()));
        List<Assignment.Member> group = new ArrayList<>();
        group.add(new Assignment.Member(leader, random.nextInt(count == 0 ? 1 : 0, 2 + threadsOfNodes)));
        others.subList(0, count).forEach(peer -> group.add(new Assignment.Member(peer, 1 + random.nextInt(2))));
        coverage.note(Coverage.Feature.LED_WITHOUT_THREADS, group.getFirst().threads() == 0);
        return group;
    }

    private void startAttempt() {
        if (!answers.isEmpty()) {
            return;
        }
        leader = peers.get(random.nextInt(peers.size()));
        List<Assignment.Member> members = drawGroup();
        List<Peer> spares = new ArrayList<>(peers);
        members.forEach(member -> spares.remove(member.peer()));
        CheckOptions options = new CheckOptions(
                false,
                CheckOptions.Method.EXPLORE,
                random.nextInt(3) == 0 ? members.size() : 0,
                Long.MAX_VALUE,
                false,
                random.nextInt(400));
        long number = ++attempt;
        SimulatedSearchNode leading = node(leader);
        boolean paused = nodes.values().stream().anyMatch(node -> !node.answers());
        current = leading.host.start(
                new Assignment(
                        RUN,
                        number,
                        new byte[0],
                        options,
                        members,
                        spares,
                        () -> true,
                        new PastFaults(number > 1, false, Map.of())),
                catalog.open(number));
        var _ = current.outcome().whenComplete((outcome, error) -> {
            if (error == null) {
                answers.add(outcome);
                coverage.note(Coverage.Feature.RESUMED, outcome.work().resumedStates() > 0);
            } else if (!leading.crashed() && !(error.getCause() instanceof InterruptedAttemptException)) {
                breaches.add(error.toString());
            } else if (number == attempt && number >= firstUndisturbed && !paused && answers.isEmpty()) {
                breaches.add("an attempt ended though nothing failed: " + error);
            } else if (number == attempt) {
                timeline.after(timeline.delayNanos(1000), this::startAttempt);
            }
        });
    }
}
