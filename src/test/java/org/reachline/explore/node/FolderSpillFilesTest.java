package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.explore.InterruptedAttemptException;

class FolderSpillFilesTest {
    @TempDir
    Path folder;

    private FolderSpillFiles files() {
        return new FolderSpillFiles(new RunFolders(folder), "run", "spill-", CompletableFuture.completedFuture(null));
    }

    @Test
    void aFileThatWasCutShortInterruptsTheAttempt() throws IOException {
        files().write(1, new byte[100]);
        Path file = folder.resolve("run/spill-1");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
        assertThatThrownBy(() -> files().read(1))
                .isInstanceOf(InterruptedAttemptException.class)
                .hasMessage("a file of states in %s is damaged or lost", file.getParent());
    }

    @Test
    void soDoesOneThatCannotBeWrittenOrRead() throws IOException {
        Files.createDirectories(folder.resolve("run/spill-1"));
        assertThatThrownBy(() -> files().write(1, new byte[100]))
                .isInstanceOf(InterruptedAttemptException.class)
                .hasMessageContainingAll("cannot be written", "spill-1");
        assertThatThrownBy(() -> files().read(1))
                .isInstanceOf(InterruptedAttemptException.class)
                .hasMessageContaining("cannot be read");
    }
}
