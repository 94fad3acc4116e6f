package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.catalog.guard.Survey;

/** Damage costs only what lies behind it, and never in silence. */
class DamageTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "3, false"})
    void theSameDamageInEveryLogWaitsForTheOperatorWhoKeepsWhatLiesBefore(int members, boolean inClosedFile)
            throws Exception {
        try (TestGroup group = new TestGroup(root, members)) {
            group.put("early", "kept");
            group.put("late", "damaged");
            if (inClosedFile) {
                restartAndWrite(group);
            }
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : group.names) {
                CopyFiles.damage(group, name, "damaged");
            }
            assertStallsUntilRecovered(group);
        }
    }

    /** Earlier releases kept no mark on several members, and one without a term on a sole member. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void damageInTheLogOfAnEarlierReleaseIsNotPassedOver(int members) throws Exception {
        try (TestGroup group = new TestGroup(root, members)) {
            group.put("early", "kept");
            group.put("late", "damaged");
            if (members > 1) {
                restartAndWrite(group);
            }
            group.stop(group.names);
            for (String name : group.names) {
                Path mark = CopyFiles.named(group, name, "/acknowledged-");
                Files.delete(mark);
                if (members == 1) {
                    Files.createFile(
                            mark.resolveSibling(mark.getFileName().toString().replaceFirst("-\\d+", "")));
                }
                CopyFiles.damage(group, name, "damaged");
            }
            assertStallsUntilRecovered(group);
        }
    }

    @Test
    void oneSoundLogMendsTheOthers() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "precious");
            restartAndWrite(group);
            group.stop(group.names);
            CopyFiles.damage(group, "a", "precious");
            Files.delete(CopyFiles.holding(group, "b", "precious"));
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("precious");
            group.awaitAllCaughtUp();
            assertThat(CopyFiles.named(group, "a", "/damaged-log/")).isNotEmptyFile();
            assertThat(CopyFiles.aside(group, "a")).doesNotExist();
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
            assertThat(group.except("c").stream().map(name -> CopyFiles.aside(group, name)))
                    .anyMatch(Files::notExists);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyMemberIsRecoveredWholeWithoutItsGroupFile(boolean deleted) throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            Path file = CopyFiles.named(group, "a", "/group");
            TestGroup.flipByte(file, 10);
            if (deleted) {
                Files.delete(file);
            }
            group.start("a");
            group.assertStalls();
            group.admin().recover(List.of(), false);
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void rotInTheLogOfARunningMemberIsMendedWithoutLoss(int members) throws IOException {
        try (TestGroup group = new TestGroup(root, members, IoErrorTest.WATCHFUL, Survey::floor)) {
            group.put("job", "precious");
            group.put("later", "written");
            group.awaitAllCaughtUp();
            Path log = CopyFiles.holding(group, "a", "precious");
            CopyFiles.damage(group, "a", "precious");
            awaitTrue(() -> Files.notExists(log));
            group.awaitCaughtUp("a");
            group.stop(group.names);
            for (String name : group.except("a")) {
                group.wipe(name);
            }
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("precious");
            assertThat(group.get("later")).isEqualTo("written");
        }
    }

    @Test
    void rotInTheGroupFileOfARunningMemberIsMended() throws IOException {
        try (TestGroup group = new TestGroup(root, 1, IoErrorTest.WATCHFUL, Survey::floor)) {
            group.put("job", "kept");
            Path file = CopyFiles.named(group, "a", "/group");
            Files.delete(file);
            awaitTrue(() -> Files.exists(file));
            group.stop("a");
            group.start("a");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    @ExpectedToFail(value = "a log is of no use without its snapshot", withExceptions = AssertionError.class)
    void theOnlyMemberIsRecoveredWithTheWritesBehindItsDamagedSnapshot() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "in the log");
            group.stop("a");
            TestGroup.flipByte(CopyFiles.named(group, "a", "/snapshots/"), 10);
            group.start("a");
            awaitTrue(() -> !Census.take(group.network.join("observer"), group.peers())
                    .replies()
                    .isEmpty());

            assertThatCode(() -> group.admin().recover(List.of(), false)).doesNotThrowAnyException();

            assertThat(group.get("job")).isEqualTo("in the log");
        }
    }

    /** A new term closes the log's open file. */
    private static void restartAndWrite(TestGroup group) throws IOException {
        group.stop(group.names);
        group.start(group.names);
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
