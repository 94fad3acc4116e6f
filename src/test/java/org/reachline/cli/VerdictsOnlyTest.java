package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.testing.ReservedPorts;

/** Verdicts without counts, through the launcher and on node processes. */
@Timeout(600)
class VerdictsOnlyTest {
    /** No search can count these machines, which drift apart in milliseconds. Any walk soon sees two of them busy at once. */
    private static final String LINE = """
            module Machine(pause) {
              place idle = 1, busy
              transition start : idle[pause, pause + 700] -> busy
              transition end : busy[900, 1300] -> idle
            }
            configuration Line {
              %s
              invariant apart : m0.busy + m1.busy <= 1
            }
            """.formatted(IntStream.range(0, 60)
            .mapToObj(index -> "instance m%d : Machine(%d)".formatted(index, 1_000 + 37 * index))
            .collect(Collectors.joining("\n")));

    private static final String FINDING = "Line.apart";

    @TempDir
    Path folder;

    @BeforeEach
    void writeModel() throws IOException {
        Files.writeString(folder.resolve("line.tnces"), LINE);
    }

    @Test
    void aLocalCheckPrintsAFindingWhileItGoesOnAndKeepsItAtItsTimeLimit() throws Exception {
        CommandRun check = reachline(
                        "check",
                        "line.tnces",
                        "--no-reuse",
                        "--time-limit",
                        "20",
                        "--threads",
                        2,
                        "--memory",
                        "1g",
                        "--data",
                        "data",
                        "--json")
                .expect(1);

        assertThat(check.err()).contains("line.tnces: so far, FAILS: " + FINDING);
        assertThat(((Result.Decided) check.results().getFirst()).error()).isNotEmpty();
    }

    @Test
    void aClusterShowsAFindingAtOnceAndKeepsADecidedResultOverARestart() throws Exception {
        int port = ReservedPorts.take(8);
        CommandRun.clusterUp(folder, 3, port).expect(0);
        try {
            Result first = onCluster("check", "line.tnces", "--verdicts-only", "--fail-fast", "--json")
                    .expect(1)
                    .results()
                    .getFirst();
            assertThat(Findings.of(first)).extracting(Finding::name).containsExactly(FINDING);

            String endless = onCluster("submit", "line.tnces", "--no-reuse", "--spread", 1)
                    .expect(0)
                    .out()
                    .strip()
                    .split("\\s", -1)[0];
            while (!findingsSoFar(endless).contains(FINDING)) {
                Thread.sleep(200);
            }
            onCluster("cancel", endless);

            Result.Decided decided = (Result.Decided) onCluster(
                            "check",
                            "line.tnces",
                            "--no-reuse",
                            "--max-states",
                            1_000,
                            "--json",
                            "--traces",
                            "traces",
                            "--junit",
                            "report.xml")
                    .expect(1)
                    .results()
                    .getFirst();
            assertThat(decided.error()).contains("states");
            assertThat(decided.configurations().getFirst().violated()).containsExactly("apart");
            assertThat(folder.resolve("report.xml")).content().contains("VIOLATES apart", "not counted");
            try (Stream<Path> traces = Files.list(folder.resolve("traces"))) {
                reachline("replay", "line.tnces", traces.findAny().orElseThrow())
                        .expect(0);
            }

            reachline("cluster", "down", "--data", "cluster").expect(0);
            CommandRun.clusterUp(folder, 3, port).expect(0);
            assertThat(onCluster("result", decided.job(), "--json").expect(1).results())
                    .containsExactly(decided);
            assertThat(onCluster("status").out()).contains("decided, FINDINGS in 1 configuration");
        } finally {
            reachline("cluster", "down", "--data", "cluster").expect(0);
        }
    }

    private List<String> findingsSoFar(String job) throws Exception {
        VerdictsSoFar known = ((Result.Pending)
                        onCluster("result", job, "--json").results().getFirst())
                .progress()
                .verdicts();
        return known == null ? List.of() : known.findings();
    }

    private CommandRun onCluster(Object... arguments) throws Exception {
        return reachline(Stream.concat(Stream.of(arguments), Stream.of("--cluster", "cluster/cluster.json"))
                .toArray());
    }

    private CommandRun reachline(Object... arguments) throws Exception {
        return CommandRun.reachline(folder, arguments);
    }
}
