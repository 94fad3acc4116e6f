package org.reachline.audit;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Injects faults in rounds of up to three that overlap, then undoes them and waits for the cluster to recover. The seed
 * fixes the order of the faults, each kind once before any repeats; timing is left to the machine. Never more than a
 * minority of members lose writes before they have caught up.
 */
final class Nemesis {
    private static final Duration TIME_TO_RECOVER = Duration.ofSeconds(90);
    private static final int MOST_FAULTS_A_ROUND = 3;
    private static final int LONGEST_GAP_MILLIS = 1500;
    private static final int LONGEST_HOLD_MILLIS = 7000;
    private static final int LONGEST_CALM_MILLIS = 3000;

    private final Cluster cluster;
    private final Machines machines;
    private final Path log;
    private final Random schedule;
    private final Deque<Fault> deck = new ArrayDeque<>();
    private final List<Breach> breaches = new ArrayList<>();
    private Node leader;

    Nemesis(Cluster cluster, Machines machines, Path log, long seed) {
        this.cluster = cluster;
        this.machines = machines;
        this.log = log;
        this.schedule = new Random(seed);
    }

    /** Also takes the first backups, which later kills renew. */
    void startCluster() throws IOException, InterruptedException {
        checkState(recover(), "The cluster did not start");
        for (Node node : cluster.nodes()) {
            node.pause();
            node.disk().backUp();
            node.run();
        }
    }

    /** Returns the rounds from which the cluster did not recover by itself. */
    List<Breach> inject(int faults) throws IOException, InterruptedException {
        int injected = 0;
        while (injected < faults) {
            Thread.sleep(schedule.nextInt(LONGEST_CALM_MILLIS));
            injected += round(Math.min(faults - injected, 1 + schedule.nextInt(MOST_FAULTS_A_ROUND)));
            Thread.sleep(schedule.nextInt(LONGEST_HOLD_MILLIS));
            if (!recover() && !replaceDisksOfCrashed()) {
                break;
            }
        }
        return breaches;
    }

    private int round(int most) throws IOException, InterruptedException {
        int lossesLeft = cluster.members().size() / 2;
        int count = 0;
        while (count < most && (lossesLeft > 0 || !upcoming().losesWrites())) {
            Fault fault = upcoming();
            deck.removeFirst();
            lossesLeft -= fault.losesWrites() ? 1 : 0;
            apply(fault, new SplittableRandom(schedule.nextLong()));
            Thread.sleep(schedule.nextInt(LONGEST_GAP_MILLIS));
            count++;
        }
        return count;
    }

    private Fault upcoming() {
        if (deck.isEmpty()) {
            var faults = new ArrayList<>(List.of(Fault.values()));
            faults.removeIf(fault -> fault.needsRoot() && machines instanceof Machines.Shared);
            Collections.shuffle(faults, schedule);
            deck.addAll(faults);
        }
        return deck.getFirst();
    }

    private void apply(Fault fault, SplittableRandom random) throws IOException, InterruptedException {
        var others = new ArrayList<>(cluster.nodes());
        Collections.shuffle(others, random);
        Node victim = fault.aimsAtLeader() ? leader : others.getFirst();
        others.remove(victim);
        note(fault + " " + (fault == Fault.KILL_ALL || fault == Fault.FLIP_STORES ? "everywhere" : victim.name()));
        if (fault.losesWrites()) {
            victim.kill();
        }
        switch (fault) {
            case KILL, KILL_LEADER -> {
                victim.kill();
                victim.disk().backUp();
            }
            case PAUSE, PAUSE_LEADER -> victim.pause();
            case KILL_ALL -> cluster.nodes().parallelStream().forEach(Node::kill);
            case FLIP_STORES -> {
                for (Node node : cluster.nodes()) {
                    node.disk().flipBytes(false, random);
                }
            }
            case FLIP_DISK -> victim.disk().flipBytes(true, random);
            case WIPE_DISK -> victim.disk().wipe();
            case OLD_DISK -> victim.disk().restore();
            case FULL_DISK -> victim.disk().fill();
            case PARTITION, PARTITION_LEADER -> {
                int company = random.nextInt(cluster.nodes().size() / 2);
                List<Node> side = Stream.concat(
                                Stream.of(victim), others.stream().limit(company))
                        .toList();
                List<Node> rest = others.subList(company, others.size());
                cut(side, rest);
                cut(rest, side);
            }
            case ONE_WAY_PARTITION -> {
                boolean mute = random.nextBoolean();
                cut(mute ? List.of(victim) : others, mute ? others : List.of(victim));
            }
            case CUT_LINK -> cut(List.of(victim), List.of(others.getFirst()));
        }
    }

    private void cut(List<Node> senders, List<Node> receivers) throws IOException, InterruptedException {
        note("  losing packets from " + names(senders) + " to " + names(receivers));
        for (Node sender : senders) {
            for (Node receiver : receivers) {
                ((Machines.Isolated) machines).cut(sender.name(), receiver.name());
            }
        }
    }

    /** Undoes every fault, and starts the nodes that are down, as a supervisor would. */
    private boolean recover() throws IOException, InterruptedException {
        if (machines instanceof Machines.Isolated isolated) {
            isolated.reconnect();
        }
        for (Node node : cluster.nodes()) {
            if (node.hasCrashed()) {
                note("  " + node.name() + " has ended by itself");
            }
            node.disk().free();
            node.run();
        }
        note("  undone");
        long start = System.nanoTime();
        Optional<Node> found = cluster.awaitHealth(TIME_TO_RECOVER);
        if (found.isEmpty()) {
            String evidence = note("  not recovered; down or behind: " + names(cluster.lagging()));
            breaches.add(new Breach(Breach.Promise.CLUSTER_RECOVERS, evidence));
            return false;
        }
        leader = found.get();
        note("  recovered in " + Duration.ofNanos(System.nanoTime() - start).toMillis() + " ms, led by "
                + leader.name());
        return true;
    }

    /** Lets the audit go on after a breach. */
    private boolean replaceDisksOfCrashed() throws IOException, InterruptedException {
        for (Node node : cluster.nodes()) {
            if (node.hasCrashed()) {
                node.disk().wipe();
            }
        }
        return recover();
    }

    private static List<String> names(List<Node> nodes) {
        return nodes.stream().map(Node::name).toList();
    }

    private String note(String event) throws IOException {
        String line = Instant.now() + " " + event;
        Files.writeString(log, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        return line;
    }
}
