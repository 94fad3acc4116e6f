package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.RunNote;
import org.reachline.platform.store.Folders;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.MemoryNetwork;

/** Members' processes restart, on machines that stay up, while the group has no member to spare. */
class ResumptionTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void eachOfABareMajorityMayRestartInTurn(int size) throws IOException {
        try (TestGroup group = TestGroup.keepingMemory(root, size)) {
            awaitTickets(group);
            group.stop(group.names.subList(0, size / 2));

            for (String name : group.runningNames()) {
                group.put(name, "acknowledged");
                awaitTickets(group);
                group.stop(name);
                group.start(name);

                assertThat(group.get(name)).isEqualTo("acknowledged");
            }
        }
    }

    @Test
    @KnownIssue(because = "a recovery may have gone on without it meanwhile", failsWith = "counts again")
    void oneOfThreeMayBeDownForLongWhileAnotherIsDead() throws Exception {
        try (TestGroup group = TestGroup.keepingMemory(root, 3)) {
            awaitTickets(group);
            group.stop("a");
            awaitTickets(group);
            group.stop("b");
            Thread.sleep(Resumption.LONGEST_BREAK.plusSeconds(1));

            group.start("b");

            assertCountsAgain(group, "b");
        }
    }

    @Test
    @KnownIssue(because = "neither has a witness that has run meanwhile", failsWith = "counts again")
    void twoOfThreeMayRestartAtOnceWhileTheThirdIsDead() throws Exception {
        try (TestGroup group = TestGroup.keepingMemory(root, 3)) {
            awaitTickets(group);
            group.stop("a");
            awaitTickets(group);
            group.stop(group.except("a"));

            group.start(group.except("a"));

            assertCountsAgain(group, "b");
        }
    }

    @Test
    void anOlderDiskDoesNotCount() throws IOException {
        try (TestGroup group = TestGroup.keepingMemory(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("b");
            group.backUp("b");
            group.start("b");
            awaitTickets(group);
            writeWithoutC(group);

            assertThatTheBackupWaitsForA(group);
        }
    }

    @Test
    void norDoesAnOlderDiskWithItsNoteAfterARunOnAnotherMachine() throws IOException {
        try (TestGroup group = TestGroup.keepingMemory(root, 3)) {
            awaitTickets(group);
            group.stop("b");
            group.backUp("b");
            Path firstMachine = Files.move(group.memory("b"), root.resolve("first machine"));
            group.start("b");
            group.awaitAllCaughtUp();
            writeWithoutC(group);
            Folders.deleteIfExists(group.memory("b"));
            Files.move(firstMachine, group.memory("b"));

            assertThatTheBackupWaitsForA(group);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberThatWasDeadDuringARecoveryDoesNotUndoIt(boolean hasRewrittenFile) throws Exception {
        try (TestGroup group = TestGroup.keepingMemory(root, 3)) {
            group.put("token", "valid");
            awaitTickets(group);
            group.network.isolate("b");
            group.stop("a");
            // Either the file or the recovery's wait must be enough.
            CatalogAdmin admin = hasRewrittenFile
                    ? group.admin()
                    : new CatalogAdmin(group.network.join("operator"), TestGroup.listing(group.peers()));
            Recovery recovery = admin.recover(List.of(), false);
            Listing rewritten = new Listing("certificate", recovery.members(), recovery.catalogId());
            group.put("token", "ended");
            group.stop("c");
            group.network.heal();

            group.start("a", hasRewrittenFile ? rewritten : TestGroup.listing(group.peers()));

            group.assertStalls();
            assertThat(group.run("a")).isEmpty();
        }
    }

    /** A follower learns of a commit only from the leader's next call. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastWriteSurvivesThoughItsFollowersNoteLacksTheCommit(boolean leaderLosesAll) throws IOException {
        try (TestGroup group = TestGroup.keepingMemory(root, 3)) {
            group.put("job", "early");
            group.awaitAllCaughtUp();
            String leader = group.leader();
            String follower = group.except(leader).getFirst();
            group.stop(follower);
            group.backUp(follower);
            group.start(follower);
            group.awaitAllCaughtUp();
            group.stop(group.except(leader, follower));
            group.put("job", "acknowledged");
            group.stop(group.runningNames());
            Notebook notebook = notebookOf(follower);
            notebook.load();
            RunNote note = notebook.last().orElseThrow();
            notebook.erase();
            notebook.begin(note.group(), note.members(), note.term(), note.log());
            if (leaderLosesAll) {
                group.wipe(leader);
            } else {
                group.restore(follower);
            }
            Folders.deleteIfExists(group.memory(leader));

            group.start(group.names);

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void theNoteOfAMemberThatHearsNobodyStaysYoung() throws IOException {
        try (TestGroup group = TestGroup.keepingMemory(root, 1)) {
            group.put("job", "acknowledged");
            Notebook notebook = notebookOf("a");
            notebook.load();
            long first = notebook.last().orElseThrow().uptimeSeconds();

            awaitTrue(() -> {
                notebook.load();
                return notebook.last().orElseThrow().uptimeSeconds() > first + 1;
            });
        }
    }

    private static void assertCountsAgain(TestGroup group, String name) throws InterruptedException {
        TestGroup.await(() -> group.standing(name));
        Thread.sleep(Duration.ofSeconds(5));
        assertThat(group.member(name).caughtUp()).as("it counts again").isTrue();
    }

    private Notebook notebookOf(String name) {
        return new Notebook(
                TestGroup.memoryOf(root, name), "certificate", MemoryNetwork.peer(name), root.resolve(name));
    }

    private static void writeWithoutC(TestGroup group) {
        group.network.isolate("c");
        awaitTrue(() -> !group.leads().containsKey("c"));
        group.put("job", "acknowledged");
        group.stop(List.of("a", "b"));
        group.network.heal();
    }

    private static void assertThatTheBackupWaitsForA(TestGroup group) throws IOException {
        group.restore("b");
        group.start("b");
        group.assertStalls();
        assertThat(group.run("b")).isEmpty();
        group.start("a");
        assertThat(group.get("job")).isEqualTo("acknowledged");
    }

    /** Followers hear each other's tickets only every few seconds. */
    private void awaitTickets(TestGroup group) {
        group.awaitAllCaughtUp();
        for (String name : group.runningNames()) {
            Notebook notebook = notebookOf(name);
            awaitTrue(() -> {
                notebook.load();
                return group.runningNames().stream()
                        .allMatch(other -> other.equals(name)
                                || notebook.last()
                                        .filter(note -> note.isBorneOutBy(group.awaitRun(other)))
                                        .isPresent());
            });
        }
    }
}
