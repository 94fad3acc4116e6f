package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.RestartPermit;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.MemoryNetwork;

/** All machines restart, and the member e stays away. The worker w is the witness. */
class PowerCutTest {
    private static final List<String> RETURNING = List.of("a", "b", "c", "d", "w");

    @TempDir
    Path root;

    @Test
    void fourOfFiveServeWithoutEndingTokensAndTheFifthRejoins() throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.put("job", "acknowledged");
            group.cutPower();

            group.start(RETURNING);

            assertThat(group.get("job")).isEqualTo("acknowledged");
            group.put("later", "acknowledged");
            group.start("e");
            group.awaitCaughtUp("e");
            group.cutPower();
            group.start(group.names);
            assertThat(group.get("later")).isEqualTo("acknowledged");
            assertThat(HistoryGaps.of(await(group.member(group.leader())::lead)))
                    .isEmpty();
        }
    }

    @Test
    void groupsThatOnlyTheAbsentMemberRemembersNeverOutrankTheOneFoundedWithoutIt() throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.cutPower();
            for (String name : group.except("e")) {
                group.backUp(name);
            }
            // Only e will remember these two foundings. The images of c and d stand for members that they never
            // reached.
            group.stopHealing();
            for (int founding = 0; founding < 2; founding++) {
                group.start(group.names);
                group.names.forEach(group::awaitCaughtUp);
                group.cutPower();
            }
            for (String name : group.except("e")) {
                group.restoreAsImage(name);
            }
            group.start(RETURNING);
            group.put("link/0", "acknowledged");
            group.cutPower();

            group.start(group.names);

            assertThat(group.get("link/0")).as("a key that is never merged").isEqualTo("acknowledged");
        }
    }

    /** A founding that only the absent member remembers leaves just such a serial on the witness. */
    @Test
    void aGroupFoundedWithoutAMemberOutranksEverySerialThatItsWitnessHasReserved() throws Exception {
        try (TestGroup group = witnessedGroup(5)) {
            long reserved = new CatalogRequest.Reserve(group.awaitPermit().number(), 7 * GroupId.LEAP)
                    .call(group.network.join("founder"), MemoryNetwork.peer("w"), Duration.ofMinutes(1));
            group.stop(List.of("d", "e"));
            group.put("job", "attested");
            group.cutPower();

            group.start(RETURNING);

            assertThat(group.awaitRun(group.leader()).group().serial()).isGreaterThan(reserved);
        }
    }

    @Test
    @StdIo
    void anEmptyDiskDoesNotCountAmongTheMembersThatHaveReturned(StdErr log) throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.cutPower();
            group.wipe("d");

            group.start(RETURNING);

            awaitTrue(() -> !group.leads().isEmpty() || log.capturedString().contains("their own, sound disks"));
            assertThat(group.leads()).isEmpty();
        }
    }

    @Test
    @StdIo
    void membersThatARecoveryGaveUpDoNotStartWithAWitnessThatKnowsOfIt(StdErr log) throws Exception {
        try (TestGroup group = witnessedGroup(5)) {
            group.stop(group.except("e"));
            List<Peer> recovered = group.admin().recover(List.of(), false).members();
            group.put("job", "acknowledged");
            group.stop("w");
            group.start("w", recovered);
            awaitTrue(() -> group.member("w").listedMembers().equals(recovered));
            group.stop("e");

            group.start(group.except("e"));

            awaitTrue(() -> !group.leads().isEmpty() || log.capturedString().contains("the witness w"));
            assertThat(group.leads()).as("the leads that would deny the job").isEmpty();
        }
    }

    @Test
    void aWitnessThatStopsBesideABareMajorityIsReleasedFirst() throws IOException {
        try (TestGroup group = witnessedGroup(3)) {
            group.stop(group.except(group.leader()).getFirst());

            group.leaving.add("w");
            assertThat(group.member("w").mayBeNeededForHandOver()).isTrue();
            awaitTrue(() -> group.leads().values().stream()
                    .anyMatch(lead -> lead.get(RestartPermit.KEY).isEmpty()));
            awaitTrue(() -> !group.member("w").isNeededForHandOver());
            group.stop("w");

            group.put("job", "acknowledged");
        }
    }

    @Test
    void aWitnessThatStopsWhileItIsBeingMadeAMemberIsReleasedFirst() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = witnessedGroup(3)) {
            Path note = group.folder("w").resolve("attested");
            disks.hang((_, file) -> file.startsWith(group.folder("w")) && !file.startsWith(note));
            try {
                group.stop(group.except(group.leader()).getFirst());
                awaitTrue(() -> group.awaitRun(group.leader()).joining() != null);

                group.leaving.add("w");

                awaitTrue(() -> group.leads().values().stream()
                        .anyMatch(lead -> lead.get(RestartPermit.KEY).isEmpty()));
                assertThat(group.awaitRun(group.leader()).joining())
                        .as("the node that is still being added")
                        .isNotNull();
            } finally {
                disks.mend();
            }
        }
    }

    @Test
    @KnownIssue(
            because = "a member and a witness that are silent may be starting the catalog with an image of the other",
            failsWith = "the write of a bare majority")
    void aBareMajorityWritesOnWithoutItsLastWitness() throws IOException {
        try (TestGroup group = witnessedGroup(3)) {
            String leader = group.leader();

            group.stop(List.of("w", group.except(leader).getFirst()));

            assertThat(await(group.member(leader)::lead).confirm())
                    .as("the write of a bare majority")
                    .succeedsWithin(Duration.ofSeconds(5));
        }
    }

    @Test
    @StdIo
    @KnownIssue(
            because = "a write may be only on the two appointed members, and on a named one that is now an older image",
            failsWith = "the leads of the named members")
    void theNamedMembersStartWithoutBothAppointedOnes(StdErr log) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.start(List.of("v", "w"));
            group.healFromNowOn();
            group.awaitMembers("a", "b", "c", "v", "w");
            group.awaitPermit();
            group.awaitListStored();
            group.cutPower();

            group.start(group.names);

            awaitTrue(() -> !group.leads().isEmpty() || log.capturedString().contains("No answer from"));
            assertThat(group.leads()).as("the leads of the named members").isNotEmpty();
        }
    }

    @Test
    void theyStartThoughTheLeaderLostItsNetworkBeforeItsPower() throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.put("job", "acknowledged");
            String leader = group.leader();
            String absent = group.except(leader).getFirst();
            group.runningNames().forEach(group.network::leave);
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            group.cutPower();

            group.start(group.except(absent));
            group.start("w");

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void oneOfThreeMayRestartWhileAnotherIsDead() throws IOException {
        try (TestGroup group = witnessedGroup(3)) {
            group.stop("a");
            group.put("job", "acknowledged");
            group.stop("b");

            group.start("b");

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    @StdIo
    void theyWaitIfTheWitnessKnowsOfAWriteThatTwoImagesHaveLost(StdErr log) throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.backUpInTurn(List.of("a", "b"));
            writeOnlyToTwoOlderImagesAndTheAbsentMember(group);

            group.start(RETURNING);

            awaitTrue(() -> log.capturedString().contains("the witness w knows of later writes"));
            assertThat(group.leads()).isEmpty();
            group.start("e");
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    @StdIo
    void theyWaitIfAllThatReturnAreImagesThoughTheWriteNeededNoWitness(StdErr log) throws IOException {
        try (TestGroup group = witnessedGroup(3)) {
            group.backUpInTurn(List.of("a", "b"));
            group.put("job", "acknowledged");
            group.awaitWitnessed();
            group.cutPower();
            group.restoreAsImage("a");
            group.restoreAsImage("b");

            group.start(List.of("a", "b", "w"));

            awaitTrue(() -> !group.leads().isEmpty() || log.capturedString().contains("w knows of later writes"));
            assertThat(group.leads()).as("the leads that would deny the job").isEmpty();
            group.start("c");
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void aWitnessThatCannotWriteIsGivenUpBeforeAWriteNeedsIt() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = witnessedGroup(3)) {
            Path note = group.folder("w").resolve("attested");
            disks.hang((operation, file) -> operation == FaultyDisks.Operation.FORCE && file.startsWith(note));
            try {
                group.put("early", "acknowledged");
                awaitTrue(() -> group.leads().values().stream()
                        .anyMatch(lead -> lead.get(RestartPermit.KEY).isEmpty()));

                group.stop("a");

                group.put("job", "acknowledged");
            } finally {
                disks.mend();
            }
        }
    }

    @Test
    @StdIo
    void aWitnessThatWasRestoredFromABackupShowsNothing(StdErr log) throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.backUpInTurn(List.of("a", "b"));
            group.awaitWitnessed();
            group.backUp("w");
            writeOnlyToTwoOlderImagesAndTheAbsentMember(group);
            group.restore("w");

            group.start(RETURNING);

            awaitTrue(() -> log.capturedString().contains("the witness w is silent too, or has lost its disk"));
            assertThat(group.leads()).isEmpty();
        }
    }

    @Test
    @KnownIssue(
            because = "all that could tell went back with the disks, or is away",
            failsWith = "the write since the images")
    void imagesOfTwoMembersAndTheWitnessDenyNothingWhileAThirdStaysAway() throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.backUpInTurn(List.of("a", "b"));
            group.awaitWitnessed();
            // A link keeps the file's identity, as an image does.
            Path note = Folders.list(group.folder("w").resolve("attested")).getFirst();
            Path image = Files.createLink(root.resolve("note"), note);
            writeOnlyToTwoOlderImagesAndTheAbsentMember(group);
            Folders.deleteIfExists(note.getParent());
            Files.createDirectories(note.getParent());
            Files.move(image, note);

            group.start(RETURNING);

            assertThat(group.get("job")).as("the write since the images").isEqualTo("acknowledged");
        }
    }

    @Test
    void aHastyRecoveryWaitsForTheMembersToStartByThemselvesAndEndsNoToken() throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.cutPower();
            group.start(RETURNING);
            RETURNING.forEach(name -> await(() -> group.standing(name)));

            assertThatThrownBy(() -> group.admin().recover(List.of(), false)).hasMessageContaining("needs no recovery");

            assertThat(HistoryGaps.of(await(group.member(group.leader())::lead)))
                    .isEmpty();
        }
    }

    @Test
    void aWriteToABareMajorityWaitsForAWitness() throws IOException {
        try (TestGroup group = witnessedGroup(3)) {
            String leader = group.leader();
            group.network.isolate("w");
            group.network.isolate(group.except(leader).getFirst());

            CompletableFuture<Void> write = await(group.member(leader)::lead).confirm();

            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            assertThat(write).isNotCompleted();
            group.network.heal();
            group.put("job", "acknowledged");
        }
    }

    @Test
    void aMajorityIsEnoughAgainOnceTheWitnessHasGone() throws IOException {
        try (TestGroup group = witnessedGroup(3)) {
            group.stop("w");
            awaitTrue(() -> group.leads().values().stream()
                    .anyMatch(lead -> lead.get(RestartPermit.KEY).isEmpty()));

            group.stop("a");

            group.put("job", "acknowledged");
        }
    }

    @Test
    void aRecoveryNeedsNoWitness() throws Exception {
        try (TestGroup group = witnessedGroup(3)) {
            group.put("job", "acknowledged");
            group.awaitCaughtUp("a");
            group.cutPower();
            group.start("a");

            group.admin().recover(List.of(), false);

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    /** The members c and d lag, and a and b go back to their backups from before the write. */
    private static void writeOnlyToTwoOlderImagesAndTheAbsentMember(TestGroup group) throws IOException {
        group.stop(List.of("c", "d"));
        group.put("job", "acknowledged");
        group.cutPower();
        group.restoreAsImage("a");
        group.restoreAsImage("b");
    }

    private TestGroup witnessedGroup(int members) throws IOException {
        TestGroup group = new TestGroup(root, members);
        group.awaitAllCaughtUp();
        group.start("w");
        group.healFromNowOn();
        assertThat(group.awaitPermit().witnesses()).hasSize(1);
        group.names.forEach(group::awaitCaughtUp);
        return group;
    }
}
