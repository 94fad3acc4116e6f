package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Folders;

class CatalogFolderTest {
    @TempDir
    Path root;

    @Test
    void aGenerationThatFailsHalfWayLeavesNothingBehind() throws IOException {
        CatalogFolder folder = new CatalogFolder(root.resolve("catalog"));
        folder.seed(roster(1), folder.emptyTable());
        Path values = root.resolve("values");
        Table contents = new Snapshots(values).newTable();
        contents.put("first", new byte[ValueFiles.FILE_BYTES]);
        contents.spill();
        List<Path> sound = Folders.list(values);
        contents.put("second", new byte[ValueFiles.FILE_BYTES]);
        contents.spill();
        for (Path file : Folders.list(values)) {
            if (!sound.contains(file)) {
                Files.delete(file);
            }
        }

        assertThatIOException().isThrownBy(() -> folder.seed(roster(2), contents));

        assertThat(Folders.list(folder.folder()))
                .containsExactly(folder.folder().resolve("1"));
    }

    @Test
    void whatAKilledProcessLeftOfAGenerationIsNoPartOfTheNext() throws IOException {
        CatalogFolder folder = new CatalogFolder(root);
        Files.writeString(Files.createDirectory(root.resolve("draft")).resolve("left"), "over");

        folder.seed(roster(2), folder.emptyTable());

        assertThat(Folders.list(root)).containsExactly(root.resolve("2"));
        assertThat(root.resolve("2/left")).doesNotExist();
    }

    private static Roster roster(long generation) {
        Group group = new Group(generation, List.of(peer("a")));
        return Roster.first(group, new Listing("certificate", group.members()));
    }
}
