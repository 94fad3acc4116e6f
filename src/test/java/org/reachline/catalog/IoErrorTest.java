package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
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
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.raft.MemberTuning;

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
        try (TestGroup group = new TestGroup(root, 3, WATCHFUL)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop("a");
            Path file = CopyFiles.named(group, "a", part);
            makeUnreadable(file);
            group.start("a");
            group.awaitCaughtUp("a");
            assertThat(Files.isSymbolicLink(file)).isFalse();
            group.awaitNoLeftovers(group.names);
        }
    }

    @Test
    void aRecoveryKeepsWhatLiesBeforeAFileOfTheOnlyLogThatIsNeverReadAgain() throws Exception {
        try (TestGroup group = new TestGroup(root, 1, WATCHFUL)) {
            group.put("early", "kept");
            group.stop("a");
            group.start("a");
            group.put("late", "unreadable");
            group.stop("a");
            makeUnreadable(CopyFiles.holding(group, "a", "unreadable"));
            group.start("a");
            group.assertStalls();

            group.admin().recover(List.of(), false);
            assertThat(group.get("early")).isEqualTo("kept");
            assertThat(group.get("late")).isEqualTo("absent");
        }
    }

    /** Bytes whose sync failed stay in the cache of their file, and no later sync of that file writes them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aStartTrustsNoFileOfTheLogThatItHasNotWrittenItself(int members) throws Exception {
        try (TestGroup group = new TestGroup(root, members)) {
            group.put("job", "precious");
            group.awaitAllCaughtUp();
            group.stop("a");
            Path oldBlocks = Files.createLink(root.resolve("old-blocks"), CopyFiles.holding(group, "a", "precious"));
            group.start("a");
            group.put("later", "written");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            Files.write(oldBlocks, new byte[(int) Files.size(oldBlocks)]);
            group.startFromTheCopyOf("a");
            assertThat(group.get("job")).isEqualTo("precious");
            assertThat(group.get("later")).isEqualTo("written");
        }
    }

    @Test
    void aMemberThatCannotWriteStillVouchesForTheOthers() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            preventWrites(disks, "c");
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.run("c")).isEmpty();

            disks.mend();
            group.awaitCaughtUp("c");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLockThatAnEarlierRunNeverReleasedKeepsNobodyOut(int members) throws IOException {
        try (TestGroup group = new TestGroup(root, members)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            Path file = CopyFiles.named(group, "a", "/in_use.lock");
            group.stop("a");
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock _ = channel.lock()) {
                group.start("a");
                group.awaitCaughtUp("a");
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
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, members)) {
            String full = stopWithAnEntryOnlyOnTheLeader(group);
            preventWrites(disks, full);

            group.start(group.names);

            assertThat(group.get("job")).isEqualTo("never acknowledged");
        }
    }

    @Test
    void whatOnlyAMemberThatCannotWriteStillHoldsIsKept() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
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
            preventWrites(disks, "a");

            group.start(group.names);

            assertThat(group.get("late")).isEqualTo("on a and b");
            disks.mend();
            group.awaitAllCaughtUp();
        }
    }

    @Test
    void aMemberThatCannotWriteAndAloneHoldsASnapshotStallsNobody() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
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
            // As a purge of the log does, so that only the snapshot has the write.
            for (Path file : group.files("a")) {
                if (file.toString().contains("/current/log_")) {
                    Files.delete(file);
                }
            }

            group.restore("b");
            preventWrites(disks, "a");

            group.start(group.names);

            assertThat(group.get("late")).startsWith("x");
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

    private static void preventWrites(FaultyDisks disks, String member) {
        disks.fail(List.of(member), Set.of(FaultyDisks.Operation.WRITE, FaultyDisks.Operation.FORCE), 1);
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
