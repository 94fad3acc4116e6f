package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.reachline.catalog.protocol.RestartPermit;
import org.reachline.testing.KnownIssue;

/** The named members a, b and c have grown by the workers v and w. The worker x, if there is one, is the witness. */
class GrownCatalogTest {
    @TempDir
    Path root;

    @Test
    @StdIo
    void imagesOfBothAppointedMembersDenyNothingWhileAThirdStaysAway(StdErr log) throws IOException {
        try (TestGroup group = grownGroup("x")) {
            group.backUpInTurn(List.of("v", "w"));
            group.stop(List.of("b", "c"));
            group.put("job", "acknowledged");
            group.cutPower();
            group.restoreAsImage("v");
            group.restoreAsImage("w");

            group.start(List.of("b", "c", "v", "w", "x"));

            awaitTrue(() -> !group.leads().isEmpty() || log.capturedString().contains("x knows of later writes"));
            assertThat(group.leads()).as("the leads that would deny the job").isEmpty();
            group.start("a");
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    @StdIo
    void theOthersDoNotStartAfterARecoveryOnOneMemberThatReachedTheWitness(StdErr log) throws Exception {
        try (TestGroup group = grownGroup("x")) {
            recoverOnOneMemberAndRestartTheOthers(group, List.of("b", "c", "v", "w"));

            awaitTrue(() -> !group.leads().isEmpty()
                    || group.member("b").isFormerMember()
                    || log.capturedString().contains("the witness x"));
            assertThat(group.leads()).as("the leads that would deny the job").isEmpty();
            group.start("a");
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    @KnownIssue(
            because = "the others see a power cut that one member has not survived, and that one sees their loss",
            failsWith = "the recovered catalog's job")
    void theOthersDenyNothingAfterARecoveryThatReachedNoFurtherNode() throws Exception {
        try (TestGroup group = grownGroup("x")) {
            recoverOnOneMemberAndRestartTheOthers(group, List.of("b", "c", "v", "w", "x"));

            assertThat(group.get("job")).as("the recovered catalog's job").isEqualTo("acknowledged");
        }
    }

    @Test
    @KnownIssue(
            because = "the named members may write once all workers are lost, and all that could tell went back",
            failsWith = "the write of the named members")
    void imagesOfMostNamedMembersDenyNothingWhileTheThirdStaysAway() throws IOException {
        try (TestGroup group = grownGroup("x")) {
            group.backUpInTurn(List.of("a", "b"));
            group.stop(List.of("v", "w", "x"));
            group.put("job", "acknowledged");
            group.cutPower();
            group.restoreAsImage("a");
            group.restoreAsImage("b");

            group.start(List.of("a", "b", "v", "w", "x"));

            assertThat(group.get("job")).as("the write of the named members").isEqualTo("acknowledged");
        }
    }

    @Test
    void fourOfFiveStartWithoutAWitness() throws IOException {
        try (TestGroup group = grownGroup()) {
            group.put("job", "acknowledged");
            group.cutPower();

            group.start(List.of("b", "c", "v", "w"));

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void withoutAWitnessTwoMembersMayBeLostOneAfterTheOther() throws IOException {
        try (TestGroup group = grownGroup()) {
            group.stop("b");
            awaitTrue(() -> group.leads().values().stream()
                    .anyMatch(lead -> lead.get(RestartPermit.KEY).isEmpty() && TestGroup.succeeds(lead.confirm())));

            group.stop("c");

            group.put("job", "acknowledged");
        }
    }

    @Test
    @KnownIssue(
            because = "the two silent members may be starting the catalog with images of two of the others",
            failsWith = "the write of a bare majority")
    void withoutAWitnessTwoMembersMayBeLostAtOnce() throws IOException {
        try (TestGroup group = grownGroup()) {
            String leader = group.leader();

            group.stop(group.except(leader).subList(0, 2));

            assertThat(await(group.member(leader)::lead).confirm())
                    .as("the write of a bare majority")
                    .succeedsWithin(Duration.ofSeconds(2));
        }
    }

    private static void recoverOnOneMemberAndRestartTheOthers(TestGroup group, List<String> down) throws Exception {
        group.stop(down);
        group.admin().recover(List.of(), false);
        group.put("job", "acknowledged");
        group.cutPower();
        group.start(List.of("b", "c", "v", "w", "x"));
    }

    private TestGroup grownGroup(String... witnesses) throws IOException {
        TestGroup group = new TestGroup(root, 3);
        group.awaitAllCaughtUp();
        group.start(List.of("v", "w"));
        group.healFromNowOn();
        group.awaitMembers("a", "b", "c", "v", "w");
        group.start(List.of(witnesses));
        awaitTrue(() -> group.awaitPermit().witnesses().size() == witnesses.length);
        group.awaitPermit().members().names().forEach(group::awaitCaughtUp);
        group.awaitListStored();
        return group;
    }
}
