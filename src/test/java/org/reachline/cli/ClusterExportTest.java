package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    private void kill(int node) throws IOException {
        long pid = Long.parseLong(Files.readString(folder.resolve("cluster/pids/node-" + node)));
        assertThat(ProcessHandle.of(pid).orElseThrow().destroyForcibly()).isTrue();
    }
}
