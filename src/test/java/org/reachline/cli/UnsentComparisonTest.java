package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;

@Timeout(300)
class UnsentComparisonTest {
    @ParameterizedTest
    @ValueSource(strings = {"submit", "check"})
    void aModelThatNeverBecameAJobHasAComparison(String command, @TempDir Path folder) throws IOException {
        try (Socket refusing = new Socket()) {
            refusing.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            Path cluster = folder.resolve("cluster.json");
            ClusterFile.create(List.of(new Peer("a", "127.0.0.1", refusing.getLocalPort() - 1, "")))
                    .write(cluster);
            Path model = Files.writeString(folder.resolve("m.tnces"), Models.GROWS_BEHIND_TESTS_FOR_ZERO);

            Result result = CommandRun.of(command, model, "--against", model, "--json", "--cluster", cluster)
                    .expect(3)
                    .results()
                    .getFirst();

            assertThat(result.status()).isEqualTo(Status.FAILED);
            assertThat(result.against()).as("the comparison").isNotNull();
        }
    }
}
