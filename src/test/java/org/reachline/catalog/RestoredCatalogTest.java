package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.Seed;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;

/** A restore cuts a history off. A disk of that history gives its contents to the one that follows, and never its log. */
class RestoredCatalogTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"in its log", "in its snapshot", "with other members"})
    void aDiskOfTheLostHistoryIsMergedWithThePresentOne(String lostWrites) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            backUp(group);
            if (lostWrites.equals("with other members")) {
                group.replace("c", "d");
            }
            for (int i = 0; i < 20; i++) {
                group.put("lost", lostWrites.equals("in its snapshot") ? "x".repeat(20_000) : "x");
            }
            group.awaitCaughtUp("b");
            long lostTerm = group.awaitRun("b").last().term();
            group.stop(group.runningNames());
            group.backUp("b");
            for (String name : List.of("b", "c", "d")) {
                group.wipe(name);
            }
            group.restore("a");
            TestGroup.awaitClock(lostTerm);
            group.start(group.names);
            group.recoverFromTheseDisks(group.peers());
            for (int i = 0; i < 30; i++) {
                group.put("job-" + i, "new");
            }
            assertThat(group.awaitRun(group.leader()).term()).isGreaterThan(lostTerm);
            group.awaitAllCaughtUp();

            group.stop("b");
            group.restore("b");
            group.start(List.of("b", "d"));
            awaitTrue(() -> {
                assertThat(group.get("job-29")).isEqualTo("new");
                return !group.get("lost").equals("absent");
            });
            group.put("last", "new");
            group.awaitCaughtUp("b");
            goOnFromTheCopyOf(group, "b");
            assertThat(group.get("lost")).startsWith("x");
            assertThat(group.get("job-0")).isEqualTo("new");
        }
    }

    @Test
    void noMemberStartsOnABackupThatWasCopiedOverALaterCopy() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "backed up");
            group.stop("a");
            Path backup = root.resolve("earlier");
            TestGroup.copy(group.folder("a"), backup);
            group.start("a");
            group.put("job", "later");
            group.stop("a");
            copyOver(backup, group.folder("a"));
            List<Path> files = group.files("a");

            assertThatThrownBy(() -> group.start("a")).hasMessageContaining("files of two copies");
            assertThat(group.files("a")).containsExactlyInAnyOrderElementsOf(files);
        }
    }

    @Test
    void aBackupFromBeforeOthersJoinedServesOnceTheyHaveAnswered() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            backUp(group);
            List<Peer> members = group.add("b", "c");
            group.stop(group.runningNames());
            group.restore("a");
            group.wipe("b");
            group.wipe("c");

            for (Peer member : members) {
                group.start(member.name(), members);
            }
            group.recoverFromTheseDisks(members);

            assertThat(group.get("job")).isEqualTo("backed up");
        }
    }

    @Test
    void aBackupOnANodeThatJoinedAfterItWasTakenIsLentToItsMembers() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            backUp(group);
            List<Peer> members = group.replace("c", "d");
            group.stop(group.runningNames());
            List<String> nodes = List.of("a", "b", "c", "d");
            for (String name : nodes) {
                group.wipe(name);
            }
            Files.move(group.folder("a-backup"), group.folder("d"));
            for (String name : nodes) {
                group.start(name, members);
            }
            group.recoverFromTheseDisks(members);

            assertThat(group.get("job")).isEqualTo("backed up");
        }
    }

    @Test
    void aBackupThatTheConnectionFileDoesNotNameIsNotTakenForLost() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            backUp(group);
            List<Peer> members = group.replace("a", "b");
            group.stop(group.runningNames());
            group.restore("a");
            group.wipe("b");
            group.start("b", members);
            group.start("a", members);
            group.admin(members).recover(List.of(), true);
            assertThat(group.get("job")).isEqualTo("backed up");
            for (boolean startEmpty : List.of(false, true)) {
                assertThat(group.admin(members).recover(List.of(), startEmpty).earlier())
                        .isTrue();
            }
            assertThat(group.get("job")).isEqualTo("backed up");
        }
    }

    @Test
    void noMemberStartsOnANewCatalogThatWasCopiedOverAUsedOne() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            Path formed = root.resolve("formed");
            CatalogMember.form(formed, TestGroup.listing(group.peers()));
            copyOver(formed, group.folder("a"));

            group.start("a");

            assertThatThrownBy(() -> group.admin().recover(List.of(), true))
                    .hasMessageContaining("files of two copies");
            assertThat(group.leads()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, a, true", "2, a b, true", "3, a b, true", "3, a b, false", "3, a b c, true"})
    void membersOfWhichMostAreCopiedOrEmptyDenyNothingAndGoOnOnceTheirOwnDisksAreBack(
            int size, String bad, boolean copied) throws Exception {
        List<String> names = List.of(bad.split(" "));
        try (TestGroup group = new TestGroup(root, size)) {
            group.put("job", "backed up");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : names) {
                group.backUp(name);
            }
            group.start(group.names);
            group.awaitAllCaughtUp();
            group.stop(group.except(bad.split(" ")));
            group.put("job", "later");
            group.stop(names);
            for (String name : names) {
                Files.move(group.folder(name), group.folder(name + "-own"));
                Files.move(new CatalogFolder(group.folder(name)).marks().register(), root.resolve(name + "-own-marks"));
                new CatalogFolder(group.folder(name)).marks().ruleOutUpgrade();
                if (copied) {
                    group.restore(name);
                }
            }

            group.start(group.names);
            group.awaitRefusal(group.peers());

            group.stop(names);
            for (String name : names) {
                group.wipe(name);
                Files.move(group.folder(name + "-own"), group.folder(name));
                Files.move(
                        root.resolve(name + "-own-marks"),
                        new CatalogFolder(group.folder(name)).marks().register(),
                        StandardCopyOption.REPLACE_EXISTING);
            }
            group.start(names);
            assertThat(group.get("job")).isEqualTo("later");
            assertThat(HistoryGaps.of(TestGroup.await(group.member(group.leader())::lead)))
                    .as("the gaps that end all tokens")
                    .isEmpty();
        }
    }

    @Test
    void theDiskOfALaterMemberIsMergedAndLeavesTheRestoredMemberInPlace() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            backUp(group);
            group.replace("a", "b");
            group.put("later", "kept");
            group.stop(group.runningNames());
            group.restore("a");
            group.start("a");
            group.recoverFromTheseDisks(group.peers());
            group.put("since", "kept");

            group.start("b");

            awaitTrue(() -> group.get("later").equals("kept"));
            assertThat(group.get("since")).isEqualTo("kept");
            assertThat(group.member(group.leader()).members()).isEqualTo(group.peers());
        }
    }

    /** The third member has heard that the catalog serves, but none of its writes. */
    @Test
    void twoEmptyDisksBesideAnUnusedFirstSeedDenyNothing() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            Roster served = TestGroup.await(() -> group.standing("c")
                    .map(MemberStanding::roster)
                    .filter(list -> list.lineage().hasServed()));
            GroupId first = group.awaitRun("c").group();
            group.stop(group.names);
            for (String name : group.names) {
                group.wipe(name);
            }
            CatalogFolder folder = new CatalogFolder(group.folder("c"));
            folder.marks().keepOnly(folder.create(new CopyLabel(first, served), Seed::writeEmpty));

            group.start(group.names);

            awaitTrue(() -> group.admin().awaitsRecovery() || !group.leads().isEmpty());
            assertThat(group.leads()).isEmpty();
        }
    }

    /** The first founding has reached only the third member, whose label already says that the catalog has served. Disks that were formed again since may have held jobs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirstFoundingThatBrokeAfterOneSeedIsRepeatedWithoutTheOperatorUnlessTheOthersWereFormedAgain(
            boolean formedAgain) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            GroupId first = group.awaitRun("c").group();
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : group.names) {
                long reserved = new CatalogFolder(group.folder(name)).readReserved();
                group.wipe(name);
                new CatalogFolder(group.folder(name)).marks().clear();
                CatalogMember.form(group.folder(name), TestGroup.listing(group.peers()));
                if (!formedAgain) {
                    new CatalogFolder(group.folder(name)).writeReserved(reserved);
                }
            }
            CatalogFolder folder = new CatalogFolder(group.folder("c"));
            Roster formed = Roster.first(new Group(group.peers()));
            group.wipe("c");
            folder.marks().add(folder.create(CopyLabel.ofRun(first, formed), Seed::writeEmpty));

            group.start(group.names);

            awaitTrue(() -> group.admin().awaitsRecovery() || !group.leads().isEmpty());
            assertThat(group.admin().awaitsRecovery()).as("a stall").isEqualTo(formedAgain);
            if (!formedAgain) {
                group.put("job", "kept");
            }
        }
    }

    @Test
    void aSecondRestoreOfTheSameBackupNeedsARecoveryOfItsOwn() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            backUp(group);
            Set<String> ids = new HashSet<>();
            for (int restore = 0; restore < 2; restore++) {
                group.stop(group.runningNames());
                group.restore("a");
                group.start(List.of("worker", "a"));
                ids.add(group.recoverFromTheseDisks(group.peers()).catalogId());
                group.put("job", "later");
                awaitTrue(() -> group.standing("worker")
                        .filter(node -> node.stored()
                                && node.roster() != null
                                && node.roster().lineage().hasServed()
                                && ids.contains(node.roster().lineage().id()))
                        .isPresent());
            }
            assertThat(ids).hasSize(2);
        }
    }

    @Test
    void aBackupFromBeforeARecoveryIsRecoveredUnderThePresentConnectionFile() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            backUp(group);
            Listing file = TestGroup.listing(group.peers());
            for (int restore = 0; restore < 2; restore++) {
                group.stop("a");
                group.restore("a");
                group.start("a", file);
                CatalogAdmin admin = TestGroup.promptAdmin(group.network.join("operator"), file);
                awaitTrue(admin::awaitsRecovery);

                file = new Listing(
                        file.certificate(),
                        file.members(),
                        admin.recover(List.of(), false).catalogId());

                assertThat(group.get("job")).isEqualTo("backed up");
            }
        }
    }

    private static void copyOver(Path source, Path target) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", source + "/.", target.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    private static void backUp(TestGroup group) throws IOException {
        group.put("job", "backed up");
        group.awaitAllCaughtUp();
        group.stop(group.names);
        group.backUp("a");
        group.start(group.names);
        group.leader();
        group.awaitAllCaughtUp();
    }

    private static void goOnFromTheCopyOf(TestGroup group, String name) throws Exception {
        group.stop(group.runningNames());
        List<String> nodes = List.of("a", "b", "c", "d");
        for (String other : nodes) {
            if (!other.equals(name)) {
                group.wipe(other);
            }
        }
        group.start(nodes);
        group.recoverFromTheseDisks(group.peers());
    }
}
