package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Folders;
import org.reachline.testing.MemoryNetwork;

class CatalogFolderTest {
    private static final CopyLabel LABEL =
            new CopyLabel(GroupId.NONE, Roster.first(new Group(List.of(MemoryNetwork.peer("a")))));

    @TempDir
    Path root;

    @Test
    void aCopyThatFailsHalfWayLeavesNothingBehind() throws IOException {
        CatalogFolder folder = new CatalogFolder(root);
        Copy first = folder.create(LABEL, Seed::writeEmpty);
        assertThatThrownBy(() -> folder.create(LABEL, draft -> {
                    Seed.writeEmpty(draft);
                    throw new IOException("No space left on device");
                }))
                .hasMessageContaining("No space");
        assertThat(Folders.list(root)).containsExactly(first.folder());
    }

    @Test
    void aReleaseWithoutBirthmarksStopsAtTheLabel() throws IOException {
        int lastVersionWithoutMarks = 3;
        Copy copy = new CatalogFolder(root).create(LABEL, Seed::writeEmpty);

        assertThatThrownBy(
                        () -> ChecksummedFile.read(copy.labelFile(), lastVersionWithoutMarks, (version, _) -> version))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("reads only up to");
    }

    @Test
    void whatAKilledProcessLeftOfACopyIsNoPartOfTheNext() throws IOException {
        Files.writeString(Files.createDirectory(root.resolve("draft")).resolve("left"), "over");
        Copy copy = new CatalogFolder(root).create(LABEL, Seed::writeEmpty);
        assertThat(Folders.list(root)).containsExactly(copy.folder());
        assertThat(copy.folder().resolve("left")).doesNotExist();
    }

    @Test
    void aNewCopySetsTheEarlierOneAsideAndOnlyADeletionTakesThatAway() throws IOException {
        CatalogFolder folder = new CatalogFolder(root);
        for (int i = 0; i < 30; i++) {
            folder.create(LABEL, _ -> {});
        }
        assertThat(folder.shelved()).hasSize(29);
        for (Copy copy : folder.shelved()) {
            folder.delete(copy);
        }
        assertThat(folder.asideFolder()).isEmptyDirectory();
        assertThat(folder.current()).hasSize(1);
    }
}
