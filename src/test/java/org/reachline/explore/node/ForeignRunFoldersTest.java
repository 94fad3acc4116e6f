package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignRunFoldersTest {
    @TempDir
    Path root;

    @Test
    void aFolderOfTheUserIsNoRun() throws IOException {
        RunFolders folders = new RunFolders(root);
        folders.write("run", "states-1", new byte[10]);
        Files.createFile(Files.createDirectory(root.resolve("killed")).resolve("states-1"));
        Files.writeString(Files.createDirectory(root.resolve("monday")).resolve("notes"), "of the user");
        Files.createDirectories(root.resolve("2027/january"));

        assertThat(folders.runs()).containsExactlyInAnyOrder("run", "killed");
    }
}
