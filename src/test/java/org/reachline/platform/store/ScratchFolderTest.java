package org.reachline.platform.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchFolderTest {
    @TempDir
    Path folder;

    @Test
    void aNewOneDeletesWhatAKilledProcessHasLeftAndNothingElse() throws IOException {
        Path foreign = Files.createDirectories(folder.resolve("work-1/models"));
        Path abandoned = Files.createDirectory(folder.resolve("work-2"));
        Files.write(abandoned.resolve("reachline-scratch.lock"), new byte[1]);

        try (ScratchFolder first = ScratchFolder.create(folder, "work-");
                ScratchFolder _ = ScratchFolder.create(folder, "work-")) {
            assertThat(first.path()).exists();
        }

        assertThat(foreign).exists();
        assertThat(folder.toFile().list()).containsExactly("work-1");
    }
}
