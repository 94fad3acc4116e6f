package org.reachline.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.ReservedPorts;

@Timeout(300)
class LargeSubmissionTest {
    private static final int MODELS = 64;

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"submit, 0", "check, 1"})
    void theSubmittedModelsNeedNotFitIntoTheHeapAtOnce(String command, int exitCode) throws Exception {
        try {
            CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);

            assertThat(sendANight(command, "cluster/cluster.json")
                            .expect(exitCode)
                            .out()
                            .lines())
                    .hasSize(MODELS);
        } finally {
            CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
        }
    }

    @Test
    void aJobHasItsIdThoughTheCommandHasNoRoomToReadItsModel() throws Exception {
        writeWideModel();
        try {
            CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);
            CommandRun run = CommandRun.launch(
                    folder,
                    "env",
                    "REACHLINE_JAVA_OPTIONS=-Xmx128m -Xmn16m",
                    Main.launcher(),
                    "submit",
                    "wide.tnces",
                    "--cluster=cluster/cluster.json");
            assertThat(run.expect(0).out()).isNotBlank();
        } finally {
            CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
        }
    }

    @Test
    void aRevisionKeepsItsVerdictThoughNoNodeHasRoomForTheOldModel() throws Exception {
        writeWideModel();
        Files.writeString(folder.resolve("small.tnces"), Models.PUSHER);
        try {
            CommandRun.launch(
                            folder,
                            "env",
                            "REACHLINE_JAVA_OPTIONS=-Xmx400m",
                            Main.launcher(),
                            "cluster",
                            "up",
                            "--nodes=1",
                            "--port=" + ReservedPorts.take(2),
                            "--threads=1",
                            "--memory=100m",
                            "--data=cluster")
                    .expect(0);
            CommandRun run = CommandRun.reachline(
                    folder,
                    "check",
                    "small.tnces",
                    "--against=wide.tnces",
                    "--new-only",
                    "--json",
                    "--cluster=cluster/cluster.json");

            assertThat(run.expect(3).out()).contains("\"status\":\"complete\"", "\"deadlock\":true", "out of memory");
        } finally {
            CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
        }
    }

    /** A cluster that does not answer stands for one that is slower than the command. */
    @Test
    void aCheckThatWaitsForItsClusterDoesNotFillTheHeapWithModels() throws Exception {
        ClusterFile.create(List.of(new Peer("a", "127.0.0.1", ReservedPorts.take(2), "here")))
                .write(folder.resolve("silent.json"));

        CommandRun run = sendANight("check", "silent.json");

        assertThat(run.out() + run.err()).doesNotContain("OutOfMemoryError").contains("this model was not sent");
        assertThat(run.results()).hasSize(MODELS);
    }

    private void writeWideModel() throws IOException {
        Files.writeString(
                folder.resolve("wide.tnces"),
                "module M { place a = 1, b  transition t : a -> b }\nconfiguration Line {\n%s}"
                        .formatted(IntStream.range(0, 90_000)
                                .mapToObj("instance i%d : M\n"::formatted)
                                .collect(Collectors.joining())));
    }

    /** Its models have nothing in common, and take the whole heap when compressed. */
    private CommandRun sendANight(String command, String connection) throws Exception {
        Path night = Files.createDirectory(folder.resolve("night"));
        Random random = new Random(1);
        Base64.Encoder comments = Base64.getMimeEncoder(1 << 16, "--><!--".getBytes(US_ASCII));
        byte[] layout = new byte[2 << 20];
        for (int model = 0; model < MODELS; model++) {
            random.nextBytes(layout);
            Files.writeString(
                    night.resolve(model + ".pnml"),
                    "<pnml><net id='n'><place id='p'/><!--%s--></net></pnml>"
                            .formatted(comments.encodeToString(layout)));
        }
        return CommandRun.launch(
                folder,
                "env",
                "REACHLINE_JAVA_OPTIONS=-Xmx128m -Xmn16m -XX:ActiveProcessorCount=2 -XX:+ExitOnOutOfMemoryError",
                Main.launcher(),
                command,
                night,
                "--json",
                "--cluster=" + connection);
    }
}
