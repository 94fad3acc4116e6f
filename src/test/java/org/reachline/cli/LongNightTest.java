package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Status;
import org.reachline.platform.store.Folders;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.ReservedPorts;

/** Nights whose models or results do not fit into the command's heap together, on a machine that seems to have many cores. */
@Timeout(600)
class LongNightTest {
    private static final int MODELS = 60;

    /** Long names make each result 3 MB at little cost. */
    private static final String PACKER = """
            module Packer { place idle = 1, busy, left = 8000
              transition take_%1$s : idle + left -> busy
              transition close_%1$s : busy -> idle }
            configuration Line { instance packer_%1$s : Packer }
            """.formatted("x".repeat(80));

    @TempDir
    Path folder;

    @Test
    void aLocalCheckKeepsNoResult() throws Exception {
        writeNight("tnces", PACKER, MODELS);

        CommandRun run = run(
                128,
                "check night --against=night/0.tnces --data=data --memory=32m --json --junit=junit.xml --traces=traces");

        assertAllTold(run);
    }

    @Test
    void theCommandsOfAClusterKeepNoResult() throws Exception {
        writeNight("tnces", PACKER, MODELS);
        String outputs = " --cluster=cluster/cluster.json --json --junit=junit.xml --traces=traces";
        try {
            CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);
            for (String command : List.of("check night", "result --since=1h", "result --since=1h --wait")) {
                assertAllTold(run(96, command + outputs));
            }
        } finally {
            CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
        }
    }

    @Test
    void largeNetsAreNotReadOneACore() throws Exception {
        String layout = "<!--%s-->".formatted("x".repeat(1 << 16)).repeat(250);
        writeNight("pnml", "<pnml><net id='n'><place id='p'/>" + layout + "</net></pnml>", 40);

        assertThat(run(128, "check night --data=data --memory=32m --json")
                        .expect(1)
                        .results())
                .hasSize(40)
                .allMatch(result -> result.status() == Status.COMPLETE);
    }

    @Test
    void modelsWithManyArcsAreNotAllHeldAtOnce() throws Exception {
        String arcs = ExtremeModels.repeat(200, "q# +");
        Path night = Files.createDirectory(folder.resolve("night"));
        for (int delay = 1; delay <= 8; delay++) {
            Files.writeString(
                    night.resolve(delay + ".tnces"),
                    "module A { place %s never, p = 1  transition go : p[%d, inf] -> p %s } configuration C { %s }"
                            .formatted(
                                    ExtremeModels.repeat(200, "q#,"),
                                    delay,
                                    ExtremeModels.repeat(
                                            200, "transition t# : %1$s 1# * never -> %1$s never".formatted(arcs)),
                                    ExtremeModels.repeat(10, "instance a# : A")));
        }

        assertThat(run(352, "check night --data=data --memory=128m --threads=4 --json")
                        .expect(0)
                        .results())
                .hasSize(8)
                .allMatch(result -> result.status() == Status.COMPLETE);
    }

    private void assertAllTold(CommandRun run) throws IOException {
        assertThat(run.exitCode()).as(run.err()).isEqualTo(1);
        assertThat(run.out()
                        .lines()
                        .filter(line -> line.contains("\"status\":\"complete\"") && line.length() > 2_000_000)
                        .count())
                .isEqualTo(MODELS);
        assertThat(Folders.list(folder.resolve("traces"))).hasSize(MODELS);
        assertThat(Files.readAllLines(folder.resolve("junit.xml")))
                .filteredOn(line -> line.startsWith("<testsuite "))
                .hasSize(MODELS)
                .allMatch(suite -> suite.contains("errors=\"0\""));
    }

    private void writeNight(String suffix, String model, int count) throws IOException {
        Path night = Files.createDirectory(folder.resolve("night"));
        Path first = Files.writeString(night.resolve("0." + suffix), model);
        for (int copy = 1; copy < count; copy++) {
            Files.createLink(night.resolve(copy + "." + suffix), first);
        }
    }

    private CommandRun run(int heapMegabytes, String arguments) throws Exception {
        String options =
                "REACHLINE_JAVA_OPTIONS=-Xmx%dm -Xmn16m -XX:ActiveProcessorCount=32 -XX:ParallelGCThreads=2 -XX:+ExitOnOutOfMemoryError"
                        .formatted(heapMegabytes);
        return CommandRun.launch(
                folder,
                Stream.concat(
                                Stream.of("env", options, Main.launcher()),
                                Splitter.on(' ').splitToStream(arguments))
                        .toArray());
    }
}
