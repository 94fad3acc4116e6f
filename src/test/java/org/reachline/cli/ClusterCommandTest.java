package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.cli.option.Identity;
import org.reachline.cli.option.LastAddress;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;
import picocli.CommandLine;

class ClusterCommandTest {
    @TempDir
    Path folder;

    @Test
    void initNamesItsMembersAndNeverReplacesASecret() throws IOException {
        Path file = folder.resolve("cluster.json");

        CommandRun.of("cluster", "init", "-o", file, "alpha=127.0.0.1:7500", "127.0.0.2", "[::1]:7600")
                .expect(0);
        ClusterFile cluster = ClusterFile.read(file);
        CommandRun.of("cluster", "init", "-o", file, "127.0.0.1").expect(2);

        assertThat(cluster.catalog())
                .containsExactly(
                        new Peer("alpha", "127.0.0.1", 7500, "127.0.0.1"),
                        new Peer("127.0.0.2", "127.0.0.2", 7400, "127.0.0.2"),
                        new Peer("::1-7600", "::1", 7600, "::1"));
        assertThat(ClusterFile.read(file)).isEqualTo(cluster);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b=127.0.0.1", "b=127.0.0.1:7401", "b=127.0.0.1:7399"})
    void initRefusesMembersWhosePortsCollide(String second) {
        Path file = folder.resolve("cluster.json");
        assertThat(CommandRun.of("cluster", "init", "-o", file, "a=127.0.0.1", second)
                        .expect(2)
                        .err())
                .contains("two apart");
        assertThat(file).doesNotExist();
    }

    @Test
    void aFolderIsFormedOnlyOnce() {
        Path file = folder.resolve("cluster.json");
        CommandRun.of("cluster", "init", "-o", file, "127.0.0.1").expect(0);
        Object[] form = {"cluster", "form", "--cluster", file, "--data", folder.resolve("node")};

        CommandRun.of(form).expect(0);

        assertThat(CommandRun.of(form).expect(2).err()).contains("already holds a catalog");
    }

    @Test
    void aMemberMaySpellItsAddressInAnotherWay() throws IOException {
        Peer listed = new Peer("alpha", "::1", 7500, "machine");
        Identity identity = CommandLine.populateCommand(new Identity(), "--name", "alpha", "--host", "[::1]");
        assertThat(identity.self(ClusterFile.create(List.of(listed)), new LastAddress(folder)))
                .isEqualTo(listed);
    }

    @Test
    void aMemberCannotStartAtAnotherAddress() {
        Path file = folder.resolve("cluster.json");
        CommandRun.of("cluster", "init", "-o", file, "alpha=127.0.0.1:7500").expect(0);

        CommandRun node = CommandRun.of(
                "node", "--cluster", file, "--data", folder.resolve("node"), "--name", "alpha", "--port", 7502);

        assertThat(node.expect(2).err()).contains("has alpha at 127.0.0.1:7500");
    }
}
