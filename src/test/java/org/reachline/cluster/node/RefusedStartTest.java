package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;

class RefusedStartTest {
    private final ClusterFile cluster = ClusterFile.create(List.of(new Peer("n1", "127.0.0.1", 7400, "rack")));

    /** Forming takes the lock as a start does, and needs no port. */
    @Test
    void aRefusedStartDoesNotUseUpTheUpgrade(@TempDir Path data) throws IOException {
        Path lock = data.resolve("lock");

        try (FileChannel earlierRelease = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = earlierRelease.lock()) {
            assertThatThrownBy(() -> Node.formCatalog(cluster, data)).isInstanceOf(OverlappingFileLockException.class);
        }
        assertTheUpgradeIsStillToCome(data);
    }

    @Test
    void anEarlierReleasesCopyInANewDataFolderStaysABackupAfterARefusal(@TempDir Path data) throws IOException {
        Copy restored = new Copy(data.resolve("catalog/1"));
        Files.createDirectories(restored.log());

        assertThatThrownBy(() -> Node.formCatalog(cluster, data)).hasMessageContaining("already holds a catalog");

        assertThat(new CatalogFolder(data.resolve("catalog")).marks().vouchFor(restored))
                .isFalse();
    }

    @Test
    void aDeletedLockFileDisownsNoMarkedCopy(@TempDir Path data) throws IOException {
        Node.formCatalog(cluster, data);
        CatalogFolder catalog = new CatalogFolder(data.resolve("catalog"));
        Copy own = catalog.current().getFirst();
        catalog.marks().keepOnly(own);
        Files.delete(data.resolve("lock"));

        assertThatThrownBy(() -> Node.formCatalog(cluster, data)).hasMessageContaining("already holds a catalog");

        assertThat(catalog.marks().vouchFor(own)).isTrue();
    }

    private static void assertTheUpgradeIsStillToCome(Path data) throws IOException {
        Copy ofItsNextStart = new Copy(data.resolve("catalog/2"));
        Files.createDirectories(ofItsNextStart.log());

        assertThat(new CatalogFolder(data.resolve("catalog")).marks().vouchFor(ofItsNextStart))
                .as("the copy is believed")
                .isTrue();
    }

    @Test
    void aRefusedFormingDoesNotUseUpTheUpgrade(@TempDir Path data) throws IOException {
        Node.formCatalog(cluster, data);
        Files.delete(data.resolve("catalog-marks"));
        assertThatThrownBy(() -> Node.formCatalog(cluster, data)).hasMessageContaining("already holds a catalog");

        assertTheUpgradeIsStillToCome(data);
    }
}
