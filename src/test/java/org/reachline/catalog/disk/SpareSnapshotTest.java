package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareSnapshotTest {
    @TempDir
    Path root;

    @Test
    void filesAreCheckedOnlyIfThereIsRoomForThem() throws IOException {
        SpareSnapshot spare = new SpareSnapshot(root.resolve("spare"), new Snapshots(root));
        Path damaged = Files.writeString(root.resolve("damaged"), "has no checksum");

        for (Path file : List.of(damaged, root.resolve("missing"))) {
            assertThat(spare.keep(List.of(file), List.of(), 0)).isFalse();
            assertThatThrownBy(() -> spare.keep(List.of(file), List.of(), Long.MAX_VALUE))
                    .isInstanceOf(DamageException.class);
        }
        assertThat(spare.folder()).doesNotExist();
    }

    @Test
    void theSpareIsGivenUpOnlyOnceTheOriginalHasProvedSound() throws IOException {
        Snapshots original = new Snapshots(Files.createDirectory(root.resolve("original")));
        SpareSnapshot spare = new SpareSnapshot(root.resolve("spare"), original);
        Path file = original.folder().resolve("1.values");
        ChecksummedFile.write(file, 1, body -> body.writeUTF("precious"));
        List<Path> files = List.of(file);
        assertThat(spare.keep(files, List.of(), Long.MAX_VALUE)).isTrue();
        Files.writeString(file, "has no checksum");

        assertThatThrownBy(() -> spare.keep(files, List.of(), 0)).isInstanceOf(DamageException.class);
        assertThatThrownBy(() -> spare.discard(files)).isInstanceOf(DamageException.class);

        spare.mend(spare.folder().resolveSibling("damaged"));
        TableSnapshot.verify(file);
        assertThat(spare.keep(files, List.of(), 0)).isFalse();
        assertThat(spare.folder()).doesNotExist();
    }
}
