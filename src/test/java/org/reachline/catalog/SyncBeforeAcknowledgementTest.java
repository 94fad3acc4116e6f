package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write counts only once a majority has synced it. */
class SyncBeforeAcknowledgementTest {
    @TempDir
    Path root;

    @Test
    void noWriteCompletesWhileTheSyncsOfBothFollowersHang() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.put("first", "kept");
            group.awaitAllCaughtUp();
            awaitTrue(() ->
                    group.names.stream().allMatch(name -> group.member(name).hasSyncedLog()));
            String leader = group.leader();
            Catalog.Lead lead = await(group.member(leader)::lead);
            disks.hang((operation, file) ->
                    operation == FaultyDisks.Operation.FORCE && !file.startsWith(group.folder(leader)));
            try {
                // The write fails once the leader takes the disks to hang.
                assertThat(TestGroup.succeeds(lead.write(Map.of("second", new byte[1]), Set.of())))
                        .as("a write that only the leader has synced")
                        .isFalse();
            } finally {
                disks.mend();
            }
            assertThat(group.get("first")).isEqualTo("kept");
        }
    }
}
