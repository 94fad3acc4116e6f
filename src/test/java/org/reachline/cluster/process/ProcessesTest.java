package org.reachline.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;

class ProcessesTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "--data, %s/node-1, true",
        "--data, %s/node-10, false",
        "--data, /copy%s/node-1, false",
        "--follow, %s/node-1, false"
    })
    void onlyTheNodeOfAFolderPassesForItByItsId(String option, String folder, boolean found) throws IOException {
        assertFound("-Xmx1g", option, folder, found);
    }

    @Test
    void aNodeWithLongOptionsIsFound() throws IOException {
        assertFound("-Dnote=" + "x".repeat(100_000), "--data", "%s/node-1", true);
    }

    @Test
    void downFindsTheNodeOfARenamedFolderAndLetsItHandOver() throws Exception {
        Path before = Files.createDirectory(root.resolve("before"));
        LocalClusterLayout layout = LocalClusterLayout.create(1, ReservedPorts.take(2));
        new JsonMapper().writeValue(before.resolve("nodes.json").toFile(), layout);
        List<String> slowToStop =
                List.of("sh", "-c", "trap 'sleep 6; exit 0' TERM; touch ready; while :; do sleep 0.1; done");
        Process node = new Processes(before, slowToStop).start(layout.peers().getFirst(), layout);
        try {
            while (Files.notExists(before.resolve("ready"))) {
                Thread.sleep(10);
            }

            new LocalCluster(Files.move(before, root.resolve("after")), List.of()).down();

            assertThat(node.waitFor(Duration.ofSeconds(20))).isTrue();
            assertThat(node.exitValue()).isZero();
        } finally {
            node.destroyForcibly();
        }
    }

    private void assertFound(String javaOption, String option, String folder, boolean found) throws IOException {
        Process process = new ProcessBuilder(
                        "sh", "-c", "read line", javaOption, "node", option, folder.formatted(root), "--name")
                .start();
        try {
            Files.writeString(
                    Files.createDirectory(root.resolve("pids")).resolve("node-1"), String.valueOf(process.pid()));

            assertThat(new Processes(root, List.of())
                            .find(new Peer("node-1", "127.0.0.1", 1, "machine"))
                            .isPresent())
                    .as("the node is found")
                    .isEqualTo(found);
        } finally {
            process.destroyForcibly();
        }
    }
}
