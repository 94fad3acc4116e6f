package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.cli.Main;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;

class ClosedConnectionFileTest {
    @Test
    void aChangeOfMembersIsRefusedBeforeItBeginsIfItsOutcomeCannotBeWritten(@TempDir Path root) throws IOException {
        Path file = Files.createDirectory(root.resolve("etc")).resolve("cluster.json");
        ClusterFile.create(List.of(new Peer("a", "127.0.0.1", ReservedPorts.take(2), "machine")))
                .write(file);
        StringWriter said = new StringWriter();
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1))) {
            disks.fail(List.of("etc"), Set.of(FaultyDisks.Operation.WRITE), 1);

            assertThat(Main.run(
                            new PrintWriter(said, true),
                            new PrintWriter(said, true),
                            "catalog",
                            "recover",
                            "--cluster",
                            file.toString()))
                    .isEqualTo(2);
        }
        assertThat(said.toString()).contains("nothing was changed", "cannot be rewritten");
    }

    /** A name that leaves no room for the suffix stands in for a closed folder, which root could write. */
    @Test
    void aReplacementIsRefusedBeforeItBeginsIfItsNoteCannotBeWrittenBesideTheFile(@TempDir Path root)
            throws IOException {
        Path file = root.resolve("c".repeat(250));
        ClusterFile.create(List.of(new Peer("a", "127.0.0.1", ReservedPorts.take(2), "machine")))
                .write(file);
        StringWriter said = new StringWriter();
        PrintWriter output = new PrintWriter(said, true);

        assertThat(Main.run(output, output, "catalog", "replace", "a", "b", "--cluster", file.toString()))
                .isEqualTo(2);

        assertThat(said.toString()).contains("nothing was changed", "cannot be written");
    }
}
