package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;
import picocli.CommandLine;

/** A connection file may come through a pipe, which can be read only once. None is written to one. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionPipesTest {
    private Path file;
    private Path pipe;

    @BeforeEach
    void makeFiles(@TempDir Path folder) throws Exception {
        file = folder.resolve("cluster.json");
        pipe = folder.resolve("pipe");
        ClusterFile.create(List.of(new Peer("a", "127.0.0.1", ReservedPorts.take(2), "here")))
                .write(file);
        CommandRun.launch(folder, "mkfifo", "pipe").expect(0);
    }

    @Test
    void aCommandReadsItOnce() throws Exception {
        Process writer = new ProcessBuilder("cp", file.toString(), pipe.toString()).start();
        ConnectionOption connection = CommandLine.populateCommand(new ConnectionOption(), "--cluster=" + pipe);

        assertThat(connection.read()).isEqualTo(ClusterFile.read(file)).isEqualTo(connection.read());
        assertThat(writer.waitFor()).isZero();
    }

    @Test
    void aCommandThatWouldWriteToItSaysSo() {
        assertThat(CommandRun.of("token", "create", "ada", "-o", pipe, "--cluster", file)
                        .expect(2)
                        .err())
                .contains("not a regular file");
    }
}
