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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    void onlyTheFileOfARecoveredCatalogHasAnIdAndItsTokensFilesKeepThat(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cluster.json");
        CLUSTER.write(file);
        assertThat(file).content().as("what earlier releases can read").doesNotContain("catalog_id");

        CLUSTER.withCatalogId("recovered")
                .withCatalog(CLUSTER.catalog())
                .forClient(Token.generate("ada", CLUSTER.credentials()).text())
                .write(file);

        assertThat(ClusterFile.read(file).listing().catalogId()).isEqualTo("recovered");
    }

    @Test
    void aDamagedFileIsNamedWithoutQuotingTheSecret(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cluster.json");
        CLUSTER.write(file);
        String secret = CLUSTER.credentials().secret();
        Files.writeString(file, Files.readString(file).replace('"' + secret + '"', "x" + secret));
        assertThatThrownBy(() -> ClusterFile.read(file))
                .hasMessage(file + " is not a Reachline connection file: its JSON is malformed at line 10")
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "host"            | "hots"              | catalog.0.host is missing
            7000              | "700O"              | catalog.0.port is missing or has a wrong value at line 6
            (?s)"certif.*     | "cer                | it is cut short at line 11
            "here"            | "here", "other": 1  | an unknown field
            (?s).+            | ''                  | it holds no JSON object
            "localhost",      | "localhost"         | its JSON is malformed at line 6
            """)
    void aMistakeIsNamedWithItsPlace(String sound, String mistyped, String cause, @TempDir Path folder)
            throws IOException {
        Path file = folder.resolve("cluster.json");
        CLUSTER.write(file);
        Files.writeString(file, Files.readString(file).replaceFirst(sound, mistyped));

        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining(cause);
    }
}
