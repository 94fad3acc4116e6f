package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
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

    @Test
    void theMembersChangeThoughEverySyncOutlastsACall(@TempDir Path root) throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.start("w");
            List<String> followers = group.except(group.leader());
            slowDown(disks, Census.TIMEOUT.plusMillis(200), file -> !file.startsWith(group.folder("w")));
            try {
                group.stop(followers.getFirst());

                assertThat(group.admin().replace(followers.getFirst(), peer("w")))
                        .hasSize(3)
                        .contains(peer("w"));
            } finally {
                disks.mend();
            }
        }
    }

    @Test
    void aRecoveryLeavesACatalogAloneThoughEverySyncOutlastsACall(@TempDir Path root) throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            Duration sync = Census.TIMEOUT.plusMillis(500);
            slowDown(disks, sync, _ -> true);
            try {
                group.put("job", "acknowledged");

                assertThatThrownBy(() -> group.admin().recover(List.of(), false))
                        .hasMessageContaining("needs no recovery");
                assertThat(group.names)
                        .allMatch(name -> group.member(name).slack().compareTo(sync) > 0);
            } finally {
                disks.mend();
            }
        }
    }

    @Test
    void aNewcomerTakesItsCopyThoughEachOfItsSyncsOutlastsACall(@TempDir Path root) throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "acknowledged");
            Path copy = group.folder("w").resolve("1");
            slowDown(
                    disks,
                    Duration.ofMillis(3_200),
                    file -> file.startsWith(copy.resolve("arriving"))
                            || (file.startsWith(copy)
                                    && file.getFileName().toString().startsWith("log_")));
            try {
                assertThat(group.add("w")).hasSize(4);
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
        slowDown(disks, SYNC, _ -> true);
    }

    private static void slowDown(FaultyDisks disks, Duration sync, Predicate<Path> files) {
        disks.hang((operation, file) -> {
            if (operation == FaultyDisks.Operation.FORCE && files.test(file)) {
                Uninterruptibles.sleepUninterruptibly(sync);
            }
            return false;
        });
    }
}
