package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.store.Folders;

class DiskFaultTest {
    @TempDir
    Path root;

    @Test
    void membersWithFlippedBytesGetSoundCopies() throws IOException {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            TestGroup.flipByte(CopyFiles.named(group, "a", "/snapshots/"), 10);
            TestGroup.flipByte(CopyFiles.named(group, "b", "/group"), 10);
            TestGroup.flipByte(CopyFiles.named(group, "c", "/log_inprogress"), 20);
            Files.writeString(CopyFiles.named(group, "d", "/raft-meta"), "term=garbage");
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("kept");
            group.awaitAllCaughtUp();
            group.awaitNoLeftovers(List.of("b", "d", "e"));
            assertThat(List.of("a", "c"))
                    .noneMatch(name -> group.leftovers(name).isEmpty());
            assertThat(CopyFiles.named(group, "d", "/raft-meta")).content().doesNotContain("garbage");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aTornLastEntryOnEveryMemberLosesNothing(int members) throws IOException {
        try (TestGroup group = new TestGroup(root, members)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : group.names) {
                byte[] halfAnEntryInPreallocatedSpace = Arrays.copyOf(new byte[] {40, 8, 1, 16}, 4096);
                Files.write(
                        CopyFiles.named(group, name, "/log_inprogress"),
                        halfAnEntryInPreallocatedSpace,
                        StandardOpenOption.APPEND);
            }
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void theEmptyTermFilesThatAFullDiskLeavesLoseNothing() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : group.names) {
                Files.writeString(CopyFiles.named(group, name, "/raft-meta"), "");
            }
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aLogThatEndsBeforeItsSnapshotIsContinuedWithoutAGap() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "first");
            group.awaitAllCaughtUp();
            Path seed = CopyFiles.named(group, "a", "/snapshots/");
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.put("large", "x".repeat((int) TestGroup.QUICK.snapshotAfterBytes()));
            awaitTrue(() -> !Files.exists(seed));
            group.stop("a");
            Path log = group.folder("a")
                    .relativize(CopyFiles.named(group, "a", "/raft-meta").getParent());
            Folders.deleteIfExists(group.folder("a").resolve(log));
            Files.move(group.folder("a-backup").resolve(log), group.folder("a").resolve(log));
            Path mark = Files.createFile(group.folder("a").resolve("1/mark"));
            for (String value : List.of("second", "third")) {
                group.start("a");
                group.put("job", value);
                group.awaitCaughtUp("a");
                group.stop("a");
            }
            assertThat(mark).as("a file of the copy that was never given up").exists();

            group.stop(group.except("a"));
            for (String other : group.except("a")) {
                group.wipe(other);
            }
            group.start(group.names);
            group.recoverFromTheseDisks(group.peers());
            assertThat(group.get("job")).as("what its copy alone holds").isEqualTo("third");
            assertThat(group.get("large")).hasSize((int) TestGroup.QUICK.snapshotAfterBytes());
        }
    }

    @Test
    void aLeaderWhoseSnapshotHasRottedSendsAFreshOne() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            String leader = group.leader();
            String wiped = group.except(leader).getFirst();
            TestGroup.flipByte(CopyFiles.named(group, leader, "/snapshots/"), 10);
            group.stop(wiped);
            group.wipe(wiped);
            group.start(wiped);
            group.awaitCaughtUp(wiped);
            assertThat(CopyFiles.aside(group, wiped)).doesNotExist();
        }
    }

    @Test
    void theOnlyMemberDoesNotStartEmptyAfterLosingItsSnapshot() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "lost");
            group.stop("a");
            Files.delete(CopyFiles.named(group, "a", "/snapshots/"));
            Files.delete(CopyFiles.named(group, "a", "/spare-snapshot/"));
            group.start("a");
            group.assertStalls();
            assertThatThrownBy(() -> group.admin().recover(List.of(), false)).hasMessageContaining("--start-empty");
            assertThat(CopyFiles.holding(group, "a", "lost")).exists();
        }
    }

    @Test
    void theOnlyMemberWaitsForTheOperatorAfterLosingTheEndOfItsLog() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("early", "kept");
            group.put("late", "damaged");
            group.stop("a");
            Path log = CopyFiles.named(group, "a", "/log_inprogress");
            TestGroup.flipByte(log, Bytes.indexOf(Files.readAllBytes(log), "damaged".getBytes(UTF_8)));
            group.start("a");
            await(() -> group.standing("a"));
            group.stop("a");
            group.start("a");
            group.assertStalls();

            assertThat(group.admin().recover(List.of(), false).lastChange()).isPresent();
            assertThat(group.get("early")).isEqualTo("kept");
            assertThat(group.get("late")).isEqualTo("absent");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatCannotWriteAcknowledgesNothingAndRecoversByItself(boolean onLeader) throws IOException {
        MemberTuning steady = new MemberTuning(
                MemberTuning.DEFAULT.electionTimeout().dividedBy(2), TestGroup.QUICK.snapshotAfterBytes());
        try (TestGroup group = new TestGroup(root, 2, steady)) {
            group.put("job", "first");
            String leader = group.leader();
            String full = onLeader ? leader : group.except(leader).getFirst();
            Catalog.Lead lead = await(() -> group.member(leader).lead());
            long next = group.awaitRun(leader).last().index() + 1;
            // The large write fills its segment, so the entry after it goes to a new file, which cannot be made.
            Files.createSymbolicLink(
                    CopyFiles.named(group, full, "/log_inprogress").resolveSibling("log_inprogress_" + (next + 1)),
                    root.resolve("no/room"));
            lead.write(Map.of("large", new byte[(int) TestGroup.QUICK.snapshotAfterBytes() / 2]), Set.of())
                    .join();
            assertThat(TestGroup.succeeds(lead.write(Map.of("job", new byte[0]), Set.of())))
                    .isFalse();
            group.put("job", "second");
            assertThat(group.get("large")).isNotEqualTo("absent");
            // Only the member that could not write keeps its disk, which must hold all that was acknowledged.
            group.stop(group.names);
            group.wipe(group.except(full).getFirst());
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("second");
            assertThat(group.get("large")).isNotEqualTo("absent");
        }
    }

    @Test
    void aNewLeaderThatCannotStartItsLogFileDoesNotBlockTheCatalog() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            String leader = group.leader();
            long next = group.awaitRun(leader).last().index() + 1;
            // Each term starts a new file. Whoever is elected cannot make it, until it has restarted.

            for (String name : group.except(leader)) {
                Files.createSymbolicLink(
                        CopyFiles.named(group, name, "/log_inprogress").resolveSibling("log_inprogress_" + next),
                        root.resolve("no/room"));
            }
            group.stop(leader);
            awaitTrue(() -> group.except(leader).stream()
                    .anyMatch(name -> group.run(name).isEmpty()));
            group.start(leader);
            group.put("later", "written");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aLeaderThatReadsARottedValueGivesWayAndGetsASoundCopy() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            String value = "x".repeat(20 << 20);
            group.put("result", value);
            long written = group.awaitRun(group.leader()).last().index();
            group.put("filler", "x".repeat((int) TestGroup.QUICK.snapshotAfterBytes()));
            group.awaitAllCaughtUp();
            String leader = group.leader();
            Catalog.Lead lead = await(() -> group.member(leader).lead());
            // Until the snapshot names the file, a restart would only write it anew from the log.
            awaitTrue(() -> snapshotFiles(group, leader)
                    .map(file -> Longs.tryParse(file.getName()))
                    .anyMatch(index -> index != null && index >= written));
            Path rotten = await(() -> valueFile(group, leader));
            TestGroup.flipByte(rotten, 100);
            assertThatThrownBy(() -> lead.get("result")).isInstanceOf(UnreadableException.class);
            awaitTrue(() -> Files.notExists(rotten));
            assertThat(group.get("result")).isEqualTo(value);
            group.awaitAllCaughtUp();
            group.awaitNoLeftovers(group.names);
        }
    }

    @Test
    void anElectionThatCouldNotStoreItsVoteStartsAgain() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            Path obstacle = Files.createDirectory(
                    CopyFiles.named(group, "a", "/raft-meta").resolveSibling("raft-meta.tmp"));
            Catalog.Lead overloaded = await(() -> group.member("a").lead());
            assertThat(TestGroup.succeeds(overloaded.write(Map.of("huge", new byte[256 << 20]), Set.of())))
                    .isFalse();
            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(obstacle).doesNotExist();
        }
    }

    private static Optional<Path> valueFile(TestGroup group, String member) {
        return snapshotFiles(group, member)
                .filter(file -> file.getName().endsWith(".values"))
                .max(Comparator.comparingLong(File::length))
                .map(File::toPath);
    }

    private static Stream<File> snapshotFiles(TestGroup group, String member) {
        return Stream.of(group.folder(member).resolve("1/snapshots").toFile().listFiles());
    }
}
