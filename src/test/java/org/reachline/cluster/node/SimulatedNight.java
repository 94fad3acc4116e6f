package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;

/**
 * A night like a real one: 300 revisions of 120 owners arrive within 5 s, and bring 240 tasks that are not stored. The
 * processors differ by up to a factor of two. Most forecasts are good to 40%, and one in twenty is a hundred times off.
 */
final class SimulatedNight {
    private static final int REVISIONS = 300;
    private static final int OWNERS = 120;
    private static final long ARRIVAL_MILLIS = 5_000;
    private static final long READING_MILLIS = 200;
    private static final long DAY_MILLIS = 86_400_000;

    /** A night's size, and what is known of it. */
    enum Kind {
        WARM,
        COLD,
        /** With a dozen further tasks of 500 to 2,000 CPU-seconds. */
        HEAVY,
        /** With nine further tasks of 400 to 600 CPU-seconds, and one of 2,830 that is forecast at 4. */
        GIANT,
        /** With 29 further tasks that need two thirds of the memory of 400 nodes between them. */
        BULKY,
        /** Its largest line is a transfer line, which gains little from a group. */
        TRANSFER,
        /** With 42 edits of a pallet loop, of 135 to 450 CPU-seconds and 5 to 16 GB, which all have the same forecast. */
        PALLETS,
        /** The same, for a line that gains more from a group. */
        WIDE_PALLETS
    }

    final Simulation cluster;
    private final List<SimulatedTask> tasks = new ArrayList<>();
    private final SplittableRandom random;
    private final Kind kind;
    private final int cores;
    private final long startMillis;

    SimulatedNight(long seed, Kind kind, int nodes, int threads) {
        this.kind = kind;
        random = new SplittableRandom(seed);
        cores = nodes * threads;
        switch (kind) {
            case TRANSFER -> addEdits(20, SimulatedScaling.TRANSFER_LINE, 18, 33, 20);
            case PALLETS -> addEdits(42, SimulatedScaling.PALLET_LOOP, 135, 450, 48);
            case WIDE_PALLETS -> addEdits(42, SimulatedScaling.WIDE_LINE, 135, 450, 48);
            default -> add(16, id -> SimulatedTask.search(id, random.nextDouble(90, 200), 32));
        }
        add(20, id -> SimulatedTask.search(id, random.nextDouble(15, 25), 64).like(smallerLines()));
        add(40, id -> SimulatedTask.composition(id, random.nextDouble(5, 12)));
        add(20, id -> SimulatedTask.search(id, random.nextDouble(3, 10), 16).like(smallerLines()));
        add(
                144,
                id -> SimulatedTask.search(id, 2 * Math.pow(random.nextDouble(0.1, 1), 2), 4)
                        .like(smallerLines()));
        add(kind == Kind.HEAVY ? 12 : 0, id -> SimulatedTask.search(id, random.nextDouble(500, 2_000), 300));
        add(kind == Kind.GIANT ? 9 : 0, id -> SimulatedTask.search(id, random.nextDouble(400, 600), 100));
        add(
                kind == Kind.BULKY ? 29 : 0,
                id -> SimulatedTask.search(id, random.nextDouble(300, 900), 100).withBytesPerState(50));
        if (kind == Kind.GIANT) {
            tasks.add(SimulatedTask.search(tasks.size(), 2_830, 250).underrated());
        }
        ListMultimap<Integer, SimulatedTask> byRevision = ArrayListMultimap.create();
        tasks.forEach(task -> byRevision.put(random.nextInt(REVISIONS), task));
        cluster = new Simulation(seed, nodes, threads, LedgerLimits.DEFAULT);
        cluster.readingMillis = READING_MILLIS;
        cluster.nodes.forEach(node -> node.processorSpeed = nodes == 1 ? 1 : cluster.time.random.nextDouble(2, 4) / 3);
        cluster.time.pass(4_000);
        startMillis = cluster.time.nowMillis();
        for (int revision = 0; revision < REVISIONS; revision++) {
            String owner = "owner-" + random.nextInt(OWNERS);
            List<SimulatedTask> edited = List.copyOf(byRevision.get(revision));
            cluster.time.after(
                    random.nextLong(ARRIVAL_MILLIS), () -> cluster.submit(owner, CheckOptions.DEFAULT, edited));
        }
    }

    /** Kills a node of a group every 10 s, so many times at most, and starts it again 5 s later. */
    SimulatedNight withKills(int kills) {
        cluster.time.after(10_000, () -> {
            List<SimulatedNode> busy = cluster.attempts.stream()
                    .filter(SimulatedAttempt::running)
                    .flatMap(attempt -> attempt.group.members().stream().map(SimulatedNode.Life::node))
                    .filter(node -> !cluster.members.contains(node.peer))
                    .toList();
            if (kills > 0 && !busy.isEmpty()) {
                SimulatedNode victim = cluster.time.pick(busy);
                victim.kill();
                cluster.time.after(5_000, victim::restart);
                withKills(kills - 1);
            }
        });
        return this;
    }

    SimulatedNight run() {
        cluster.time.pass(ARRIVAL_MILLIS);
        cluster.finish(DAY_MILLIS);
        assertThat(cluster.clients).allMatch(client -> client.result().status() == Status.COMPLETE);
        return this;
    }

    double seconds() {
        return (cluster.clients.stream()
                                .mapToLong(client -> client.endedMillis)
                                .max()
                                .orElseThrow()
                        - startMillis)
                / 1e3;
    }

    /** Returns the time within which this fraction of the revisions was answered. */
    double revisionSeconds(double fraction) {
        return cluster.clients.stream()
                        .mapToLong(SimulatedClient::tookMillis)
                        .sorted()
                        .toArray()[(int) (fraction * (REVISIONS - 1))]
                / 1e3;
    }

    /** Returns the longer of the total work spread evenly and the longest task on all the cores that it can use. */
    double workAndPathSeconds() {
        double work = tasks.stream().mapToLong(SimulatedTask::cpuMillis).sum() / (double) cores;
        double path =
                tasks.stream().mapToDouble(task -> task.millisOn(cores)).max().orElseThrow();
        return Math.max(work, path) / 1e3;
    }

    /**
     * Runs the night, and returns the longest time for which a task with seconds to go could have used twice its cores
     * while so many were idle. A timed line counts only if they would save a sixth of its time, beyond what the
     * move costs. No move is allowed more than 2 s.
     */
    double runAndWatchIdleCores() {
        Map<SimulatedAttempt, Long> narrowSinceMillis = new HashMap<>();
        long longestMillis = 0;
        while (cluster.clients.size() < REVISIONS || !cluster.clients.stream().allMatch(SimulatedClient::done)) {
            cluster.time.pass(100);
            long nowMillis = cluster.time.nowMillis();
            List<SimulatedAttempt> running =
                    cluster.attempts.stream().filter(SimulatedAttempt::running).toList();
            int idle = cores
                    - cluster.members.size()
                    - running.stream()
                            .mapToInt(attempt -> attempt.group.grantedCores())
                            .sum();
            for (SimulatedAttempt attempt : running) {
                int held = attempt.group.grantedCores();
                Progress progress = attempt.progress();
                double leftMillis = attempt.millisLeftOn(held);
                boolean gains = attempt.task.scaling() == SimulatedScaling.PLAIN_NET
                        || leftMillis
                                > 1.2 * attempt.millisLeftOn(2 * held)
                                        + Math.min(2_000, attempt.millisLostByDoubling(held));
                if (held <= idle && 2 * held <= progress.usefulCores() && leftMillis > 2_000 && gains) {
                    longestMillis = Math.max(
                            longestMillis, nowMillis - narrowSinceMillis.computeIfAbsent(attempt, _ -> nowMillis));
                } else {
                    narrowSinceMillis.remove(attempt);
                }
            }
        }
        return longestMillis / 1e3;
    }

    int moves() {
        return cluster.attempts.stream()
                .mapToInt(attempt -> attempt.group.moves)
                .sum();
    }

    /** Lines of middling size are of every kind, unless the night is one of plain nets. */
    private SimulatedScaling smallerLines() {
        List<SimulatedScaling> lines = switch (kind) {
            case TRANSFER, PALLETS, WIDE_PALLETS -> List.of(SimulatedScaling.values());
            default -> List.of(SimulatedScaling.PLAIN_NET);
        };
        return lines.get(tasks.size() % lines.size());
    }

    /** Adds edits of one line. Most leave it near its least size, and the larger ones are wider. */
    private void addEdits(
            int count, SimulatedScaling scaling, double leastSeconds, double mostSeconds, int leastWidth) {
        for (int made = 0; made < count; made++) {
            double rank = (made + 1.0) / count;
            double growth = 1 / (1 - rank * (1 - leastSeconds / mostSeconds));
            tasks.add(SimulatedTask.search(tasks.size(), leastSeconds * growth, (int) (leastWidth * Math.sqrt(growth)))
                    .like(scaling)
                    .withBytesPerState(scaling == SimulatedScaling.TRANSFER_LINE ? 6 : 36)
                    .expecting(new Estimate((long) (1_100 * leastSeconds), leastWidth)));
        }
    }

    private void add(int count, IntFunction<SimulatedTask> maker) {
        for (int made = 0; made < count; made++) {
            SimulatedTask task = maker.apply(tasks.size());
            double error =
                    random.nextInt(20) > 0 ? Math.exp(random.nextGaussian(0, 0.35)) : random.nextBoolean() ? 100 : 0.01;
            tasks.add(kind == Kind.COLD ? task : task.forecast(error));
        }
    }
}
