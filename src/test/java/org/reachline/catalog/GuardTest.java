package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Survey;
import org.reachline.catalog.protocol.Group;
import org.reachline.testing.MemoryNetwork;

/** Each loss is first shown with members that trust their own disks, as plain Raft does. */
class GuardTest {
    @TempDir
    Path root;

    @Test
    void withoutTheGuardAnOlderDiskLosesAnAcknowledgedWrite() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, TestGroup.QUICK, GuardTest::trustOwnDisk)) {
            bringBackAnOlderDisk(group);
            assertThat(group.get("job")).isEqualTo("old");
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
    void withoutTheGuardAWipedDiskLosesEverything() throws IOException {
        try (TestGroup group = new TestGroup(root, 3, TestGroup.QUICK, GuardTest::trustOwnDisk)) {
            bringBackAWipedDisk(group);
            assertThat(group.get("job")).isEqualTo("absent");
        }
    }

    @Test
    void aWipedDiskWaitsForTheOnlyHolder() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            bringBackAWipedDisk(group);
            group.assertStalls();
            group.start("a");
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
            assertThat(await(() -> group.standing(followers.getFirst())).admitted())
                    .isFalse();
        }
    }

    @Test
    void membersThatHaveAllLostTheirCopiesFormNoEmptyCatalog() throws IOException {
        Group members =
                new Group(1, Stream.of("a", "b").map(MemoryNetwork::peer).toList());
        try (TestGroup group = new TestGroup(root, 2)) {
            group.stop(group.names);
            group.wipe("a");
            group.wipe("b");
            new CatalogFolder(group.folder("a")).join(TestGroup.roster(members));
            group.start(group.names);
            group.assertStalls();
        }
    }

    private static Optional<Floor> trustOwnDisk(Survey survey) {
        return Optional.of(new Floor(survey.own().term(), survey.own().last()));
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
        CatalogMember.form(group.folder("c"), TestGroup.listing(group.peers()));
        group.start(List.of("b", "c"));
    }
}
