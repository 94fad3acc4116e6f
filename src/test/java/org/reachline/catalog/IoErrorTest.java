package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.catalog.guard.Survey;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.store.Folders;

/** Reads and writes that fail, on copies whose bytes are sound. */
class IoErrorTest {
    static final MemberTuning WATCHFUL = new MemberTuning(
            TestGroup.QUICK.electionTimeout(), TestGroup.QUICK.snapshotAfterBytes(), Duration.ofMillis(200));

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLogThatCannotBeReadForAWhileLosesNothing(int members) throws IOException {
        try (TestGroup group = new TestGroup(root, members)) {
            group.put("job", "precious");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            List<Path> logs = group.names.stream()
                    .map(name -> CopyFiles.holding(group, name, "precious"))
                    .toList();
            for (Path log : logs) {
                makeUnreadable(log);
            }
            group.start(group.names);
            LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
            assertThat(group.leads()).isEmpty();
            group.stop(group.names);
            for (Path log : logs) {
                assertThat(log).isSymbolicLink();
                Files.delete(log);
                Files.move(hidden(log), log);
            }
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("precious");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/snapshots/", "/log_inprogress", "/group"})
    void aMemberWithAFileThatIsNeverReadAgainGetsANewCopy(String part) throws IOException {
        try (TestGroup group = new TestGroup(root, 3, WATCHFUL, Survey::floor)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop("a");
            makeUnreadable(CopyFiles.named(group, "a", part));
            group.start("a");
            awaitTrue(() -> Files.exists(CopyFiles.aside(group, "a")));
            group.awaitCaughtUp("a");
        }
    }

    @Test
    void aRecoveryKeepsWhatLiesBeforeAFileOfTheOnlyLogThatIsNeverReadAgain() throws Exception {
        try (TestGroup group = new TestGroup(root, 1, WATCHFUL, Survey::floor)) {
            group.put("early", "kept");
            group.stop("a");
            group.start("a");
            group.put("late", "unreadable");
            group.stop("a");
            makeUnreadable(CopyFiles.holding(group, "a", "unreadable"));
            group.start("a");
            group.assertStalls();
            assertThat(CopyFiles.aside(group, "a")).doesNotExist();

            group.admin().recover(List.of(), false);
            assertThat(group.get("early")).isEqualTo("kept");
            assertThat(group.get("late")).isEqualTo("absent");
        }
    }

    /** Bytes whose sync failed stay in the cache of their file, and no later sync of that file writes them. */
    @Test
    void aStartTrustsNoFileOfTheLogThatItHasNotWrittenItself() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "precious");
            group.stop("a");
            Path oldBlocks = Files.createLink(root.resolve("old-blocks"), CopyFiles.holding(group, "a", "precious"));
            group.start("a");
            group.put("later", "written");
            group.stop("a");
            Files.write(oldBlocks, new byte[(int) Files.size(oldBlocks)]);
            group.start("a");
            assertThat(group.get("job")).isEqualTo("precious");
            assertThat(group.get("later")).isEqualTo("written");
        }
    }

    @Test
    void aMemberThatCannotWriteStillVouchesForTheOthers() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            Path obstacle = preventWrites(group, "c");
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(await(() -> group.standing("c")).admitted()).isFalse();

            Folders.deleteIfExists(obstacle);
            group.awaitCaughtUp("c");
            assertThat(CopyFiles.aside(group, "c")).doesNotExist();
        }
    }

    @Test
    void aLockThatAnEarlierRunNeverReleasedKeepsNobodyOut() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            Path file = CopyFiles.named(group, "a", "/in_use.lock");
            group.stop("a");
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock _ = channel.lock()) {
                group.start("a");
                assertThat(group.get("job")).isEqualTo("kept");
            }
        }
    }

    @Test
    void aSnapshotThatWasMovedAwayForOneThatNeverCameIsPutBack() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            Path snapshots = CopyFiles.named(group, "a", "/snapshots/").getParent();
            Files.move(snapshots, snapshots.resolveSibling("snapshots.tmp2027"));
            group.start("a");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    /** The others cannot tell whether that entry was acknowledged, so they must not go on without it. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aMemberThatCannotWriteAndAloneHoldsTheLastEntryStallsNobody(int members) throws IOException {
        try (TestGroup group = new TestGroup(root, members)) {
            String full = stopWithAnEntryOnlyOnTheLeader(group);
            preventWrites(group, full);

            group.start(group.names);

            assertThat(group.get("job")).isEqualTo("never acknowledged");
        }
    }

    @Test
    void whatOnlyAMemberThatCannotWriteStillHoldsIsKept() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.backUp("b");
            group.start(group.names);
            group.awaitAllCaughtUp();
            group.stop("c");
            group.put("late", "on a and b");
            group.stop(group.names);
            group.restore("b");
            Path obstacle = preventWrites(group, "a");

            group.start(group.names);

            assertThat(group.get("late")).isEqualTo("on a and b");
            Folders.deleteIfExists(obstacle);
            group.awaitAllCaughtUp();
            assertThat(CopyFiles.aside(group, "a")).doesNotExist();
        }
    }

    @Test
    @ExpectedToFail(value = "it hands over entries of its log, but no snapshot", withExceptions = AssertionError.class)
    void aMemberThatCannotWriteAndAloneHoldsASnapshotStallsNobody() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.backUp("b");
            group.start(group.names);
            group.awaitAllCaughtUp();
            group.stop("c");
            Path snapshot = CopyFiles.named(group, "a", "/snapshots/");
            group.put("late", "x".repeat((int) TestGroup.QUICK.snapshotAfterBytes()));
            awaitTrue(() -> Files.notExists(snapshot));
            group.stop(group.names);
            // A start deletes the files of the log that the snapshot covers.
            group.start("a");
            await(() -> group.standing("a"));
            group.stop("a");
            group.restore("b");
            Path obstacle = preventWrites(group, "a");

            group.start(group.names);
            for (int wait = 0; wait < 100 && group.leads().isEmpty(); wait++) {
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
            boolean elected = !group.leads().isEmpty();
            Folders.deleteIfExists(obstacle);

            assertThat(group.get("late")).startsWith("x");
            assertThat(elected).as("a leader before the disk could be written").isTrue();
        }
    }

    /** Returns that leader. One that steps down before it has written the entry costs another try. */
    private static String stopWithAnEntryOnlyOnTheLeader(TestGroup group) throws IOException {
        String text = "never acknowledged";
        while (true) {
            group.awaitAllCaughtUp();
            String leader = group.leader();
            group.except(leader).forEach(group.network::leave);
            group.member(leader)
                    .lead()
                    .ifPresent(lead -> TestGroup.succeeds(lead.write(Map.of("job", text.getBytes(UTF_8)), Set.of())));
            group.stop(group.names);
            for (Path file : group.files(leader)) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    return leader;
                }
            }
            group.start(group.names);
        }
    }

    /** Returns the obstacle that fails each start of a stopped member, as a full disk does. */
    private static Path preventWrites(TestGroup group, String member) throws IOException {
        Path obstacle = CopyFiles.named(group, member, "/raft-meta").resolveSibling("raft-meta.conf");
        Files.deleteIfExists(obstacle);
        Files.createDirectories(obstacle.resolve("cannot-be-deleted"));
        return obstacle;
    }

    /** A folder opens like a file, and every read of it fails. */
    private void makeUnreadable(Path file) throws IOException {
        Files.move(file, hidden(file));
        Path folder = Files.createDirectories(root.resolve("bad-sector"));
        Files.write(folder.resolve("which-gives-it-a-size"), "x".getBytes(UTF_8));
        Files.createSymbolicLink(file, folder);
    }

    private Path hidden(Path file) {
        return root.resolve(root.relativize(file).getName(0) + "-hidden");
    }
}
