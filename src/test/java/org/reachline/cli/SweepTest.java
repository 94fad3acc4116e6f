package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.MoreCollectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.testing.ReservedPorts;

@Timeout(600)
class SweepTest {
    private static final String PRESS = """
            unit 10ms
            constant STROKE = 300ms
            constant REST = 20ms
            module Press {
              place up = 1, down
              transition fall : up[REST, inf] -> down
              transition rise : down[STROKE, inf] -> up
              property cycle : fall leads to rise within 320ms
              invariant never_down : up
            }
            configuration Line { instance press : Press }
            """;

    @TempDir
    Path folder;

    private Path model;

    @BeforeEach
    void writeModel() throws IOException {
        model = Files.writeString(folder.resolve("press.tnces"), PRESS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            31..34               | 31 32 33 34
            310ms..0.34s         | 31 32 33 34
            0.3s..0.4s:50ms      | 30 35 40
            40, 7,33..37:3       | 40 7 33 36
            2147483646..2147483647:9,33 | 2147483646 33
            """)
    void givesOneResultForEachValueInOrder(String values, String expected) {
        List<Result> results = check("--json", "--only", "cycle", "--set", "STROKE=" + values)
                .expect(1)
                .results();

        assertThat(results)
                .extracting(result -> result.constants().get("STROKE").toString())
                .containsExactly(expected.split(" "));
        assertThat(results)
                .allSatisfy(result -> assertThat(((Result.Judged) result)
                                .properties()
                                .getLast()
                                .value()
                                .intValueExact())
                        .isEqualTo(result.constants().get("STROKE")));
    }

    @Test
    void theTextIsOneTableOfAllCombinations() {
        assertThat(check("--only", "cycle", "--set", "STROKE=320ms..330ms", "--set", "REST=1,2")
                        .expect(1)
                        .out())
                .containsPattern(
                        "STROKE +REST +States +press.cycle in Line +Verdict\n +320ms +1 +2 +320ms +ok\n +320ms +2 +2 +320ms +ok\n +330ms +1 +2 +330ms +FAILS press.cycle\n")
                .containsOnlyOnce("Only cycle")
                .contains("4 results: 2 ok");
    }

    @Test
    void aValueAtWhichThePropertyIsNeverTriggeredIsNotPlainlyOk() throws IOException {
        Files.writeString(model, "constant PARTS = 1\n" + PRESS.replace("up = 1", "up = PARTS"));
        assertThat(check("--only", "cycle", "--set", "PARTS=0,1").expect(0).out())
                .containsPattern("ok, but warns of vacuous_property\n +1 +2 +300ms +ok\n");
    }

    @Test
    void timesAreNamedAsTheyWereWritten() throws IOException {
        Path junit = folder.resolve("report.xml");
        Path traces = folder.resolve("traces");
        check("--only", "cycle", "--set", "STROKE=320ms,330ms", "--junit", junit, "--traces", traces)
                .expect(1);

        assertThat(junit).content().contains("press.tnces (STROKE=320ms)", "With STROKE=330ms");
        assertThat(traces).isDirectoryContaining("glob:**STROKE-330ms.*");
        assertThat(check("--only", "cycle", "--set", "STROKE=0.31s", "--set", "REST=3")
                        .expect(0)
                        .out())
                .contains("With REST=3, STROKE=0.31s");
    }

    @Test
    void tracesAndSuitesAreNamedAfterTheirValues() throws IOException {
        Path junit = folder.resolve("report.xml");
        Path traces = folder.resolve("traces");
        check("--only", "cycle", "--set", "STROKE=32..33", "--junit", junit, "--traces", traces)
                .expect(1);

        assertThat(junit).content().contains("press.tnces (STROKE=32)", "press.tnces (STROKE=33)");
        try (Stream<Path> files = Files.list(traces)) {
            Path trace = files.collect(MoreCollectors.onlyElement());
            assertThat(trace.toString()).endsWith("STROKE-33.Line.property-press-cycle.json");
            CommandRun.of("replay", model, trace, "--set", "STROKE=33").expect(0);
            assertThat(CommandRun.of("replay", model, trace, "--set", "STROKE=32..33")
                            .expect(2)
                            .err())
                    .contains("one value");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            5..4          | must rise
            1..5:0        | must rise
            3,300ms       | one value with a comma in it, or several
            0,5s          | one value with a comma in it, or several
            2,3,4s        | one value with a comma in it, or several
            1,000         | one value with a comma in it, or several
            1s,050ms      | one value with a comma in it, or several
            1..2s:1s      | mixes times with bare numbers
            1s..2s:100    | mixes times with bare numbers
            1..           | --set takes
            1,,2          | --set takes
            0..2000000000 | more than 10,000
            1s..1005ms    | never rounded
            """)
    void aWrongRangeChecksNothing(String values, String cause) {
        CommandRun run = check("--set", "STROKE=" + values).expect(2);
        assertThat(run.out() + run.err()).contains(cause).doesNotContain("never_down");
    }

    @Test
    void aFaultyModelGetsItsJobAlsoIfATimeIsSet() throws Exception {
        CommandRun.clusterUp(folder, 1, ReservedPorts.take(4)).expect(0);
        try {
            Path cluster = folder.resolve("cluster/cluster.json");
            Path typo = Files.writeString(folder.resolve("typo.tnces"), "unit 10ms  constant STROKE = 1s  modul M");
            Map<String, Path> modelByValue =
                    Map.of("3s", typo, "2s..3s:1s", typo, "1005ms", model, "1s..1005ms", model);
            modelByValue.forEach((value, file) -> {
                String job = CommandRun.of("submit", file, "--json", "--cluster", cluster, "--set", "STROKE=" + value)
                        .expect(2)
                        .results()
                        .getFirst()
                        .job();
                assertThat(CommandRun.of("result", "--wait", "--json", "--cluster", cluster, job)
                                .expect(2)
                                .results())
                        .as(value)
                        .extracting(Result::status)
                        .containsExactly(Status.INVALID);
            });
        } finally {
            CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
        }
    }

    @Test
    void aClusterKeepsEachJobsValuesAndSelectionAndLinksToItAndReplaysIt() throws Exception {
        CommandRun.clusterUp(folder, 1, ReservedPorts.take(4)).expect(0);
        try {
            Path cluster = folder.resolve("cluster/cluster.json");
            List<Result> receipts = CommandRun.of(
                            "submit", model, "--json", "--cluster", cluster, "--only", "cycle", "--set", "STROKE=32,33")
                    .expect(0)
                    .results();
            assertThat(receipts)
                    .extracting(Result::constants)
                    .containsExactly(Map.of("STROKE", 32), Map.of("STROKE", 33));
            List<String> jobs = Lists.transform(receipts, Result::job);
            List<Result> results = CommandRun.of(
                            "result", "--wait", "--json", "--cluster", cluster, jobs.get(0), jobs.get(1))
                    .expect(1)
                    .results();
            assertThat(results)
                    .extracting(Result::constants)
                    .containsExactly(Map.of("STROKE", 32), Map.of("STROKE", 33));
            assertThat(((Result.Judged) results.getFirst()).leftOut().requirements())
                    .contains("press.never_down");
            assertThat(CommandRun.of("replay", "--cluster", cluster, "--job", jobs.get(1), "--finding", "press.cycle")
                            .expect(0)
                            .out())
                    .contains("time 350ms: press.rise", "The trace holds. Property press.cycle fails");
            assertThat(CommandRun.of("replay", "--cluster", cluster, "--job", jobs.get(0))
                            .expect(2)
                            .err())
                    .contains("no counterexample");

            Path junit = folder.resolve("report.xml");
            String link = "Job (\\S+): https?://[^/]+/#/jobs/\\1";
            assertThat(check("--cluster", cluster, "--junit", junit).expect(1).out())
                    .containsPattern(link);
            assertThat(junit).content().containsPattern(link);
        } finally {
            CommandRun.reachline(folder, "cluster", "down", "--data", "cluster");
        }
    }

    private CommandRun check(Object... options) {
        return CommandRun.check(model, options);
    }
}
