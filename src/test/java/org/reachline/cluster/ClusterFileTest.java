package org.reachline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.platform.transport.Peer;

class ClusterFileTest {
    private static final ClusterFile CLUSTER = ClusterFile.create(List.of(new Peer("a", "localhost", 7000, "here")));

    @Test
    void aRewrittenFileKeepsItsMode(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cluster.json");
        CLUSTER.write(file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));

        CLUSTER.write(file);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
    }

    @Test
    void onlyItsOwnerCanReadItAndItReadsBack(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cluster.json");
        CLUSTER.write(file);
        assertThat(ClusterFile.read(file)).isEqualTo(CLUSTER);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
    }

    @Test
    void aDamagedFileIsNamedWithoutQuotingTheSecret(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cluster.json");
        CLUSTER.write(file);
        String secret = CLUSTER.credentials().secret();
        Files.writeString(file, Files.readString(file).replace('"' + secret + '"', "x" + secret));
        assertThatThrownBy(() -> ClusterFile.read(file))
                .hasMessage(file + " is not a Reachline connection file")
                .hasNoCause();
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void aFileThatRootRewritesThroughALinkKeepsItsPlaceAndOwner(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("of-the-node.json");
        CLUSTER.write(file);
        Files.setAttribute(file, "unix:uid", 4711);
        Files.setAttribute(file, "unix:gid", 4712);
        ClusterFile changed = CLUSTER.withCatalog(List.of(new Peer("new", "localhost", 1, "")));

        changed.write(Files.createSymbolicLink(folder.resolve("link.json"), file));

        assertThat(ClusterFile.read(file).catalog()).isEqualTo(changed.catalog());
        assertThat(Files.getAttribute(file, "unix:uid")).isEqualTo(4711);
        assertThat(Files.getAttribute(file, "unix:gid")).isEqualTo(4712);
    }
}
