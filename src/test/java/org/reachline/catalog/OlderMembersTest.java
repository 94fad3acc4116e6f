package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.transport.Peer;

/** A log or a disk that names earlier members costs none of the present members' writes. */
class OlderMembersTest {
    private static final int LONG_LOG_WRITES = 24;
    private static final MemberTuning NO_SNAPSHOTS = new MemberTuning(TestGroup.QUICK.electionTimeout(), 64 << 20);

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstMemberDoesNotLeadOnTheStartOfTheLog(boolean restarts) throws Exception {
        try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
            writeALongLog(group);
            group.add("b");
            group.put("job", "kept");
            cutOffWhileItCatchesUp(group, "a", List.of("b"));
            if (restarts) {
                group.stop("a");
                group.start("a");
            }

            group.assertNoLeadOn(List.of("a"));
            assertThat(await(() -> group.standing("a")).roster().group().names())
                    .containsExactly("a", "b");
            group.network.heal();
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aMemberThatIsCatchingUpCallsInNoFormerMembers() throws Exception {
        try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
            writeALongLog(group);
            group.replace("b", "d");
            group.replace("c", "e");
            group.put("job", "kept");
            group.awaitCaughtUp("d");
            group.awaitCaughtUp("e");
            for (String former : List.of("b", "c")) {
                group.stop(former);
                group.wipe(former);
                group.start(former);
            }
            cutOffWhileItCatchesUp(group, "a", List.of("d", "e"));

            group.assertNoLeadOn(List.of("a"));

            assertThat(group.member("a").members()).containsExactly(peer("a"), peer("d"), peer("e"));
            assertThat(group.member("b").isMember()).isFalse();
            group.network.heal();
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aThirdMemberTakesALogThatStartsWithOne() throws Exception {
        try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
            writeALongLog(group);

            assertThat(group.add("b", "c")).hasSize(3);
            assertThat(CopyFiles.aside(group, "c")).doesNotExist();
        }
    }

    @Test
    void aLogThatIsCutBeforeTheOthersJoinedWaitsForThem() throws Exception {
        try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
            group.put("early", "rotten");
            group.add("b", "c");
            group.put("job", "kept");
            group.stop(group.runningNames());
            CopyFiles.damage(group, "a", "rotten");

            group.start("a");
            group.assertStalls();

            group.start(List.of("b", "c"));
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void olderDisksWaitForTheMembersOfTheConnectionFile(int older) throws Exception {
        try (TestGroup group = new TestGroup(root, older)) {
            List<Peer> members = growAndBringBackTheOlderDisks(group);
            for (String name : group.names) {
                group.start(name, members);
            }
            group.assertStalls();
            assertTheNewMembersPrevail(group, members, "job");
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void olderDisksThatHaveElectedALeaderGiveWay(int older) throws Exception {
        try (TestGroup group = new TestGroup(root, older)) {
            List<Peer> members = growAndBringBackTheOlderDisks(group);
            group.start(group.names);
            group.put("job", "of a second catalog");
            group.put("second", "merged");
            assertTheNewMembersPrevail(group, members, "second");
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @Test
    void anOlderDiskStopsServingForGoodOnceItHasHeardOfNewerMembers() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            List<Peer> members = growAndBringBackTheOlderDisks(group);
            group.start("a");
            group.put("job", "of a second catalog");

            group.start("new-0", members);
            awaitTrue(() -> group.leads().isEmpty());
            group.stop("new-0");
            group.assertStalls();

            group.start("new-0", members);
            await(() -> group.standing("new-0"));
            assertThat(group.admin(members).recover(List.of(), false).sources()).contains(peer("new-0"));
            assertThat(group.get("only-new")).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyMembersBackupGivesWayToASecondMember(boolean formedAgain) throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.add("b");
            group.put("job", "new");
            TestGroup.awaitClock(group.awaitRun("a").term());
            group.stop("a");
            if (formedAgain) {
                group.wipe("a");
                CatalogMember.form(group.folder("a"), TestGroup.listing(group.peers()));
            } else {
                group.restore("a");
            }

            group.start("a");

            awaitTrue(() -> group.member("a").members().size() == 2);
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @Test
    void aMemberThatMissedTwoReplacementsNeedsNoNewConnectionFile() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("a");
            group.replace("b", "d");
            group.replace("c", "e");
            group.stop(List.of("b", "c"));

            group.start("a");

            awaitTrue(() -> group.member("a").caughtUp());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoReplacedMembersAndAnEmptyDiskDoNotTakeOver(boolean hasNewFile) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "old");
            group.awaitAllCaughtUp();
            group.stop("c");
            group.replace("b", "d");
            List<Peer> members = group.replace("c", "e");
            group.put("only-new", "kept");
            group.awaitCaughtUp("d");
            group.awaitCaughtUp("e");
            group.stop(group.runningNames());
            group.wipe("a");
            group.wipe("b");

            group.start("a", hasNewFile ? members : group.peers());
            group.start(List.of("b", "c"));
            group.assertStalls();

            group.start(List.of("d", "e"));
            awaitTrue(() -> !group.member("b").isMember() && !group.member("c").isMember());
            assertThat(group.get("only-new")).isEqualTo("kept");
        }
    }

    @Test
    void aConnectionFileThatNamesDeadFormerMembersStallsNobody() throws Exception {
        try (TestGroup group = new TestGroup(root, 2)) {
            group.put("job", "kept");
            group.replace("a", "c");
            group.replace("b", "d");
            group.awaitCaughtUp("c");
            group.awaitCaughtUp("d");
            group.stop(group.runningNames());
            group.wipe("c");

            group.start(List.of("c", "d"));

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    /** The log is sent in many pieces, of which the first names a single member. */
    private static void writeALongLog(TestGroup group) {
        for (int i = 0; i < LONG_LOG_WRITES; i++) {
            group.put("filler", "x".repeat(700_000));
        }
    }

    /** Empties a member's disk, and tries until only a part of the long log has arrived. */
    private static void cutOffWhileItCatchesUp(TestGroup group, String name, List<String> others) throws IOException {
        do {
            group.network.heal();
            group.awaitCaughtUp(name);
            group.stop(name);
            group.wipe(name);
            group.start(name);
            await(() -> group.run(name).filter(run -> run.last().index() > 0));
            others.forEach(other -> group.network.cut(other, name));
        } while (group.awaitRun(name).last().index() > LONG_LOG_WRITES - 6);
    }

    /** Leaves all stopped, and the first members a minority with images of their disks from before the others joined. */
    private static List<Peer> growAndBringBackTheOlderDisks(TestGroup group) throws IOException, InterruptedException {
        group.put("job", "old");
        group.stop(group.names);
        for (String name : group.names) {
            group.backUp(name);
        }
        group.start(group.names);
        List<Peer> members = List.of();
        for (int i = 0; i <= group.names.size(); i++) {
            members = group.add("new-" + i);
        }
        group.put("job", "new");
        group.put("only-new", "kept");
        group.awaitAllCaughtUp();
        TestGroup.awaitClock(group.awaitRun("a").term());
        group.stop(group.runningNames());
        for (String name : group.names) {
            group.restoreAsImage(name);
        }
        return members;
    }

    private static void assertTheNewMembersPrevail(TestGroup group, List<Peer> members, String olderKey)
            throws IOException {
        List<String> added = members.stream()
                .map(Peer::name)
                .filter(name -> !group.names.contains(name))
                .toList();
        for (String name : added) {
            group.start(name, members);
        }
        awaitTrue(() -> group.names.stream()
                .allMatch(name -> group.member(name).members().equals(members)));
        assertThat(group.get("only-new")).isEqualTo("kept");
        assertThat(group.get(olderKey)).isNotEqualTo("absent");
    }
}
