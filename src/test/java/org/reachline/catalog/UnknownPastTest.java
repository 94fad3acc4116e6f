package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.platform.transport.Peer;

/** A copy whose roster is damaged, or was never stored, knows neither its certificates nor all former members. */
class UnknownPastTest {
    enum Cause {
        DAMAGE,
        EARLIER_RELEASE
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"DAMAGE, b", "EARLIER_RELEASE, b", "EARLIER_RELEASE, a"})
    void newCredentialsCostNoWriteBesideIt(Cause cause, String ahead) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            stopWithOneBehind(group, ahead.equals("a") ? "b" : "a");
            loseTheRoster(group, "a", cause);

            startWithNewCredentials(group, group.names);
            if (cause == Cause.EARLIER_RELEASE) {
                emptyDisputedFolders(group, List.of("a"), renewed(group));
            }

            assertThat(group.get("job")).isEqualTo("kept");
            group.awaitAllCaughtUp();
        }
    }

    /** A copy of this release counts as later than any of an earlier one, which then only adds the keys that it lacks. */
    @ParameterizedTest
    @CsvSource({
        "DAMAGE, a, a, job",
        "DAMAGE, a, b, job",
        "EARLIER_RELEASE, a, a, late",
        "EARLIER_RELEASE, a b, a, job",
        "EARLIER_RELEASE, a, b, job"
    })
    void aRecoveryWithNewCredentialsKeepsTheMostCompleteCopyAndBothMembers(
            Cause cause, String unlabelled, String ahead, String key) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            stopWithOneBehind(group, ahead.equals("a") ? "b" : "a");
            for (String name : List.of(unlabelled.split(" "))) {
                loseTheRoster(group, name, cause);
            }
            startWithNewCredentials(group, List.of("a", "b"));
            await(() -> group.standing("a"));
            await(() -> group.standing("b"));
            boolean isDisputed = cause == Cause.EARLIER_RELEASE && unlabelled.equals("a");
            if (isDisputed) {
                emptyDisputedFolders(group, List.of("a"), renewed(group));
            }

            Recovery recovery = group.admin().recover(List.of(), false);

            assertThat(recovery.sources()).contains(peer(isDisputed ? "b" : ahead));
            assertThat(recovery.members()).containsExactly(peer("a"), peer("b"));
            if (isDisputed) {
                group.start("further-a", renewed(group));
                awaitTrue(() -> !group.get("late").equals("absent"));
            }
            assertThat(group.get(key)).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecoveredCopyOfAnEarlierReleaseNeedsItsRewrittenFileOrTheOperator(boolean rewritten) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(List.of("b", "c"));
            awaitTrue(() -> group.leads().isEmpty());
            group.admin().recover(List.of(), false);
            group.stop("a");
            loseTheRoster(group, "a", Cause.EARLIER_RELEASE);

            group.start("a", rewritten ? List.of(peer("a")) : group.peers());
            if (!rewritten) {
                group.assertStalls();
                group.admin().recover(List.of(), false);
            }

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void whatOneMembersOldFileNamesOutlastsItsDisk() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop("a");
            List<Peer> oldFile = List.of(peer("a"), peer("b"), peer("replaced"));
            group.start("a", oldFile);
            awaitTrue(() -> group.standing("b")
                    .filter(node -> node.stored() && node.roster().hasSeen(peer("replaced")))
                    .isPresent());
            group.stop(group.names);
            group.wipe("a");

            group.start("a", oldFile);
            group.start("b");
            await(() -> group.standing("a"));
            group.start("c");

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aDiskFromBeforeAnUpgradeAndARecoveryCatchesUpWithNewCredentials() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "early");
            group.stop(group.names);
            group.backUp("a");
            group.start(List.of("a", "b"));
            await(() -> group.standing("a"));
            await(() -> group.standing("b"));
            group.admin().recover(List.of(), false);
            group.add("c");
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.restore("a");
            loseTheRoster(group, "a", Cause.EARLIER_RELEASE);

            startWithNewCredentials(group, group.names);
            emptyDisputedFolders(group, List.of("a"), renewed(group));

            assertThat(group.get("job")).isEqualTo("kept");
            group.awaitAllCaughtUp();
        }
    }

    @Test
    void aFolderThatIsFormedAgainWithNewCredentialsCatchesUp() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            stopWithOneBehind(group, "b");
            group.wipe("a");
            CatalogMember.form(group.folder("a"), new Listing("renewed certificate", group.peers()));

            startWithNewCredentials(group, group.names);

            assertThat(group.get("job")).isEqualTo("kept");
            group.awaitAllCaughtUp();
        }
    }

    @Test
    void aRecoveryWithNewCredentialsKeepsAWholeCopyRatherThanOneThatWasFormedAgain() throws Exception {
        assertRecoversBesideFormedCopies(3, List.of("c"));
    }

    @Test
    void aRecoveryWithNewCredentialsKeepsAWholeCopyRatherThanTwoThatWereFormedAgain() throws Exception {
        assertRecoversBesideFormedCopies(5, List.of("c", "d"));
    }

    private void assertRecoversBesideFormedCopies(int members, List<String> formed) throws Exception {
        try (TestGroup group = new TestGroup(root, members)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : formed) {
                group.wipe(name);
                CatalogMember.form(group.folder(name), new Listing("renewed certificate", group.peers()));
            }
            startWithNewCredentials(group, List.of("b"));
            startWithNewCredentials(group, formed);
            await(() -> group.standing("b"));
            formed.forEach(name -> await(() -> group.standing(name)));

            Recovery recovery = group.admin().recover(List.of(), false);

            assertThat(recovery.sources()).contains(peer("b"));
            assertThat(recovery.members()).extracting(Peer::name).contains("b").containsAll(formed);
            assertThat(group.get("job")).isEqualTo("kept");
            group.awaitAllCaughtUp();
        }
    }

    /** The operator's file names other machines than the copies do, as after {@code catalog add}. */
    @ParameterizedTest
    @CsvSource({"3, c", "5, c d"})
    void aRecoveryWithNewCredentialsPrefersAWholeCopyToDisksFromBeforeAnUpgrade(int size, String disks)
            throws Exception {
        List<String> old = List.of(disks.split(" "));
        try (TestGroup group = new TestGroup(root, size)) {
            group.put("job", "early");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : old) {
                group.backUp(name);
            }
            group.start("b");
            await(() -> group.standing("b"));
            group.admin().recover(List.of(), false);
            group.add(group.except("b").toArray(String[]::new));
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : old) {
                group.restore(name);
                loseTheRoster(group, name, Cause.EARLIER_RELEASE);
            }
            startWithNewCredentials(group, List.of("b"));
            startWithNewCredentials(group, old);
            group.runningNames().forEach(name -> await(() -> group.standing(name)));
            emptyDisputedFolders(group, old, renewed(group));
            CatalogAdmin admin = group.admin(group.peers().stream()
                    .map(node -> new Peer(node.name(), node.host(), node.port(), "another machine"))
                    .toList());

            assertThat(admin.recover(List.of(), false).sources()).contains(peer("b"));

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aRecoveryBesideAForeignFolderKeepsTheCopyOfAnEarlierRelease() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            stopWithOneBehind(group, "c");
            loseTheRoster(group, "b", Cause.EARLIER_RELEASE);
            group.wipe("c");
            group.start("b");
            ForeignCopyTest.startOnAForeignCopy(group, "c");
            group.runningNames().forEach(name -> await(() -> group.standing(name)));
            emptyDisputedFolders(group, List.of("c"), TestGroup.listing(group.peers()));

            group.admin().recover(List.of(), false);
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void oneForeignFolderLosesNothingOfTheCopiesOfAnEarlierRelease() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            upgradeBesideAForeignFolder(group);

            awaitTrue(() -> group.get("job").equals("kept"));
        }
    }

    @Test
    void oneForeignFolderDoesNotSupersedeTheCopiesOfAnEarlierRelease() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            upgradeBesideAForeignFolder(group);

            assertThat(group.member(group.leader()).members())
                    .as("the members that serve")
                    .isEqualTo(group.peers());
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @CsvSource({"a b c", "c"})
    void aForeignFolderThatIsOfAnEarlierReleaseTooIsLeftOut(String itsMembers) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            plantAnEarlyForeignFolder(group, itsMembers);

            group.start(List.of("a", "b"));
            group.runningNames().forEach(name -> await(() -> group.standing(name)));
            group.start("c");
            emptyDisputedFolders(group, List.of("c"), TestGroup.listing(group.peers()));
            if (itsMembers.equals("c")) {
                // The only member of the newest list is now empty.
                group.recoverFromTheseDisks(group.peers());
            }

            assertThat(group.get("job/foreign")).as("the other cluster's job").isEqualTo("absent");
            assertThat(group.get("job/own")).isEqualTo("kept");
        }
    }

    @Test
    void norIsItTakenIfItStartsBeforeTheOthers() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            plantAnEarlyForeignFolder(group, "c");

            group.start("c");
            group.assertStalls();
            group.start(List.of("a", "b"));
            emptyDisputedFolders(group, List.of("c"), TestGroup.listing(group.peers()));
            group.recoverFromTheseDisks(group.peers());

            assertThat(group.get("job/foreign")).as("the other cluster's job").isEqualTo("absent");
            assertThat(group.get("job/own")).isEqualTo("kept");
        }
    }

    @Test
    void norIsItTakenBesideOnlyOneOwnCopy() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            plantAnEarlyForeignFolder(group, "a b c");
            group.wipe("b");

            group.start(group.names);
            emptyDisputedFolders(group, List.of("c"), TestGroup.listing(group.peers()));
            group.recoverFromTheseDisks(group.peers());

            assertThat(group.get("job/foreign")).as("the other cluster's job").isEqualTo("absent");
        }
    }

    @Test
    void aMembersLaterCopyWithoutALabelIsNotPassedOverForAnOlderOne() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "early");
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.put("late", "kept");
            group.stop("a");
            TestGroup.copy(
                    group.folder("a-backup").resolve("1"),
                    Files.createDirectories(CopyFiles.aside(group, "a").resolve("5"))
                            .resolve("1"));
            loseTheRoster(group, "a", Cause.DAMAGE);

            group.start("a");

            group.assertStalls();
            group.admin().recover(List.of(), false);
            assertThat(group.get("late")).isEqualTo("kept");
        }
    }

    @Test
    void anEmptyMemberWhoseOldFileNamesAForgottenOneDoesNotStallAnUpgrade() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            stopWithOneBehind(group, "a");
            group.wipe("a");
            loseTheRoster(group, "b", Cause.EARLIER_RELEASE);
            loseTheRoster(group, "c", Cause.EARLIER_RELEASE);

            group.start("a", List.of(peer("a"), peer("b"), peer("replaced")));
            group.start(List.of("b", "c"));
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    private static void plantAnEarlyForeignFolder(TestGroup group, String itsMembers) throws IOException {
        group.put("job/own", "kept");
        stopWithOneBehind(group, "c");
        group.wipe("c");
        Group members = new Group(
                Stream.of(itsMembers.split(" ")).map(name -> peer(name)).toList());
        CopyFiles.plant(
                group,
                "c",
                CopyFiles.recoveredByEarlierRelease(members, Instant.now()),
                Map.of("job/foreign", new byte[1]));
        for (String name : group.names) {
            loseTheRoster(group, name, Cause.EARLIER_RELEASE);
        }
    }

    private static void upgradeBesideAForeignFolder(TestGroup group) throws IOException {
        stopWithOneBehind(group, "c");
        loseTheRoster(group, "a", Cause.EARLIER_RELEASE);
        loseTheRoster(group, "b", Cause.EARLIER_RELEASE);
        group.wipe("c");
        group.start(List.of("a", "b"));
        ForeignCopyTest.startOnAForeignCopy(group, "c");
        emptyDisputedFolders(group, List.of("c"), TestGroup.listing(group.peers()));
    }

    private static void stopWithOneBehind(TestGroup group, String behind) {
        group.put("job", "early");
        group.awaitAllCaughtUp();
        group.stop(behind);
        group.put("job", "kept");
        group.put("late", "kept");
        group.awaitAllCaughtUp();
        group.stop(group.runningNames());
    }

    private static void loseTheRoster(TestGroup group, String name, Cause cause) throws IOException {
        switch (cause) {
            case DAMAGE -> {
                TestGroup.flipByte(CopyFiles.named(group, name, "group"), 20);
                TestGroup.flipByte(group.folder(name).resolve("members"), 20);
            }
            case EARLIER_RELEASE -> CopyFiles.keepOnlyTheMembers(group, name);
        }
    }

    private static void startWithNewCredentials(TestGroup group, List<String> names) throws IOException {
        for (String name : names) {
            group.start(name, renewed(group));
        }
    }

    private static Listing renewed(TestGroup group) {
        return new Listing("renewed certificate", group.peers());
    }

    /** Checks that nothing serves beside these nodes' folders. Each is then moved to a further node, which is not started. */
    private static void emptyDisputedFolders(TestGroup group, List<String> names, Listing file) throws IOException {
        group.assertStalls();
        group.stop(names);
        for (String name : names) {
            Files.move(group.folder(name), group.folder("further-" + name));
            group.start(name, file);
            await(() -> group.standing(name));
        }
    }
}
