package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Roster;

/** Members that trusted their own disks, as plain Raft does, would lose an acknowledged write in each of these. */
class GuardTest {
    @TempDir
    Path root;

    /** A recovery takes the guard away: it trusts the disks that answer. */
    @Test
    void withoutTheGuardAnOlderDiskLosesAnAcknowledgedWrite() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            bringBackAnOlderDisk(group);
            group.admin().recover(List.of(), true);
            assertThat(group.get("job")).isEqualTo("old");
        }
    }

    @Test
    void withoutTheGuardAWipedDiskLosesEverything() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            bringBackAWipedDisk(group);
            group.admin().recover(List.of(), true);
            assertThat(group.get("job")).isEqualTo("absent");
        }
    }

    @Test
    void anOlderDiskWaitsForTheHolderOfTheLastWrite() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            bringBackAnOlderDisk(group);
            group.assertStalls();
            group.start("a");
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @Test
    void aWipedDiskWaitsForTheOnlyHolder() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            bringBackAWipedDisk(group);
            group.assertStalls();
            group.start("a");
            group.recoverFromTheseDisks(group.peers());
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @Test
    void aWipedMemberOfFiveCountsAgainWhileAnotherIsDown() throws IOException {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            String leader = group.leader();
            List<String> followers = group.except(leader);
            group.stop(followers.subList(0, 2));
            group.wipe(followers.getFirst());
            group.start(followers.getFirst());
            group.awaitCaughtUp(followers.getFirst());
            group.stop(leader);
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aRestartedMemberIsNotAdmittedByTheLeaderAlone() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            List<String> followers = group.except(group.leader());
            group.stop(followers);
            group.start(followers.getFirst());
            TestGroup.awaitTrue(() -> group.leads().isEmpty());
            group.assertStalls();
            assertThat(group.run(followers.getFirst())).isEmpty();
        }
    }

    @Test
    void membersThatHaveAllLostTheirCopiesFormNoEmptyCatalog() throws IOException {

        try (TestGroup group = new TestGroup(root, 2)) {
            group.stop(group.names);
            group.wipe("a");
            group.wipe("b");
            new CatalogFolder(group.folder("a"))
                    .create(new CopyLabel(new GroupId(1, 1), Roster.first(new Group(group.peers()))), _ -> {});
            group.start(group.names);
            group.assertStalls();
        }
    }

    /** Leaves the last write on a alone, which is down. */
    private static void bringBackAnOlderDisk(TestGroup group) throws IOException {
        group.put("job", "old");
        group.awaitAllCaughtUp();
        group.stop("b");
        group.backUp("b");
        group.start("b");
        group.awaitAllCaughtUp();
        group.network.isolate("c");
        TestGroup.awaitTrue(() -> !group.leads().containsKey("c"));
        group.put("job", "new");
        group.stop(List.of("a", "b"));
        group.restore("b");
        group.network.heal();
        group.start("b");
    }

    /** Leaves all history on a alone, which is down. */
    private static void bringBackAWipedDisk(TestGroup group) throws IOException {
        group.put("job", "new");
        group.awaitAllCaughtUp();
        group.stop(group.names);
        group.wipe("b");
        group.wipe("c");
        // As 'cluster form' does on an empty disk. Else the new copy may pass for an earlier release's original.
        new CatalogFolder(group.folder("c")).marks().clear();
        CatalogMember.form(group.folder("c"), TestGroup.listing(group.peers()));
        group.start(List.of("b", "c"));
    }
}
