package org.reachline.catalog;

import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Old disks start with a connection file in which a member that they never knew has replaced one of them. */
class ConvertedRosterTest {
    @TempDir
    Path root;

    @Test
    void disksOfThisReleaseWaitForTheSuccessor() throws IOException {
        assertTheyWait(false);
    }

    @Test
    void disksOfAnEarlierReleaseWaitForTheSuccessor() throws IOException {
        assertTheyWait(true);
    }

    private void assertTheyWait(boolean earlierRelease) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);

            for (String name : group.names) {
                if (earlierRelease) {
                    CopyFiles.keepOnlyTheMembers(group, name);
                }
                group.start(name, List.of(peer("a"), peer("b"), peer("successor")));
            }

            group.assertStalls();
        }
    }
}
