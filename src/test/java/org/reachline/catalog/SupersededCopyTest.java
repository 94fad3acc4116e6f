package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Generations;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.platform.transport.Peer;

/** A copy that was set aside may still be the only one that holds a write. */
class SupersededCopyTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecoveryWithAnOldFileFindsTheMembersThatHaveGoneOn(boolean theyLead) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "old");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start("a");
            TestGroup.await(() -> group.standing("a"));
            group.admin().recover(List.of(), false);
            List<Peer> members = group.add("d", "e");
            group.put("job", "new");
            group.awaitAllCaughtUp();
            group.start(List.of("b", "c"));
            TestGroup.awaitTrue(
                    () -> !group.member("b").isMember() && !group.member("c").isMember());
            group.stop(theyLead ? List.of("a", "b", "c") : group.runningNames());
            for (String name : List.of("b", "c", "d", "e")) {
                if (group.member(name) == null) {
                    group.start(name, members);
                }
            }
            if (theyLead) {
                group.leader();
            }
            TestGroup.awaitTrue(() ->
                    Census.take(group.network.join("observer"), group.peers()).answers(members.getLast()));

            Recovery recovery = group.admin().recover(List.of(), false);

            assertThat(recovery.earlier()).isEqualTo(theyLead);
            assertThat(recovery.members())
                    .extracting(Peer::name)
                    .contains("d", "e")
                    .doesNotContain("b", "c");
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "spare"})
    void aRecoveryWhoseSourceIsLostAtOnceCanBeRunAgain(String successor) throws Exception {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start(List.of("a", "b"));
            awaitTrue(() -> !group.member("a").members().isEmpty());
            long generation = await(() -> group.standing("b")).term() + 5000;
            // The source is not admitted, so it tells b of the new generation and never sends it.
            List<Peer> successors = List.of(peer("a"), peer(successor), peer("e"));
            MemberStanding seen = await(() -> group.standing("a"));
            new CatalogRequest.Restart(new Group(generation, successors), List.of(), Set.of(), List.of(), seen, null)
                    .send(group.network.join("operator"), peer("a"), Duration.ofMinutes(1))
                    .join();
            awaitTrue(() -> Files.exists(CopyFiles.aside(group, "b").resolve("1/1")));
            group.stop("a");
            await(() -> group.standing("b"));

            assertThat(group.admin().recover(List.of(), false).source()).contains(peer("b"));
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void oneWithWritesThatARecoveryLacksIsNeverDeleted() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("a");
            group.put("job", "only on b and c");
            String holder = group.leader();
            group.stop(group.names);
            group.start("a");
            await(() -> group.standing("a"));
            List<Peer> members = group.admin().recover(List.of(), false).members();
            group.start(holder);
            awaitTrue(() -> !group.member(holder).isMember());
            group.stop(holder);
            CatalogFolder folder = new CatalogFolder(group.folder(holder));
            shelveEmptyCopies(folder, members);

            group.add(holder);

            awaitTrue(() -> Files.notExists(folder.asideFolder().resolve("2")));
            assertThat(folder.asideFolder().resolve("1/1")).isNotEmptyDirectory();
        }
    }

    @Test
    void noneIsDeletedBeforeTheMemberHasCaughtUp() throws IOException {
        CatalogFolder folder = new CatalogFolder(root);

        shelveEmptyCopies(folder, List.of(peer("a")));

        assertThat(folder.shelved()).hasSize(21);
    }

    private static void shelveEmptyCopies(CatalogFolder folder, List<Peer> members) throws IOException {
        for (int i = 0; i < 21; i++) {
            folder.join(TestGroup.roster(new Group(1, members)));
            folder.setAside();
        }
    }

    @Test
    void aRecoverySupersedesAnEarlierOneFromAnotherCopy() throws Exception {
        assertTheLastRecoveryPrevails(1, RecoveryNote.NONE);
    }

    @Test
    void aRecoverySupersedesTwoRecentOnesThatItsCopyHasMissed() throws Exception {
        assertTheLastRecoveryPrevails(2, RecoveryNote.NONE);
    }

    @Test
    void aCopyWithHigherTermsGivesWayToALaterRecoveryAndCanJoinIt() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            RecoveryNote note = note(0);
            for (int recovery = 0; recovery < 2; recovery++) {
                group.stop("a");
                group.wipe("a");
                group.start("a");
                new CatalogAdmin(group.network.join("operator"), group.peers(), note).recover(List.of(), true);
                group.put("job", "given up");
            }
            group.stop("a");
            TestGroup.awaitClock(Instant.now().getEpochSecond());
            group.start("x");
            List<Peer> members = group.admin().recover(List.of(peer("x")), true).members();
            group.put("job", "kept");

            group.start("a");
            awaitTrue(() -> !group.member("a").isMember() || !group.member("x").isMember());

            assertThat(group.get("job")).isEqualTo("kept");
            group.admin(members).add(peer("a"));
            group.awaitAllCaughtUp();
            group.stop(List.of("a", "x"));
            group.start(List.of("a", "x"));
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aRecoverySupersedesAllThatItsOperatorHasNoted() throws Exception {
        // After one by a clock that was fast, the clock ranks none.
        assertTheLastRecoveryPrevails(
                2, note(Generations.after(List.of(), Instant.now().plus(Duration.ofDays(1)))));
    }

    private static RecoveryNote note(long first) {
        return new RecoveryNote() {
            private long last = first;

            @Override
            public long read() {
                return last;
            }

            @Override
            public void write(long generation) {
                last = generation;
            }
        };
    }

    private void assertTheLastRecoveryPrevails(int missed, RecoveryNote note) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop(group.names);
            long generation = recoverOnly(group, note, List.of("a", "b"));
            for (int recovery = 0; recovery < missed; recovery++) {
                generation = recoverOnly(group, note, List.of("a"));
            }

            assertThat(recoverOnly(group, note, List.of("b"))).isGreaterThan(generation);
        }
    }

    /** Starts some stopped nodes, recovers them, adds a member that is then lost, and returns their generation. */
    private static long recoverOnly(TestGroup group, RecoveryNote note, List<String> names) throws Exception {
        group.start(names);
        names.forEach(name -> TestGroup.await(() -> group.standing(name)));
        new CatalogAdmin(group.network.join("operator"), group.peers(), note).recover(List.of(), false);
        MemberStanding recovered = TestGroup.await(() -> group.standing(names.getFirst()));
        group.add("spare-of-" + names.getFirst() + recovered.group().generation());
        long term = TestGroup.await(() -> group.standing(names.getFirst())).term();
        group.stop(group.runningNames());
        TestGroup.awaitClock(term - recovered.roster().origin().headStart() + 1);
        return recovered.group().generation();
    }
}
