package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
                awaitLeadAmong(group, group.except(leader));
            } finally {
                disks.mend();
            }
        }
    }

    @Test
    void theMembersElectALeaderWithSlowSyncsAfterElectionsHaveFailed(@TempDir Path root) throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            String leader = group.leader();
            slowDown(disks);
            try {
                group.names.forEach(group.network::isolate);
                Uninterruptibles.sleepUninterruptibly(SYNC.multipliedBy(8));
                group.network.heal();
                group.network.isolate(leader);

                awaitLeadAmong(group, group.except(leader));
            } finally {
                disks.mend();
            }
        }
    }

    /** A vote may be split any number of times, so no count of syncs bounds an election. */
    private static void awaitLeadAmong(TestGroup group, List<String> members) {
        TestGroup.awaitTrue(() ->
                members.stream().anyMatch(name -> group.member(name).lead().isPresent()));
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
