package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.Seed;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.KnownIssue;

/** All machines restart, and a minority of the members stays away. The keys {@code link/} are never merged. */
class PowerCutTest {

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void theMembersWaitUntilTheOperatorSaysThatNothingWasRestoredAndThenLoseNothing(int members) throws Exception {
        try (TestGroup group = withWorker(members)) {
            List<String> absent = group.names.subList(0, members / 2);
            List<String> lagging = group.names.subList(members / 2 + 1, members);
            group.stop(lagging);
            group.put("link/0", "acknowledged");
            group.cutPower();
            group.start(group.except(absent.toArray(String[]::new)));
            group.start("w");
            group.assertStalls();

            assertThat(group.admin().restart()).map(Peer::name).isEqualTo(absent);

            assertThat(group.get("link/0")).isEqualTo("acknowledged");
            group.put("link/1", "acknowledged");
            group.start(absent);
            group.awaitMembers(group.names.toArray(String[]::new));
            group.names.forEach(group::awaitCaughtUp);
            group.awaitNoLeftovers(group.names);
            group.cutPower();
            group.start(group.names);
            assertThat(group.get("link/1")).isEqualTo("acknowledged");
            assertThat(group.gaps()).isEmpty();
            assertThat(group.member(group.leader()).id()).isEmpty();
        }
    }

    @Test
    void imagesOfAllThatReturnDenyNothingWhileTheOtherStaysAway() throws IOException {
        try (TestGroup group = withWorker(3)) {
            goBackToImagesBeforeAWrite(group);
            group.start(List.of("a", "b", "w"));
            group.assertStalls();

            group.start("c");
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void theOthersDoNotStartAfterARecoveryOnOneMemberThatReachedNoFurtherNode() throws Exception {
        try (TestGroup group = withWorker(3)) {
            group.stop(List.of("b", "c", "w"));
            group.admin().recover(List.of(), false);
            group.put("job", "acknowledged");
            group.cutPower();
            group.start(List.of("b", "c", "w"));
            group.assertStalls();

            group.start("a");
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aBareMajorityThatKeepsRunningWritesOnWithoutAnyWorker(int members) throws IOException {
        try (TestGroup group = withWorker(members)) {
            String leader = group.leader();
            group.stop(group.except(leader).subList(0, members / 2));
            group.stop("w");

            group.put("job", "acknowledged");
        }
    }

    @Test
    void aMemberThatKeptRunningIsTheSourceIfTheOtherHasRebooted() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            List<String> followers = group.except(group.leader());
            group.stop(followers.getFirst());
            group.put("link/0", "acknowledged");
            group.stop(followers.getLast());
            group.start(followers.getFirst());

            group.admin().restart();

            assertThat(group.get("link/0")).isEqualTo("acknowledged");
            assertThat(group.gaps()).isEmpty();
        }
    }

    @Test
    void eachMemberMayBeTheAbsentOneInTurn() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            for (String absent : group.names) {
                group.cutPower();
                group.start(group.except(absent));
                group.admin().restart();
                group.put("link/" + absent, "acknowledged");
            }
            group.cutPower();
            group.start(group.names);

            assertThat(group.names).map(name -> group.get("link/" + name)).containsOnly("acknowledged");
            group.awaitNoLeftovers(group.names);
            assertThat(group.gaps()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty", "copied", "damaged", "away"})
    void aMemberWithoutItsOwnSoundFolderDoesNotCount(String fault) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "acknowledged");
            group.put("later", "written");
            group.put("last", "written");
            group.awaitAllCaughtUp();
            group.cutPower();
            switch (fault) {
                case "empty" -> group.wipe("b");
                case "copied" -> {
                    group.backUp("b");
                    group.restore("b");
                }
                case "damaged" -> CopyFiles.damage(group, "b", "acknowledged");
                default -> {}
            }
            group.start(fault.equals("away") ? List.of("a") : List.of("a", "b"));

            assertThatThrownBy(group.admin()::restart).hasMessageContainingAll("nothing was changed", "only [a]");
            assertThat(group.leads()).isEmpty();
        }
    }

    @Test
    void aLogWhoseLastWriteIsDamagedDoesNotCountThoughItsMarkIsLost() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("a");
            group.put("job", "acknowledged");
            group.cutPower();
            CopyFiles.damage(group, "b", "acknowledged");
            loseMark(group, "b");
            group.start(List.of("a", "b"));

            assertThatThrownBy(group.admin()::restart).hasMessageContaining("only [a]");
        }
    }

    @Test
    @KnownIssue(
            because = "a log that has lost its end looks like one that the write never reached",
            failsWith = "the last write")
    void aLogWhoseEndIsCutOffWithoutATraceDoesNotCount() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "written");
            group.awaitAllCaughtUp();
            group.stop("a");
            group.put("later", "stored");
            Path log = CopyFiles.holding(group, "b", "stored");
            byte[] before = Files.readAllBytes(log);
            group.put("job", "acknowledged");
            group.cutPower();
            Files.write(log, before);
            loseMark(group, "b");
            group.start(List.of("a", "b"));
            try {
                group.admin().restart();
            } catch (IOException refusal) {
                group.start("c");
            }

            assertThat(group.get("job")).as("the last write").isEqualTo("acknowledged");
        }
    }

    @Test
    void aSeedOnAnEmptiedDiskDoesNotVouchForAnEarlierCopy() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            Roster list = await(() -> group.standing("b")).roster();
            group.stop("a");
            group.put("link/0", "acknowledged");
            group.cutPower();
            group.wipe("b");
            CatalogFolder seeded = new CatalogFolder(group.folder("b"));
            seeded.marks().add(seeded.create(CopyLabel.ofRun(new GroupId(9, 9), list), Seed::writeEmpty));
            group.start(List.of("a", "b"));

            assertThatThrownBy(group.admin()::restart).hasMessageContaining("may lack its last jobs");
        }
    }

    @Test
    void aSeedOnAnEmptiedDiskDoesNotHideTheLossOfASecondOne() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "written");
            group.awaitAllCaughtUp();
            Roster list = await(() -> group.standing("b")).roster();
            group.stop("a");
            group.put("link/0", "acknowledged");
            group.cutPower();
            group.wipe("b");
            CatalogFolder seeded = new CatalogFolder(group.folder("b"));
            seeded.marks().add(seeded.create(CopyLabel.ofRun(new GroupId(9, 9), list), Seed::writeEmpty));
            group.wipe("c");

            assertAllMembersWaitOrHave(group, "link/0");
        }
    }

    @Test
    void damageToTheOnlyCopyOfTheLastWriteStallsAStartWithAllMembers() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "written");
            group.awaitAllCaughtUp();
            group.stop("a");
            group.put("job", "acknowledged");
            group.cutPower();
            CopyFiles.damage(group, "b", "acknowledged");
            loseMark(group, "b");
            group.wipe("c");

            assertAllMembersWaitOrHave(group, "job");
        }
    }

    @Test
    void aCopyFromBeforeARestoreDoesNotContradictTheOperator() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "acknowledged");
            group.awaitAllCaughtUp();
            group.cutPower();
            group.backUp("a");
            for (int start = 0; start < 2; start++) {
                group.start(group.names);
                group.put("job", "acknowledged");
                group.put("later", "acknowledged");
                group.awaitAllCaughtUp();
                group.cutPower();
            }
            TestGroup.copy(group.folder("b"), group.folder("w"));
            group.restore("a");
            group.startFromTheCopyOf("a");
            group.cutPower();
            group.start(List.of("a", "b"));
            group.admin().restart();
            Set<String> before = Set.copyOf(group.gaps());

            group.start("w");

            awaitTrue(() -> group.get("job").equals("acknowledged"));
            assertThat(group.gaps()).isEqualTo(before);
        }
    }

    @Test
    void aNodeThatKnowsOfARecoveryContradictsTheOperator() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop(List.of("b", "c"));
            String id = group.admin().recover(List.of(), false).catalogId();
            group.cutPower();
            group.start("b");
            group.start("c", new Listing("certificate", List.of(peer("a")), id));

            assertThatThrownBy(group.admin()::restart).hasMessageContaining("a recovery has run");
        }
    }

    @Test
    void theNewestListCountsThoughOnlyAFormerMemberHasAnOlderOne() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("c");
            group.replace("c", "d");
            group.cutPower();
            group.start(List.of("a", "c"));

            assertThatThrownBy(group.admin()::restart).hasMessageContainingAll("[a, b, d]", "only [a]");
        }
    }

    @Test
    void aWriteThatTheAbsentMemberLaterShowsIsMergedAndEndsAllTokens() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            goBackToImagesBeforeAWrite(group);
            group.start(List.of("a", "b"));
            group.admin().restart();
            assertThat(group.gaps()).isEmpty();

            group.start("c");

            awaitTrue(() -> group.get("job").equals("acknowledged"));
            assertThat(group.gaps()).hasSize(1);
        }
    }

    @Test
    void groupsThatOnlyTheAbsentMemberRemembersNeverOutrankTheOneFoundedWithoutIt() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.cutPower();
            group.backUp("a");
            group.backUp("b");
            for (int founding = 0; founding < 2; founding++) {
                group.start(group.names);
                group.awaitAllCaughtUp();
                group.cutPower();
            }
            group.restoreAsImage("a");
            group.restoreAsImage("b");
            group.start(List.of("a", "b"));
            group.admin().restart();
            group.put("link/0", "acknowledged");

            group.cutPower();
            group.start(group.names);
            assertThat(group.get("link/0")).isEqualTo("acknowledged");
        }
    }

    /** A founding that broke off leaves just this, and perhaps its list on the absent member. */
    @Test
    void aGroupOutranksEverySerialThatAMemberHasReserved() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.cutPower();
            new CatalogFolder(group.folder("b")).writeReserved(7 * GroupId.LEAP);
            group.start(group.names);

            String leader = group.leader();
            assertThat(await(() -> group.standing(leader)).roster().edition().number())
                    .isGreaterThan(7 * GroupId.LEAP);
        }
    }

    @Test
    void aMemberThatWasClosedDoesNotResumeBesideOneThatWasOnlyCutOff() throws Exception {
        try (TestGroup group = TestGroup.keepingMemory(root, 3)) {
            group.put("job", "acknowledged");
            group.awaitAllCaughtUp();
            List<String> followers = group.except(group.leader());
            String closed = followers.getFirst();
            group.stop(followers.getLast());
            Roster list = await(() -> group.standing(closed)).roster();
            new CatalogRequest.Close(7, list).call(group.network.join("operator"), peer(closed), Duration.ofMinutes(1));
            group.stop(closed);
            group.start(closed);

            group.assertNoLeadOn(List.of(closed));
            assertThat(group.run(closed)).isEmpty();
        }
    }

    @Test
    void aCatalogThatServesIsLeftAsItIs() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("a");
            GroupId before = group.awaitRun(group.leader()).group();

            assertThat(group.admin().restart()).isEmpty();

            assertThat(group.awaitRun(group.leader()).group()).isEqualTo(before);
        }
    }

    private static void assertAllMembersWaitOrHave(TestGroup group, String key) throws IOException {
        group.start(group.names);
        CatalogAdmin admin = group.admin();
        awaitTrue(() -> !group.leads().isEmpty() || admin.awaitsRecovery());
        if (!admin.awaitsRecovery()) {
            assertThat(group.get(key)).as("the last write").isEqualTo("acknowledged");
        }
    }

    /** The mark of committed writes is not synced, so a power cut may take it back. */
    private static void loseMark(TestGroup group, String member) throws IOException {
        for (Path file : group.files(member)) {
            if (file.getFileName().toString().startsWith("acknowledged-")) {
                Files.delete(file);
            }
        }
    }

    private static void goBackToImagesBeforeAWrite(TestGroup group) throws IOException {
        group.awaitCaughtUp("c");
        group.cutPower();
        group.backUp("a");
        group.backUp("b");
        group.start(group.names);
        group.put("job", "acknowledged");
        // A follower learns of a commit with the next write.
        group.put("later", "acknowledged");
        group.awaitAllCaughtUp();
        group.cutPower();
        group.restoreAsImage("a");
        group.restoreAsImage("b");
    }

    private TestGroup withWorker(int members) throws IOException {
        TestGroup group = new TestGroup(root, members);
        group.awaitAllCaughtUp();
        group.start("w");
        group.healFromNowOn();
        return group;
    }
}
