package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.testing.OpenPaths;

class PrivateFilesTest {
    @TempDir
    Path root;

    @Test
    void onlyItsOwnerCanReadACopyThatWasFormedReceivedOrLeftOpen() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "secret");
            group.stop(group.except("a"));
            group.wipe("b");
            Files.setPosixFilePermissions(group.folder("c"), PosixFilePermissions.fromString("rwxr-xr-x"));
            group.start(group.except("a"));
            group.put("later", "secret");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : group.names) {
                assertThat(OpenPaths.below(group.folder(name)))
                        .doesNotContain(
                                group.folder(name),
                                CopyFiles.holding(group, name, "later"),
                                CopyFiles.named(group, name, "/snapshots/"));
            }
        }
    }
}
