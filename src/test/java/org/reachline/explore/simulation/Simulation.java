package org.reachline.explore.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.reachline.encoding.PackedGraphs;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Limits;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Order;
import org.reachline.graph.StateGraphs;
import org.reachline.store.Cbor;
import org.reachline.store.Store;
import org.reachline.task.CheckOptions;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.transport.Peer;

/**
 * Explores one task on simulated nodes while faults strike, with a careless scheduler that starts new attempts without
 * ending the old ones. Everything follows from the seed. It records every answer that any attempt gives, and every
 * breach of the protocol's own rules.
 */
final class Simulation {
    private static final String RUN = "run";

    final SplittableRandom random;
    final Timeline timeline;
    final Task task;
    final StateGraphs graphs;
    final Limits limits;
    final Map<String, byte[]> everWritten = new HashMap<>();
    final List<Outcome> answers = new ArrayList<>();
    final List<String> breaches = new ArrayList<>();
    private final Set<Seat> called = new HashSet<>();
    private final List<Peer> peers;
    private final Map<Peer, SimulatedNode> nodes = new HashMap<>();
    private final List<SimulatedNode> lives = new ArrayList<>();
    private final Deque<byte[]> committed = new ArrayDeque<>();
    private final double dropChance;
    private final boolean uneven;
    int reweighings;
    private int faultsLeft;
    private long attempt;
    private Exploration current;

    /** With {@code uneven} nodes, work takes time, and more on some than on others. */
    Simulation(long seed, Task task, int nodeCount, boolean uneven) {
        this.uneven = uneven;
        this.task = task;
        random = new SplittableRandom(seed);
        timeline = new Timeline(random);
        graphs = new TightGraphs(new PackedGraphs(task, Store.NONE), Math.max(0, random.nextInt(-2, 3)));
        limits = new Limits(
                8 << random.nextInt(5),
                2 << random.nextInt(4),
                16 << random.nextInt(5),
                1 << random.nextInt(4),
                100_000);
        int machines = 1 + random.nextInt(nodeCount);
        peers = IntStream.range(0, nodeCount)
                .mapToObj(index -> new Peer("n" + index, "", 0, "m" + index % machines))
                .toList();
        peers.forEach(peer -> boot(peer, new SimulatedDisk()));
        faultsLeft = random.nextInt(10);
        dropChance = random.nextInt(3) * 0.002;
    }

    /** Runs until an answer has come and all attempts have died down. */
    void run() {
        startAttempt();
        scheduleFault();
        timeline.runUntil(() -> !answers.isEmpty() || !breaches.isEmpty(), Duration.ofHours(1));
        faultsLeft = 0;
        timeline.runUntil(() -> false, Duration.ofSeconds(2));
        nodes.values().forEach(node -> node.host.abortAll());
        timeline.runUntil(() -> false, Duration.ofMinutes(5));
        if (lives.stream().anyMatch(node -> node.memory().usedBytes() != 0)) {
            breaches.add("memory was not freed");
        }
    }

    SimulatedNode node(Peer peer) {
        return nodes.get(peer);
    }

    /** Requires that no worker on another node is asked to join twice, since its node may restart in between. */
    void sending(Envelope envelope) {
        if (envelope.message() instanceof Message.Wave(int _, Order.Arrange arrange)
                && arrange.layout().reweighed()) {
            reweighings++;
        }
        if (envelope.message() instanceof Message.Wave(int _, Order.Join _)
                && !called.add(new Seat(envelope.attempt(), envelope.to()))) {
            breaches.add("worker " + envelope.to() + " was asked to join twice");
        }
    }

    boolean dropsMessage() {
        boolean drops = faultsLeft > 0 && random.nextDouble() < dropChance;
        faultsLeft -= drops ? 1 : 0;
        return drops;
    }

    private void boot(Peer peer, SimulatedDisk disk) {
        lives.add(new SimulatedNode(this, peer, disk, uneven ? 50_000L << (5 * random.nextInt(3)) : 0));
        nodes.put(peer, lives.getLast());
    }

    private void scheduleFault() {
        timeline.after(timeline.delayNanos(6000), () -> {
            if (faultsLeft > 0) {
                faultsLeft--;
                strike(node(peers.get(random.nextInt(peers.size()))));
                scheduleFault();
            }
        });
    }

    private void strike(SimulatedNode victim) {
        switch (random.nextInt(7)) {
            case 0 -> victim.pause(timeline.delayNanos(90_000));
            case 1 -> restart(victim);
            case 2 -> {
                victim.disk.wipe();
                restart(victim);
            }
            case 3 -> peers.forEach(peer -> restart(node(peer)));
            case 4 -> IntStream.range(0, 5).forEach(_ -> victim.disk.damageOne(random));
            case 5 -> current.suspend();
            default -> startAttempt();
        }
    }

    private void restart(SimulatedNode victim) {
        victim.crash();
        boot(victim.self(), victim.disk);
    }

    private void startAttempt() {
        if (!answers.isEmpty()) {
            return;
        }
        List<Peer> order = new ArrayList<>(peers);
        Collections.shuffle(order, random);
        int size = peers.size() - random.nextInt(Math.min(4, peers.size()));
        List<Assignment.Member> members = order.subList(0, size).stream()
                .map(peer -> new Assignment.Member(peer, 1 + random.nextInt(2)))
                .toList();
        CheckOptions options = new CheckOptions(
                false,
                CheckOptions.Method.EXPLORE,
                random.nextBoolean() ? size : 0,
                Long.MAX_VALUE,
                false,
                random.nextInt(400));
        long number = ++attempt;
        SimulatedNode leader = node(order.getFirst());
        current = leader.host.start(
                new Assignment(RUN, number, new byte[0], options, members, order.subList(size, order.size())),
                new Log(number));
        var _ = current.outcome().whenComplete((outcome, error) -> {
            if (error == null) {
                answers.add(outcome);
            } else if (!leader.crashed()
                    && (!(error.getCause() instanceof InterruptedAttemptException)
                            || error.getMessage().contains("internal error"))) {
                breaches.add(error.toString());
            } else if (number == attempt) {
                timeline.after(timeline.delayNanos(1000), this::startAttempt);
            }
        });
    }

    /** Requires that a file has been synced on two machines, or on two nodes where there is one machine. */
    private void requireDurable(String file) {
        List<Peer> holders =
                peers.stream().filter(peer -> node(peer).disk.everSynced(file)).toList();
        if (holders.size() < Math.min(2, peers.size()) || machinesOf(holders) < Math.min(2, machinesOf(peers))) {
            breaches.add("a checkpoint was committed with " + file + " synced only on " + holders);
        }
    }

    private static long machinesOf(List<Peer> some) {
        return some.stream().map(Peer::machine).distinct().count();
    }

    private record Seat(long attempt, int worker) {}

    private final class Log implements CheckpointLog {
        private final long number;
        private final List<byte[]> entries = committed.stream().limit(KEPT).toList();

        Log(long number) {
            this.number = number;
        }

        @Override
        public List<byte[]> entries() {
            return entries;
        }

        @Override
        public CompletableFuture<Void> commit(byte[] entry) {
            String manifest = Cbor.read(entry, JsonNode.class).get("file").asText();
            requireDurable(manifest);
            JsonNode content = Cbor.read(everWritten.get(manifest), JsonNode.class);
            long stored = 0;
            for (JsonNode segment : content.get("segments")) {
                requireDurable("segment-" + segment.get(1).asLong() + "-"
                        + Long.toHexString(segment.get(0).asLong()));
                stored += segment.get(2).asLong();
            }
            if (stored
                    < content.get("tallies")
                            .valueStream()
                            .mapToLong(tally -> tally.get("states").asLong())
                            .sum()) {
                breaches.add("a checkpoint was committed without all the states that it counts");
            }
            return CompletableFuture.runAsync(
                    () -> {
                        checkState(number == attempt, "fenced");
                        committed.push(entry);
                    },
                    action -> timeline.after(timeline.delayNanos(50), action));
        }
    }
}
