package org.reachline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.GroupId;

class RaftSettingsTest {
    /** Ratis formats the log unless it finds it in this listing. */
    @Test
    void ratisFindsTheLogInAFolderThatCannotBeListed() {
        Copy copy = new Copy(Path.of("cannot-be-listed", "7"));
        Path files = RaftServers.files(copy, new GroupId(7, 8));

        File folder = RaftServerConfigKeys.storageDir(RaftSettings.of(copy, new GroupId(7, 8), MemberTuning.DEFAULT))
                .getFirst();

        assertThat(folder.listFiles()).containsExactly(files.getParent().toFile());
    }
}
