package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.platform.store.Folders;
import org.reachline.testing.Models;
import org.reachline.testing.ReservedPorts;

/** A kept graph on node processes, some of which are killed. */
@Timeout(900)
class ClusterExportTest {
    private static final String RACKS = """
            module Rack(n) { place free = n, used  transition put : free -> used  transition take : used[1, 2] -> free when free }
            configuration Run { instance a : Rack(24)  instance b : Rack(25)  instance c : Rack(26)  instance d : Rack(99) }
            """;

    /** SEEN decides nothing, so the model has it only if something names it. */
    private static final String LATCH = """
            <FBType Name="Latch"><InterfaceList>
              <EventInputs><Event Name="REQ"/></EventInputs><EventOutputs><Event Name="CNF"><With Var="Q"/></Event></EventOutputs>
              <OutputVars><VarDeclaration Name="Q" Type="BOOL"/></OutputVars></InterfaceList>
              <SimpleFB><InternalVars><VarDeclaration Name="SEEN" Type="BOOL"/></InternalVars>
                <Algorithm Name="REQ"><ST Text="Q := NOT Q; SEEN := TRUE;"/></Algorithm></SimpleFB>
            </FBType>
            """;

    @TempDir
    Path folder;

    @AfterEach
    void stop() throws Exception {
        CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
    }

    @Test
    void aKeptGraphOutlivesANodeAndItsExportAnother() throws Exception {
        Path model = Files.writeString(folder.resolve("racks.tnces"), RACKS);
        Path cluster = folder.resolve("cluster/cluster.json");
        CommandRun.clusterUp(folder, 5, ReservedPorts.take(10)).expect(0);
        Result.Complete checked = (Result.Complete)
                CommandRun.of("check", model, "--cluster", cluster, "--keep-graph", "--method=explore", "--json")
                        .results()
                        .getFirst();
        kill(5);

        FutureTask<CommandRun> export = new FutureTask<>(() -> CommandRun.of(
                "export",
                "--job",
                checked.job(),
                "--cluster",
                cluster,
                "--threads=1",
                "--data",
                folder.resolve("client"),
                "-o",
                folder.resolve("shared.parquet")));
        Thread.ofPlatform().start(export);
        while (!export.isDone()
                && Folders.list(folder.resolve("shared.parquet/unfinished")).size() < 8) {
            Thread.sleep(10);
        }
        kill(4);
        export.get().expect(0);

        CommandRun.of("export", model, "--data", folder.resolve("local"), "-o", folder.resolve("alone.parquet"))
                .expect(0);
        assertThat(folder.resolve("shared.parquet/manifest.json"))
                .hasSameTextualContentAs(folder.resolve("alone.parquet/manifest.json"))
                .content()
                .contains("\"states\":" + checked.states() + ",\"edges\":" + checked.edges());
        assertThat(CommandRun.of("status", "--cluster", cluster, "--json")
                        .expect(0)
                        .out())
                .as("the model was not explored again")
                .contains("\"ended_jobs\":1");
        Path small = Files.writeString(folder.resolve("pusher.tnces"), Models.PUSHER);
        assertThat(CommandRun.of(
                                "export",
                                small,
                                "--cluster",
                                cluster,
                                "--no-reuse",
                                "--data",
                                folder.resolve("client"),
                                "-o",
                                folder.resolve("pusher.aut"))
                        .expect(0)
                        .err())
                .contains("8 states, 9 edges");
    }

    @Test
    void aJobIsExportedWhateverItWasAskedAndHoweverItEnded() throws Exception {
        Path cluster = folder.resolve("cluster/cluster.json");
        CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);
        Path pusher = Files.writeString(folder.resolve("pusher.tnces"), Models.PUSHER);
        Path rings = Files.writeString(folder.resolve("rings.tnces"), """
                module Ring { place p[0] = 1, p[1..5]  transition t[k in 0..5] : p[k] -> p[(k + 1) mod 6] }
                configuration C { instance r[1..6] : Ring }
                """);
        List<List<Object>> checks = List.of(
                List.of(rings, "--verdicts-only"),
                List.of(pusher, "--fail-fast"),
                List.of(pusher, "--max-states=1"),
                List.of(pusher, "--max-states=1", "--against", pusher, "--known-by-name"));
        for (List<Object> options : checks) {
            Object[] command = {"check", "--cluster", cluster, "--json", "--no-reuse"};
            Result result = CommandRun.of(ObjectArrays.concat(command, options.toArray(), Object.class))
                    .results()
                    .getFirst();
            // The others are counted if that is quicker.
            assertThat(options.contains("--max-states=1") && result instanceof Result.Complete)
                    .isFalse();
            assertThat(export(result.job(), cluster)).contains(options.contains(rings) ? "46,656 states" : "8 states");
        }

        Path block = Files.writeString(folder.resolve("Latch.fbt"), LATCH);
        for (String query : List.of("plc.SEEN", "plc.Q leads to not plc.SEEN")) {
            Path model = Files.writeString(folder.resolve("line.tnces"), """
                    import "%s"
                    module Clock { output event tick = go  place p = 1  transition go : p[1, 2] -> p }
                    configuration C { instance plc : Latch  instance c : Clock  connect c.tick -> plc.REQ }
                    """.formatted(block.getFileName()));
            String answer = CommandRun.of("query", model, query, "--cluster", cluster, "--json")
                    .expect(0)
                    .out();
            JsonNode report = new ObjectMapper().readTree(answer);
            assertThat(export(report.get("job").asText(), cluster))
                    .contains(report.get("reachable_states") + " states");
        }
    }

    private String export(String job, Path cluster) {
        return CommandRun.of(
                        "export",
                        "--job",
                        job,
                        "--cluster",
                        cluster,
                        "--data",
                        folder.resolve("client"),
                        "-o",
                        folder.resolve(job + ".aut"))
                .expect(0)
                .err();
    }

    private void kill(int node) throws IOException {
        long pid = Long.parseLong(Files.readString(folder.resolve("cluster/pids/node-" + node)));
        assertThat(ProcessHandle.of(pid).orElseThrow().destroyForcibly()).isTrue();
    }
}
