package org.reachline.audit;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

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
    private final FaultLog log;
    private final Injector injector;
    private final Random schedule;
    private final Deque<Fault> deck = new ArrayDeque<>();
    private final List<Breach> breaches = new ArrayList<>();
    private final List<Round> rounds = new ArrayList<>();

    /** The places among the rounds of those in which a valid token may look expired. */
    private final Set<Integer> misdatingRounds = new TreeSet<>();

    private AuditedNode leader;

    Nemesis(Cluster cluster, Machines machines, FaultLog log, long seed) {
        this.cluster = cluster;
        this.machines = machines;
        this.log = log;
        this.injector = new Injector(cluster, machines, log, breaches::add, () -> misdatingRounds.add(rounds.size()));
        this.schedule = new Random(seed);
    }

    /** Also takes the first backups, which later kills renew. */
    void startCluster() throws IOException, InterruptedException {
        checkState(recover(), "The cluster did not start");
        for (AuditedNode node : cluster.nodes()) {
            node.backUpLive();
        }
    }

    /** Returns the rounds from which the cluster did not recover by itself. */
    List<Breach> breaches() throws IOException {
        var all = new ArrayList<>(breaches);
        for (AuditedNode node : cluster.nodes()) {
            node.defects().forEach(line -> all.add(new Breach(Breach.Promise.NO_DEFECT, line)));
        }
        return all;
    }

    void inject(List<Fault> kinds, int faults) throws IOException, InterruptedException {
        deck.clear();
        injectMore(kinds, faults);
    }

    /** Restarts one node after another on a new build, as the manual says. The faults come between those, while both builds run. */
    void upgrade(Command build, List<Fault> kinds, int faults) throws IOException, InterruptedException {
        deck.clear();
        var waiting = new ArrayList<>(cluster.nodes());
        Collections.shuffle(waiting, schedule);
        int faultsLeft = faults;
        while (!waiting.isEmpty()) {
            int share = faultsLeft / waiting.size();
            injectMore(kinds, share);
            faultsLeft -= share;
            AuditedNode node = waiting.removeLast();
            long start = System.nanoTime();
            log.note("UPGRADE " + node);
            node.install(build);
            node.terminate();
            boolean _ = recover();
            endRound(List.of(Fault.TERM), start);
        }
        String release = build.run("--version").strip().replaceFirst(".* ", "");
        if (!cluster.awaitRelease(release, TIME_TO_RECOVER)) {
            breaches.add(new Breach(Breach.Promise.CLUSTER_RECOVERS, log.note("  not all nodes run " + release)));
        }
    }

    private void injectMore(List<Fault> kinds, int faults) throws IOException, InterruptedException {
        int injected = 0;
        while (injected < faults) {
            Thread.sleep(schedule.nextInt(LONGEST_CALM_MILLIS));
            long start = System.nanoTime();
            List<Fault> done = round(kinds, Math.min(faults - injected, 1 + schedule.nextInt(MOST_FAULTS_A_ROUND)));
            injected += done.size();
            Thread.sleep(schedule.nextInt(LONGEST_HOLD_MILLIS));
            boolean recovered = recover() || replaceDisksOfCrashed();
            endRound(done, start);
            if (!recovered) {
                break;
            }
        }
    }

    /** Returns all rounds, of which the last is the calm since the faults have stopped. */
    List<Round> finish() throws IOException {
        endRound(List.of(), System.nanoTime());
        return rounds;
    }

    /** Returns the finished rounds in which a clock was so wrong that a valid token may have looked expired. */
    List<Round> roundsThatMisdateTokens() {
        return misdatingRounds.stream().map(rounds::get).toList();
    }

    private void endRound(List<Fault> faults, long startNanos) throws IOException {
        var logged = new StringBuilder();
        for (AuditedNode node : cluster.nodes()) {
            logged.append(node.takeLog());
        }
        rounds.add(new Round(faults, startNanos, System.nanoTime(), logged.toString()));
    }

    private List<Fault> round(List<Fault> kinds, int most) throws IOException, InterruptedException {
        int lossesLeft = cluster.members().size() / 2;
        var done = new ArrayList<Fault>();
        while (done.size() < most
                && (lossesLeft > 0 || !upcoming(kinds).losesWrites())
                && (done.isEmpty() || !upcoming(kinds).opensRound())) {
            Fault fault = upcoming(kinds);
            deck.removeFirst();
            lossesLeft -= fault.losesWrites() ? 1 : 0;
            injector.apply(fault, leader, new SplittableRandom(schedule.nextLong()));
            Thread.sleep(schedule.nextInt(LONGEST_GAP_MILLIS));
            done.add(fault);
        }
        return done;
    }

    private Fault upcoming(List<Fault> kinds) {
        if (deck.isEmpty()) {
            var faults = new ArrayList<>(kinds);
            Collections.shuffle(faults, schedule);
            deck.addAll(faults);
        }
        return deck.getFirst();
    }

    /** Undoes every fault, and starts the nodes that are down, as a supervisor would. */
    private boolean recover() throws IOException, InterruptedException {
        for (AuditedNode node : cluster.nodes()) {
            if (!node.awaitHandOver()) {
                breaches.add(
                        new Breach(Breach.Promise.CLUSTER_RECOVERS, log.note("  " + node + " did not end on TERM")));
            }
        }
        if (machines instanceof Machines.Isolated isolated) {
            isolated.reconnect();
        }
        for (AuditedNode node : cluster.nodes()) {
            if (node.hasCrashed()) {
                log.note("  " + node.name() + " has ended by itself");
            }
            node.disk().free();
            node.clock().set(Duration.ZERO);
            node.run();
        }
        log.note("  undone");
        long start = System.nanoTime();
        Optional<AuditedNode> found = cluster.awaitHealth(TIME_TO_RECOVER);
        if (found.isEmpty()) {
            String evidence =
                    log.note("  not recovered; down or behind: " + cluster.lagging() + "; slow: " + cluster.slowed());
            breaches.add(new Breach(Breach.Promise.CLUSTER_RECOVERS, evidence));
            return false;
        }
        leader = found.get();
        log.note("  recovered in " + Duration.ofNanos(System.nanoTime() - start).toMillis() + " ms, led by "
                + leader.name());
        return true;
    }

    /** Lets the audit go on after a breach. */
    private boolean replaceDisksOfCrashed() throws IOException, InterruptedException {
        for (AuditedNode node : cluster.nodes()) {
            if (node.hasCrashed()) {
                node.disk().wipe();
            }
        }
        return recover();
    }
}
