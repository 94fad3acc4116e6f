package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.reachline.catalog.protocol.RestartPermit;

/** All machines restart, and the member e stays away. The worker w is the witness. */
class PowerCutTest {
    private static final List<String> RETURNING = List.of("a", "b", "c", "d", "w");

    @TempDir
    Path root;

    @Test
    void fourOfFiveServeWithoutEndingTokensAndTheFifthRejoins() throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            group.put("job", "acknowledged");
            cutPower(group);

            group.start(RETURNING);

            assertThat(group.get("job")).isEqualTo("acknowledged");
            group.put("later", "acknowledged");
            group.start("e");
            group.awaitCaughtUp("e");
            cutPower(group);
            group.start(group.names);
            assertThat(group.get("later")).isEqualTo("acknowledged");
            assertThat(HistoryGaps.of(await(group.member(group.leader())::lead)))
                    .isEmpty();
        }
    }

    @Test
    void groupsThatOnlyTheAbsentMemberRemembersNeverOutrankTheOneFoundedWithoutIt() throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            cutPower(group);
            for (String name : group.except("e")) {
                group.backUp(name);
            }
            // Only e will remember these two foundings. The images of c and d stand for members that they never
            // reached.
            group.stopHealing();
            for (int founding = 0; founding < 2; founding++) {
                group.start(group.names);
                group.names.forEach(group::awaitCaughtUp);
                cutPower(group);
            }
            for (String name : group.except("e")) {
                group.restoreAsImage(name);
            }
            group.start(RETURNING);
            group.put("link/0", "acknowledged");
            cutPower(group);

            group.start(group.names);

            assertThat(group.get("link/0")).as("a key that is never merged").isEqualTo("acknowledged");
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
    void aWitnessThatWasRestoredFromABackupShowsNothing(StdErr log) throws IOException {
        try (TestGroup group = witnessedGroup(5)) {
            writeOnlyToTwoOlderImagesAndTheAbsentMember(group);
            group.restore("w");

            group.start(RETURNING);

            awaitTrue(() -> log.capturedString().contains("the witness w is silent too, or has lost its disk"));
            assertThat(group.leads()).isEmpty();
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
            cutPower(group);
            group.start("a");

            group.admin().recover(List.of(), false);

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    /** The members c and d lag, and a and b go back to images from before the write. The witness has a backup from then too. */
    private static void writeOnlyToTwoOlderImagesAndTheAbsentMember(TestGroup group) throws IOException {
        group.backUp("w");
        for (String name : List.of("a", "b")) {
            group.stop(name);
            group.backUp(name);
            group.start(name);
            group.names.forEach(group::awaitCaughtUp);
        }
        group.stop(List.of("c", "d"));
        group.put("job", "acknowledged");
        cutPower(group);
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

    private static void cutPower(TestGroup group) {
        group.stop(group.runningNames());
    }
}
