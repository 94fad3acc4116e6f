package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ExtremeModels;

/**
 * Takes models that are extreme in one way through all that a user can do with a job, here and on node processes with
 * small heaps. Nothing may give an internal error, end a node or outlive its job. The seed sets the models' sizes, and
 * at which part of its time a job is cancelled or meets its limit.
 */
@Timeout(900)
class ExtremeJobsTest {
    private static final List<String> METHODS = List.of("auto", "explore", "compose");
    private static final int MOST_REPLAYS = 3;

    @TempDir
    static Path home;

    private static Path cluster;
    private static List<ProcessHandle> nodes;

    @TempDir
    Path folder;

    private Path model;

    @BeforeAll
    static void startNodes() throws Exception {
        CommandRun.launch(
                        home,
                        Main.launcher(),
                        "cluster",
                        "up",
                        "--nodes",
                        2,
                        "--threads",
                        1,
                        "--memory",
                        "200m",
                        "--data",
                        ".")
                .expect(0);
        cluster = home.resolve("cluster.json");
        nodes = List.of(process("node-1"), process("node-2"));
    }

    @AfterAll
    static void stopNodes() throws Exception {
        CommandRun.launch(home, Main.launcher(), "cluster", "down", "--data", ".")
                .expect(0);
    }

    static Stream<Arguments> models() {
        long first = Long.getLong("reachline.seed", 0);
        return LongStream.range(first, first + Long.getLong("reachline.seeds", 1))
                .boxed()
                .flatMap(seed -> {
                    SplittableRandom random = new SplittableRandom(seed);
                    return Stream.of(
                            model(
                                    "a long window",
                                    seed,
                                    ExtremeModels.oven(random.nextInt(1 << 20, 1 << 30), random.nextInt(300))
                                            + "property p : oven.working leads to oven.done within 1000"),
                            model(
                                    "many steps from one state",
                                    seed,
                                    ExtremeModels.sensors(random.nextInt(26, 60)) + "property p : AG not gate.stuck"),
                            model(
                                    "a wide step",
                                    seed,
                                    ExtremeModels.timedBroadcast(random.nextInt(500, 2_000)) + "property p : AG v7.a"),
                            model("a deep formula", seed, ExtremeModels.deepFormula(random.nextInt(90, 98))),
                            model("many properties", seed, ExtremeModels.stoppedStations(random.nextInt(100, 300))),
                            model("many invariants", seed, ExtremeModels.emergencyStop(random.nextInt(300, 600))),
                            model("empty configurations", seed, ExtremeModels.emptyConfigurations(random.nextInt(300))),
                            model(
                                    "many idle places",
                                    seed,
                                    ExtremeModels.idlePlaces(random.nextInt(200, 600), random.nextInt(1, 50))));
                });
    }

    @ParameterizedTest
    @MethodSource("models")
    void aJobOfAnExtremeModelHarmsNothing(long seed, String text) throws Exception {
        model = Files.writeString(folder.resolve("model.tnces"), text);
        Stopwatch time = Stopwatch.createStarted();
        Result.Complete result = (Result.Complete)
                onCluster("check", model, "--json").expect(1).results().getFirst();
        Duration taken = time.elapsed();

        useResult(result);
        SplittableRandom random = new SplittableRandom(seed + text.length());
        for (String method : METHODS) {
            assertAgrees(result, here("check", model, "--json", "--method", method, limit(taken, random)));
            assertAgrees(result, onCluster("check", model, "--json", afresh(method), limit(taken, random)));
            String job =
                    onCluster("submit", model, afresh(method)).expect(0).out().strip();
            Thread.sleep(partOf(taken, random));
            onCluster("cancel", job);
            assertAgrees(result, onCluster("result", "--wait", "--json", job));
        }

        assertThat(nodes).allMatch(ProcessHandle::isAlive);
        awaitIdleNodes();
        try (Stream<Path> logs = Files.list(home.resolve("logs"))) {
            assertThat(logs).allSatisfy(log -> assertThat(log).content().doesNotContainIgnoringCase("internal error"));
        }
    }

    private void useResult(Result.Complete result) throws Exception {
        Path junit = folder.resolve("junit.xml");
        Path traces = folder.resolve("traces");
        onCluster("result", result.job(), "--junit", junit, "--traces", traces).expect(1);
        assertThat(junit).content().contains("<failure");
        try (Stream<Path> files = Files.list(traces)) {
            assertThat(files.sorted().limit(MOST_REPLAYS))
                    .isNotEmpty()
                    .allSatisfy(trace -> run("replay", model, trace).expect(0));
        }
        assertThat(timelineStatus(result.job())).isEqualTo(200);
        if (result.edges().bitLength() < 20) {
            here("export", model, "-o", folder.resolve("graph.dot.gz")).expect(0);
        }
    }

    /** A job that was cut short has no count or the right ones, and no wrong verdict. It is no pass. */
    private static void assertAgrees(Result.Complete expected, CommandRun run) {
        assertThat(run.exitCode()).as(run.err()).isIn(1, 3);
        Result result = run.results().getFirst();
        if (result instanceof Result.Complete complete) {
            assertThat(complete.states()).isEqualTo(expected.states());
            assertThat(complete.edges()).isEqualTo(expected.edges());
            assertThat(complete.configurations())
                    .usingRecursiveFieldByFieldElementComparatorOnFields("name", "states", "deadlock", "violated")
                    .isEqualTo(expected.configurations());
            assertThat(verdicts(expected)).containsAll(verdicts(complete));
            assertThat(complete.properties().size() + complete.undecided().size())
                    .isGreaterThanOrEqualTo(expected.properties().size());
        } else if (result instanceof Result.Decided decided) {
            assertThat(decided.error()).isNotEmpty().doesNotContain("heap");
            assertThat(Findings.of(expected)).containsAll(Findings.of(decided));
            assertThat(verdicts(expected)).containsAll(verdicts(decided));
            assertThat(Findings.of(expected))
                    .allMatch(finding -> Findings.of(decided).contains(finding)
                            || decided.undecidedNames().contains(finding.name()));
        } else {
            assertThat(((Result.Unanswered) result).error()).doesNotContain("heap");
        }
    }

    private static List<String> verdicts(Result.Judged result) {
        return result.properties().stream()
                .map(property -> property.name() + (property.holds() ? " holds" : " fails"))
                .toList();
    }

    private static void awaitIdleNodes() throws InterruptedException {
        Duration before;
        do {
            before = processorTime();
            Thread.sleep(1_000);
        } while (processorTime().minus(before).toMillis() > 200);
    }

    private static Duration processorTime() {
        return nodes.stream()
                .map(node -> node.info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    private static int timelineStatus(String job) throws Exception {
        ClusterFile file = ClusterFile.read(cluster);
        Peer member = file.catalog().getFirst();
        URI uri = URI.create("http://%s:%d/api/v1/jobs/%s/timeline?counterexample=0"
                .formatted(member.host(), ClusterFile.apiPort(member), job));
        HttpRequest request = HttpRequest.newBuilder(uri)
                .header("Accept", "*/*")
                .header("Authorization", "Bearer " + file.credentials().secret())
                .header("Accept", "application/json")
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    /** The store has the answer by now, and only {@code auto} would take it. */
    private static String afresh(String method) {
        return method.equals("auto") ? "--no-reuse" : "--method=" + method;
    }

    private static String limit(Duration taken, SplittableRandom random) {
        return String.format(Locale.ROOT, "--time-limit=%.3f", (1 + partOf(taken, random)) / 1e3);
    }

    private static long partOf(Duration taken, SplittableRandom random) {
        return (long) (random.nextDouble() * taken.toMillis());
    }

    private CommandRun here(Object... arguments) throws IOException {
        return run(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--data", Files.createTempDirectory(folder, "data"), "--threads=2", "--memory=200m"))
                .toArray());
    }

    private static CommandRun onCluster(Object... arguments) {
        return run(Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster))
                .toArray());
    }

    private static CommandRun run(Object... arguments) {
        CommandRun run = CommandRun.of(arguments);
        assertThat(run.out() + run.err()).doesNotContainIgnoringCase("internal error");
        return run;
    }

    private static ProcessHandle process(String node) throws IOException {
        return ProcessHandle.of(
                        Long.parseLong(Files.readString(home.resolve("pids").resolve(node))))
                .orElseThrow();
    }

    private static Arguments model(String kind, long seed, String text) {
        return Arguments.argumentSet(kind + ", seed " + seed, seed, text);
    }
}
