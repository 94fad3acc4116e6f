package org.reachline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.catalog.protocol.Position;

class LogFilesTest {
    @TempDir
    Path folder;

    /** The leader still sends such a file to a member that lags. */
    @Test
    @ExpectedToFail(value = "a file that the snapshot covers is not read", withExceptions = AssertionError.class)
    void damageIsNoticedInAFileThatTheSnapshotWhollyCovers() throws IOException {
        Files.writeString(folder.resolve("log_1-5"), "rotten bytes");

        LogFiles log = LogFiles.read(folder, new Position(1, 10), SegmentFile::read);

        assertThat(log.skipsDamage()).as("damage in %s", log.covered()).isTrue();
    }
}
