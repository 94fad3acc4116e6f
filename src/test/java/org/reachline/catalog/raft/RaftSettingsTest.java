package org.reachline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.Group;
import org.reachline.testing.MemoryNetwork;

class RaftSettingsTest {
    /** Ratis formats the log unless it finds it in this listing. */
    @Test
    void ratisFindsTheLogInAFolderThatCannotBeListed() {
        Copy copy = new Copy(Path.of("cannot-be-listed", "7"));
        Path files = RaftServers.files(copy, new Group(7, List.of(MemoryNetwork.peer("a"))));

        File folder = RaftServerConfigKeys.storageDir(RaftSettings.of(copy, MemberTuning.DEFAULT))
                .getFirst();

        assertThat(folder.listFiles()).containsExactly(files.getParent().toFile());
    }
}
