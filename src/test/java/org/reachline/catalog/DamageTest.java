package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.platform.transport.Peer;

/** Damage costs only the writes that it has hit, and never in silence. */
class DamageTest {
    private static final int MOST_SET_UPS = 5;
    private static final String LARGE = "x".repeat((int) TestGroup.QUICK.snapshotAfterBytes());

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "3, false"})
    void theSameDamageInEveryLogWaitsForTheOperatorWhoKeepsWhatLiesBefore(int members, boolean inClosedFile)
            throws Exception {
        try (TestGroup group = stoppedWithLogsHolding("damaged", members, running -> {
            running.put("early", "kept");
            running.put("late", "damaged");
            if (inClosedFile) {
                writeInANewTerm(running);
            }
            running.awaitAllCaughtUp();
        })) {
            for (String name : group.names) {
                CopyFiles.damage(group, name, "damaged");
            }
            assertStallsUntilRecovered(group);
            if (inClosedFile) {
                assertThat(group.get("latest")).isEqualTo("behind the damage");
            }
        }
    }

    /** Earlier releases kept no mark on several members, and one without a term on a sole member. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void damageInTheLogOfAnEarlierReleaseIsNotPassedOver(int members) throws Exception {
        try (TestGroup group = stoppedWithLogsHolding("damaged", members, running -> {
            running.put("early", "kept");
            running.put("late", "damaged");
            if (members > 1) {
                writeInANewTerm(running);
            }
        })) {
            for (String name : group.names) {
                Path mark = CopyFiles.named(group, name, "/acknowledged-");
                Files.delete(mark);
                if (members == 1) {
                    Files.createFile(
                            mark.resolveSibling(mark.getFileName().toString().replaceFirst("-\\d+", "")));
                }
                CopyFiles.keepOnlyTheMembers(group, name);
                CopyFiles.damage(group, name, "damaged");
            }
            assertStallsUntilRecovered(group);
        }
    }

    /** The offsets are those of the file's header, and of the length and the body of its first entry. */
    @ParameterizedTest
    @CsvSource({"0, false", "8, false", "12, false", "12, true"})
    void damageThatTheSnapshotCoversCostsNothing(int offset, boolean inClosedFile) throws IOException {
        try (TestGroup group = stoppedWithLogsHolding("precious", 1, running -> {
            putAroundSnapshot(running);
            if (inClosedFile) {
                writeInANewTerm(running);
            }
        })) {
            TestGroup.flipByte(CopyFiles.holding(group, "a", "precious"), offset);
            for (int start = 0; start < 2; start++) {
                group.start(group.names);
                assertThat(group.get("late")).isEqualTo("damaged");
                assertThat(group.get("early")).isEqualTo("kept");
                group.stop(group.names);
            }
        }
    }

    @Test
    void aBadSectorThatTheSnapshotCoversCostsARecoveryNothing() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 1)) {
            putAroundSnapshot(group);
            group.stop("a");
            disks.failAtStartOf(CopyFiles.holding(group, "a", "precious"));

            StoredCopy read = StoredCopy.read(
                    new CatalogFolder(group.folder("a")).current().getFirst(), GroupId.NONE);

            assertThat(read.summary().condition()).isEqualTo(CopySummary.Condition.PARTLY_READ);
            assertThat(read.table().sizes("")).containsKeys("early", "late");
        }
    }

    @Test
    void aMemberThatRejoinsWithADamagedLogGetsANewCopy() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "precious");
            group.put("later", "written");
            group.awaitAllCaughtUp();
            group.stop("a");
            CopyFiles.damage(group, "a", "precious");
            group.start("a");
            group.awaitCaughtUp("a");
            group.awaitNoLeftovers(group.names);
            group.stop(group.names);
            group.startFromTheCopyOf("a");
            assertThat(group.get("job")).isEqualTo("precious");
        }
    }

    @Test
    void damageOnBothSidesOfTheSnapshotCostsOnlyWhatLiesBehindTheLater() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            putAroundSnapshot(group);
            group.stop("a");
            CopyFiles.damage(group, "a", "precious");
            CopyFiles.damage(group, "a", "damaged");
            assertStallsUntilRecovered(group);
        }
    }

    @Test
    void oneSoundLogMendsTheOthers() throws IOException {
        try (TestGroup group = stoppedWithLogsHolding("precious", 3, running -> {
            running.put("job", "precious");
            writeInANewTerm(running);
        })) {
            CopyFiles.damage(group, "a", "precious");
            Files.delete(CopyFiles.holding(group, "b", "precious"));
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("precious");
            group.awaitAllCaughtUp();
            assertThat(group.leftovers("a"))
                    .as("a damaged copy is never deleted")
                    .isNotEmpty();
        }
    }

    @Test
    void damagedSnapshotsAreNotGivenUpForACopyThatLacksTheirWrites() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            group.stop("c");
            group.put("late", "on two members");
            group.stop(group.names);
            for (String name : group.except("c")) {
                TestGroup.flipByte(CopyFiles.named(group, name, "/snapshots/"), 10);
            }
            group.start(group.names);
            group.assertNoLeadOn(List.of("c"));
            assertThat(group.leads()).isEmpty();
            assertThat(group.except("c"))
                    .allSatisfy(name -> assertThat(CopyFiles.holding(group, name, "on two members"))
                            .exists());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyMemberStartsWholeWithoutItsGroupFile(boolean deleted) throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            Path file = CopyFiles.named(group, "a", "/group");
            TestGroup.flipByte(file, 10);
            if (deleted) {
                Files.delete(file);
            }
            group.start("a");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyMemberStartsFromItsSpareWithoutItsGroupFileAndItsIndex(boolean deleted) throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            putIntoSnapshot(group, "early");
            group.put("late", "in the log");
            group.stop("a");
            for (Path file :
                    List.of(CopyFiles.named(group, "a", "/group"), CopyFiles.named(group, "a", "/snapshots/"))) {
                TestGroup.flipByte(file, 10);
                if (deleted) {
                    Files.delete(file);
                }
            }
            group.start("a");

            assertThat(group.get("early")).isEqualTo(LARGE);
            assertThat(group.get("late")).isEqualTo("in the log");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void rotInTheLogOfARunningMemberIsMendedWithoutLoss(int members) throws Exception {
        try (TestGroup group = new TestGroup(root, members, IoErrorTest.WATCHFUL)) {
            group.put("job", "precious");
            group.put("later", "written");
            group.awaitAllCaughtUp();
            Path log = CopyFiles.holding(group, "a", "precious");
            CopyFiles.damage(group, "a", "precious");
            awaitTrue(() -> Files.notExists(log));
            group.awaitCaughtUp("a");
            group.stop(group.names);
            group.startFromTheCopyOf("a");
            assertThat(group.get("job")).isEqualTo("precious");
            assertThat(group.get("later")).isEqualTo("written");
        }
    }

    @Test
    void rotInTheGroupFileOfARunningMemberIsMended() throws IOException {
        try (TestGroup group = new TestGroup(root, 1, IoErrorTest.WATCHFUL)) {
            group.put("job", "kept");
            Path file = CopyFiles.named(group, "a", "/group");
            Files.delete(file);
            awaitTrue(() -> Files.exists(file));
            group.stop("a");
            group.start("a");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @CsvSource({"/snapshots/, false", "/snapshots/, true", "/spare-snapshot/, false"})
    void theOnlyMemberLosesNothingWithAnyFileOfItsSnapshot(String folder, boolean deleted) throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            putIntoSnapshot(group, "early");
            group.put("late", "in the log");
            // The second round needs the files that the first has mended.
            for (String part : List.of(folder, "/snapshots/")) {
                group.stop("a");
                for (Path file : group.files("a")) {
                    if (file.toString().contains(part)) {
                        TestGroup.flipByte(file, 10);
                        if (deleted) {
                            Files.delete(file);
                        }
                    }
                }
                group.start("a");

                assertThat(group.get("early")).isEqualTo(LARGE);
                assertThat(group.get("late")).isEqualTo("in the log");
            }
        }
    }

    @Test
    void theSuccessorOfTheOnlyMemberHasASpareBeforeItAcknowledgesAWrite() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            putIntoSnapshot(group, "early");
            List<Peer> members = group.replace("a", "b");
            group.stop("a");
            group.put("late", "in the log");
            group.stop("b");
            Path index = CopyFiles.named(group, "b", "/snapshots/");
            assertThat(index.getParent().resolveSibling("spare-snapshot")).isNotEmptyDirectory();
            TestGroup.flipByte(index, 10);

            group.start("b", members);

            assertThat(group.get("early")).isEqualTo(LARGE);
            assertThat(group.get("late")).isEqualTo("in the log");
        }
    }

    @Test
    void rotInEitherSnapshotOfTheOnlyMemberIsMendedWhileItRuns() throws IOException {
        try (TestGroup group = new TestGroup(root, 1, IoErrorTest.WATCHFUL)) {
            putIntoSnapshot(group, "job");
            Path name = CopyFiles.named(group, "a", ".values").getFileName();
            for (String folder : List.of("/spare-snapshot/", "/snapshots/")) {
                Path file = CopyFiles.named(group, "a", folder + name);
                Files.delete(file);
                awaitTrue(() -> Files.exists(file));
            }
            assertThat(group.get("job")).isEqualTo(LARGE);
        }
    }

    @Test
    void theOnlyMemberGoesBackToItsSpareIfTheNextSnapshotIsDamagedBeforeItHasOne() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "in the log");
            group.stop("a");
            Path index = CopyFiles.named(group, "a", "/snapshots/");
            TestGroup.flipByte(Files.move(index, index.resolveSibling("0000000000000000003")), 10);

            group.start("a");

            assertThat(group.get("job")).isEqualTo("in the log");
        }
    }

    /** The first foundings fail for lack of room, and leave the copy inspected. */
    @Test
    void rotThatComesBetweenTwoFoundingsIsMended() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 1)) {
            putIntoSnapshot(group, "job");
            group.stop("a");
            Path values = CopyFiles.named(
                    group,
                    "a",
                    "/snapshots/" + CopyFiles.named(group, "a", ".values").getFileName());
            disks.fail(List.of("a"), Set.of(FaultyDisks.Operation.FORCE), 1);
            group.start("a");
            awaitTrue(
                    () -> group.standing("a").filter(node -> !node.holdsCopy()).isPresent());
            TestGroup.flipByte(values, 100);
            disks.mend();
            assertThat(group.get("job")).isEqualTo(LARGE);
        }
    }

    @Test
    void aDamagedDigitOfTheStoredTermDoesNotBecomeTheCatalogs() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            long term = group.awaitRun("a").term();
            group.stop("a");
            Files.writeString(CopyFiles.named(group, "a", "/raft-meta"), "term=" + (term + 8_000_000_000L) + "\n");

            group.start("a");

            assertThat(TestGroup.await(group.member("a")::lead).term()).isBetween(term + 1, term + 1000);
        }
    }

    /** Returns once the snapshot before is gone, and its spare too. */
    static void putIntoSnapshot(TestGroup group, String key) {
        group.leader();
        Path first = CopyFiles.named(group, "a", "/snapshots/");
        group.put(key, LARGE);
        awaitTrue(() -> Files.notExists(first)
                && Files.notExists(
                        first.getParent().resolveSibling("spare-snapshot").resolve(first.getFileName())));
    }

    /** Leaves a file of the log with one value that the snapshot covers, and two that it does not. */
    private static void putAroundSnapshot(TestGroup group) {
        group.put("job", "precious");
        group.awaitAllCaughtUp();
        Path first = CopyFiles.named(group, "a", "/snapshots/");
        // So many small entries are worth a snapshot, and do not fill a file.
        for (int entry = 0; entry < 128; entry++) {
            group.put("filler", "");
        }
        awaitTrue(() -> Files.notExists(first));
        group.put("early", "kept");
        group.put("late", "damaged");
    }

    /**
     * Returns a stopped group that has taken some writes. Members whose election is slow found a new group, which has all earlier
     * writes in its snapshot and so no log to damage. The writes are then made again on empty disks.
     */
    private TestGroup stoppedWithLogsHolding(String text, int members, Consumer<TestGroup> writes) throws IOException {
        for (int attempt = 0; attempt < MOST_SET_UPS; attempt++) {
            TestGroup group = new TestGroup(root.resolve("set-up-" + attempt), members);
            boolean held = false;
            try {
                writes.accept(group);
                group.stop(group.names);
                held = CopyFiles.allLogsHold(group, text);
                if (held) {
                    return group;
                }
            } finally {
                if (!held) {
                    group.close();
                }
            }
        }
        throw new AssertionError("no group has kept this in all its logs: " + text);
    }

    /** A new term closes the log's open file. A lead ends if too much waits to be written. */
    private static void writeInANewTerm(TestGroup group) {
        group.awaitAllCaughtUp();
        Catalog.Lead lead = TestGroup.await(() -> group.member(group.leader()).lead());
        assertThat(TestGroup.succeeds(lead.write(Map.of("huge", new byte[256 << 20]), Set.of())))
                .isFalse();
        group.put("latest", "behind the damage");
        group.awaitAllCaughtUp();
    }

    private static void assertStallsUntilRecovered(TestGroup group) throws Exception {
        for (int start = 0; start < 2; start++) {
            group.stop(group.names);
            group.start(group.names);
            group.assertStalls();
        }
        group.admin().recover(List.of(), false);
        assertThat(group.get("early")).isEqualTo("kept");
        assertThat(group.get("late")).isEqualTo("absent");
    }
}
