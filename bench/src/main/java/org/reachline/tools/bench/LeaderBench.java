package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.BindException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.Submission;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;

/** Measures how busy a leader's scheduling thread is with a large backlog. The leader is a real process; its nodes are {@link SleepingNode}s. */
public final class LeaderBench {
    /** With fewer nodes the leader would itself take jobs and tasks. */
    private static final int FEWEST_NODES = 24;

    /** With fewer nodes the other members would take tasks, so the catalog then has only one. */
    private static final int FEWEST_FOR_MEMBERS = 200;

    private static final int MEMBERS = 3;

    private static final Duration SAMPLE = Duration.ofSeconds(3);
    private static final Duration JOINING = Duration.ofMinutes(2);

    private final List<String> launcher;
    private final PrintWriter out;

    /** The leader's metrics at one moment. */
    private record Reading(String metrics, long nanos) {
        Reading(ClusterClient client) {
            this(client.metrics(), System.nanoTime());
        }

        /** Adds up the series of one name. */
        double of(String name) {
            return metrics.lines()
                    .filter(line -> line.matches("reachline_" + name + "[ {].*"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }

        double rateSince(Reading earlier, String name) {
            return (of(name) - earlier.of(name)) * 1e9 / (double) (nanos - earlier.nanos);
        }

        double busyPercentSince(Reading earlier) {
            return 100 * rateSince(earlier, "scheduler_cpu_seconds_total");
        }
    }

    public LeaderBench(List<String> launcher, PrintWriter out) {
        this.launcher = launcher;
        this.out = out;
    }

    public void run(int nodes, int jobs, Optional<PastNights> past) throws IOException, InterruptedException {
        checkArgument(nodes >= FEWEST_NODES, "--nodes must be at least %s", FEWEST_NODES);
        checkArgument(jobs > 0, "--jobs must be at least 1");
        List<SleepingNode> sleepers = new ArrayList<>();
        int members = nodes < FEWEST_FOR_MEMBERS ? 1 : MEMBERS;
        try (Testbed testbed = Testbed.open(new Setup(launcher, null, members, 1, "2g", List.of()));
                ClusterClient client = testbed.client()) {
            ClusterFile cluster = ClusterFile.read(testbed.clusterFile().orElseThrow());
            for (int port = ClusterFile.apiPort(cluster.catalog().getLast()) + 1; sleepers.size() < nodes; port++) {
                startIfFree(cluster, port).ifPresent(sleepers::add);
            }
            awaitNodes(client, nodes + members);
            if (past.isPresent()) {
                past.get().fill(client, jobs);
                if (members > 1) {
                    killLeader(testbed, client);
                    awaitNodes(client, nodes + members - 1);
                }
                past.get().requireOldest(client);
            }
            measure(client, nodes, jobs);
        } finally {
            try (ExecutorService closing = Executors.newVirtualThreadPerTaskExecutor()) {
                sleepers.forEach(node -> closing.execute(node::close));
            }
        }
    }

    private void killLeader(Testbed testbed, ClusterClient client) throws IOException {
        ProcessHandle leader =
                requireNonNull(testbed.processes().get(client.status().leader()));
        Stopwatch watch = Stopwatch.createStarted();
        leader.destroyForcibly();
        leader.onExit().join();
        int jobs = client.status().backlog().endedJobs();
        out.println("The leader was killed. The next served %d jobs after %s".formatted(jobs, watch));
    }

    private void measure(ClusterClient client, int nodes, int jobs) throws InterruptedException {
        Reading first = new Reading(client);
        List<CompletableFuture<String>> submitted =
                IntStream.range(0, jobs).mapToObj(job -> submit(client, job)).toList();
        submitted.forEach(CompletableFuture::join);
        Reading last = first;
        double busiest = 0;
        while (last.of("jobs_ended_seconds_count") < first.of("jobs_ended_seconds_count") + jobs) {
            Thread.sleep(SAMPLE);
            Reading now = new Reading(client);
            busiest = Math.max(busiest, now.busyPercentSince(last));
            out.println(String.format(
                    Locale.ROOT,
                    "%6.0f tasks wait, %5.0f run, %5.0f end a second; the thread is %.0f%% busy",
                    now.of("tasks_queued"),
                    now.of("tasks_running"),
                    now.rateSince(last, "tasks_answered_seconds_count"),
                    now.busyPercentSince(last)));
            last = now;
        }
        out.println(String.format(
                Locale.ROOT,
                "%d nodes answered %.0f tasks in %.0f s, and %.0f nodes were lost; the scheduling thread was %.0f%% busy, and %.0f%% at most",
                nodes,
                last.of("tasks_answered_seconds_count"),
                (double) (last.nanos() - first.nanos()) / 1e9,
                last.of("nodes_lost_total"),
                last.busyPercentSince(first),
                busiest));
    }

    private static Optional<SleepingNode> startIfFree(ClusterFile cluster, int port) throws IOException {
        try {
            return Optional.of(new SleepingNode(cluster, port));
        } catch (IOException failure) {
            if (failure.getCause() instanceof BindException) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    private static void awaitNodes(ClusterClient client, int nodes) throws IOException, InterruptedException {
        Stopwatch watch = Stopwatch.createStarted();
        while (new Reading(client).of("nodes") < nodes) {
            if (watch.elapsed().compareTo(JOINING) > 0) {
                throw new IOException("the nodes did not all join the leader");
            }
            Thread.sleep(Duration.ofMillis(200));
        }
    }

    private static CompletableFuture<String> submit(ClusterClient client, int job) {
        String name = "r" + job + ".tnces";
        Sources sources = new Sources(name, Map.of(name, new byte[1]));
        return client.submit(
                JobSpec.of(new Submission(name, NightFolder.ownerOf(job), name, sources, CheckOptions.DEFAULT)));
    }
}
