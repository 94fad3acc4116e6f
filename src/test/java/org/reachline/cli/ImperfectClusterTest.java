package org.reachline.cli;

import static com.google.common.io.Files.fileTraverser;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Result;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.Submission;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.ReservedPorts;
import org.reachline.testing.Throttle;

/** Node processes under the loads and faults of every day. */
@Timeout(900)
class ImperfectClusterTest {
    private static final int NODES = 4;
    private static final long HOUR_MILLIS = 3_600_000;

    /** Four counters that take no notice of each other: a wide graph of a known size. */
    private static final String LINES = """
            module M { place todo = 99, made  transition make : todo -> made }
            configuration C { instance a : M  instance b : M  instance c : M  instance d : M }
            """;

    private static final long LINES_STATES = 100_000_000;

    @TempDir
    Path folder;

    private ClusterClient client;

    @BeforeEach
    void start() throws Exception {
        CommandRun.clusterUp(folder, NODES, ReservedPorts.take(2 * NODES)).expect(0);
        client = new ClusterClient(ClusterFile.read(folder.resolve("cluster/cluster.json")));
    }

    @AfterEach
    void stop() throws Exception {
        client.close();
        CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
    }

    /** The backlog has more owners than the nodes have seats, and none of it can end or be suspended. */
    @Test
    void aShortJobPassesABacklogAlsoAfterTheLeaderOrAWorkerIsKilled() throws Exception {
        List<String> backlog = IntStream.range(0, 140)
                .mapToObj(owner -> submit("owner-" + owner, endless(owner), CheckOptions.Method.COMPOSE))
                .toList();
        while (client.status().backlog().queuedTasks() < 100) {
            Thread.sleep(200);
        }
        assertThat(await(submit("guest", counter(2), CheckOptions.Method.AUTO)).states())
                .isEqualTo(3);

        assertThat(await(submit("other-guest", counter(5) + " ".repeat(100_000), CheckOptions.Method.AUTO))
                        .states())
                .isEqualTo(6);

        process(client.status().leader()).destroyForcibly();
        assertThat(await(submit("guest", counter(3), CheckOptions.Method.AUTO)).states())
                .isEqualTo(4);

        process("node-" + NODES).destroyForcibly();
        assertThat(await(submit("guest", counter(4), CheckOptions.Method.AUTO)).states())
                .isEqualTo(5);
        assertThat(backlog).allMatch(job -> client.result(job, Duration.ZERO) instanceof Result.Pending);
    }

    @ParameterizedTest
    @CsvSource({"20, 80, true", "100, 1900, false"})
    void aSickNodeIsNamedLeavesItsGroupAndComesBack(int runningMillis, int stoppedMillis, boolean keepsItsProgress)
            throws Exception {
        String job = startSearchOnSeveralNodes();
        String sick = busyNodes().getLast();
        try (var _ = new Throttle(process(sick), Duration.ofMillis(runningMillis), Duration.ofMillis(stoppedMillis))) {
            while (!slowNodes().contains(sick) || busyNodes().contains(sick)) {
                Thread.sleep(200);
            }
            assertThat(CommandRun.reachline(folder, "status", "--cluster", "cluster/cluster.json")
                            .out())
                    .containsPattern(sick + " .*SLOW at \\d+%");
            while (!client.metrics().contains("reachline_slow_node_speed_ratio{node=\"" + sick + "\"}")) {
                Thread.sleep(200);
            }
        }
        while (slowNodes().contains(sick)) {
            Thread.sleep(200);
        }
        assertLostNothing(job);
        if (keepsItsProgress) {
            assertNeverWentBack(job);
        }
    }

    @Test
    void aNodeThatIsStoppedHandsItsStatesOver() throws Exception {
        String job = startSearchOnSeveralNodes();
        ProcessHandle node = process(busyNodes().getLast());
        node.destroy();
        node.onExit().join();
        assertLostNothing(job);
        assertNeverWentBack(job);
    }

    @Test
    void aSpreadSearchThatLosesANodeGoesOnFromItsCheckpoint() throws Exception {
        String job = submit(
                "ann", LINES, new CheckOptions(false, CheckOptions.Method.EXPLORE, NODES, Long.MAX_VALUE, false, 100));
        while (!hasCommittedACheckpoint()) {
            assertThat(client.result(job, Duration.ZERO)).isInstanceOf(Result.Pending.class);
            Thread.sleep(50);
        }
        process(busyNodes().getLast()).destroyForcibly();

        Result.Complete result = await(job);
        assertThat(result.states()).isEqualTo(LINES_STATES);
        assertThat(result.work().resumedStates()).isPositive();
    }

    /** A checkpoint is begun only once the one before it is committed. */
    private boolean hasCommittedACheckpoint() {
        return Streams.stream(
                        fileTraverser().breadthFirst(folder.resolve("cluster").toFile()))
                .anyMatch(file -> file.getName().matches("manifest-\\d+-(?![12]$)\\d+"));
    }

    /** It takes no checkpoint by itself, so a search that lost a node would start again. */
    private String startSearchOnSeveralNodes() throws Exception {
        String job = submit("ann", LINES, CheckOptions.Method.EXPLORE);
        while (client.status().nodes().stream()
                        .filter(node -> node.usedMemoryBytes() > 0)
                        .count()
                < NODES - 1) {
            assertThat(client.result(job, Duration.ZERO)).isInstanceOf(Result.Pending.class);
            Thread.sleep(50);
        }
        return job;
    }

    private void assertLostNothing(String job) throws Exception {
        assertThat(await(job).states()).isEqualTo(LINES_STATES);
        assertThat(client.metrics().lines())
                .filteredOn(line -> line.startsWith("reachline_attempts_failed_total"))
                .isNotEmpty()
                .allMatch(line -> line.endsWith(" 0.0"));
    }

    /** An attempt that the leader stops has not failed, but its states are lost all the same. */
    private void assertNeverWentBack(String job) {
        assertThat(folder.resolve("cluster/logs/" + client.status().leader() + ".log"))
                .content()
                .contains(job + " answered")
                .doesNotContainPattern(job + " stopped: .*phase=searching");
    }

    /** Leaves out the leader. */
    private List<String> busyNodes() {
        ClusterStatus status = client.status();
        return status.nodes().stream()
                .filter(node -> node.busyThreads() > 0)
                .map(node -> node.peer().name())
                .filter(name -> !name.equals(status.leader()))
                .toList();
    }

    private List<String> slowNodes() {
        return client.status().nodes().stream()
                .filter(ClusterStatus.NodeStatus::slow)
                .map(node -> node.peer().name())
                .toList();
    }

    private static String counter(int steps) {
        return "module M { place todo = %d, made  transition make : todo -> made } configuration C { instance m : M }"
                .formatted(steps);
    }

    private static String endless(int variant) {
        return """
                module M { place a = 1, b  transition t : a[%d, %d] -> b  transition u : b[1, 2] -> a }
                module N { place a = 1, b  transition t : a[30011, 30011] -> b  transition u : b[7, 7] -> a }
                module O { place a = 1, b  transition t : a[29989, 29989] -> b  transition u : b[4, 4] -> a }
                configuration C { instance m : M  instance n : N  instance o : O }
                """.formatted(20_000 + variant, 20_000 + variant);
    }

    private String submit(String owner, String model, CheckOptions.Method method) {
        return submit(owner, model, new CheckOptions(true, method, 0, Long.MAX_VALUE, false, HOUR_MILLIS));
    }

    private String submit(String owner, String model, CheckOptions options) {
        Sources sources = new Sources("m.tnces", Map.of("m.tnces", model.getBytes(UTF_8)));
        return client.submit(JobSpec.of(new Submission(UUID.randomUUID().toString(), owner, "m", sources, options)))
                .join();
    }

    private Result.Complete await(String job) {
        Result result;
        do {
            result = client.result(job, Duration.ofSeconds(2));
        } while (result instanceof Result.Pending);
        assertThat(result).isInstanceOf(Result.Complete.class);
        return (Result.Complete) result;
    }

    private ProcessHandle process(String node) throws IOException {
        return ProcessHandle.of(Long.parseLong(Files.readString(folder.resolve("cluster/pids/" + node))))
                .orElseThrow();
    }
}
