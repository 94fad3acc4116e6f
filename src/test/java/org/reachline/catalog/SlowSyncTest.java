package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.testing.KnownIssue;

class SlowSyncTest {
    @Test
    @KnownIssue(
            because = "a member answers no call during a sync, and the timeouts are fixed",
            failsWith = "a slow write")
    void theCatalogServesThoughEverySyncOutlastsAnElection(@TempDir Path root) throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            Catalog.Lead lead =
                    TestGroup.await(() -> group.member(group.leader()).lead());
            disks.hang((operation, _) -> {
                if (operation == FaultyDisks.Operation.FORCE) {
                    Uninterruptibles.sleepUninterruptibly(
                            TestGroup.QUICK.electionTimeout().multipliedBy(8));
                }
                return false;
            });
            try {
                for (int write = 0; write < 3; write++) {
                    assertThat(TestGroup.succeeds(lead.confirm()))
                            .as("a slow write")
                            .isTrue();
                }
            } finally {
                disks.mend();
            }
        }
    }
}
