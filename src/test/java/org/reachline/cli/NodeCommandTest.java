package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.cli.option.Identity;
import org.reachline.cli.option.LastAddress;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;
import picocli.CommandLine;

class NodeCommandTest {
    @ParameterizedTest
    @CsvSource({
        "--threads=1, 10.0.0.7, 1024, true",
        "--threads=1, 0.0.0.0, 1024, true",
        "--threads=1, 10.0.0.7, 1023, false",
        "--threads=1, 127.0.0.1, 4096, false",
        "--warm-up, 127.0.0.1, 64, true",
        "--no-warm-up, 10.0.0.7, 4096, false"
    })
    void onlyANodeWithAMachineOfItsOwnWarmsUpUnlessItIsTold(
            String option, String host, long mebibytes, boolean expected) {
        NodeCommand command = CommandLine.populateCommand(new NodeCommand(), "--data=unused", option);

        assertThat(command.warmsUp(host, mebibytes << 20)).isEqualTo(expected);
    }

    @Test
    void aMemberWhoseNameMeansLoopbackHereSaysSo() {
        Peer self = new Peer("alpha", "localhost", 7400, "a");
        ClusterFile cluster = ClusterFile.create(List.of(self, new Peer("beta", "192.0.2.1", 7400, "b")));

        assertThatThrownBy(() -> new Identity().listenHost(self, cluster))
                .hasMessageContainingAll("localhost means", "--listen");
        assertThat(new Identity().listenHost(self, cluster.withCatalog(List.of(self))))
                .isEqualTo("localhost");
    }

    @Test
    void aMemberThatWasReplacedKeepsItsAddress(@TempDir Path data) throws IOException {
        Peer former = new Peer("alpha", "192.0.2.1", 7500, "a");
        ClusterFile cluster = ClusterFile.create(List.of(new Peer("beta", "192.0.2.2", 7400, "b")));
        Identity identity = CommandLine.populateCommand(new Identity(), "--name=alpha");
        LastAddress last = new LastAddress(data);
        assertThatThrownBy(() -> identity.self(cluster, last)).hasMessageContaining("give --host");

        last.remember(former);

        assertThat(identity.self(cluster, last)).isEqualTo(former);
    }
}
