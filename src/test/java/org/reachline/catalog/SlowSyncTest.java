package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowSyncTest {
    private static final Duration SYNC = TestGroup.QUICK.electionTimeout().multipliedBy(8);

    @Test
    void theCatalogServesThoughEverySyncOutlastsAnElection(@TempDir Path root) throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            Catalog.Lead lead =
                    TestGroup.await(() -> group.member(group.leader()).lead());
            slowDown(disks);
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

    @Test
    void theMembersElectALeaderThoughEverySyncOutlastsAnElection(@TempDir Path root) throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            String leader = group.leader();
            slowDown(disks);
            try {
                group.network.isolate(leader);
                Uninterruptibles.sleepUninterruptibly(SYNC.multipliedBy(10));

                assertThat(group.except(leader))
                        .as("a new leader")
                        .anyMatch(name -> group.member(name).lead().isPresent());
            } finally {
                disks.mend();
            }
        }
    }

    private static void slowDown(FaultyDisks disks) {
        disks.hang((operation, _) -> {
            if (operation == FaultyDisks.Operation.FORCE) {
                Uninterruptibles.sleepUninterruptibly(SYNC);
            }
            return false;
        });
    }
}
