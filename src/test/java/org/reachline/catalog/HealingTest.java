package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.transport.Peer;

/** The leader changes the members by itself. Each node has a machine of its own. */
class HealingTest {

    @TempDir
    Path root;

    @Test
    void aSilentMemberIsReplacedByAWorkerUntilItReturnsAndStaysNamed() throws IOException {
        try (TestGroup group = withStandInForA()) {
            assertThat(group.named()).containsExactly("a", "b", "c");
            group.put("later", "acknowledged");

            group.start("a");

            group.awaitMembers("a", "b", "c");
            assertThat(List.of(group.get("job"), group.get("later"))).containsOnly("acknowledged");
        }
    }

    @Test
    void aStandInThatIsLostAsSoonAsItIsAMemberStopsNothing() throws IOException {
        try (TestGroup group = withWorkers(5, "w")) {
            group.stop(List.of("a", "b"));
            RunStanding joined =
                    await(() -> group.run("c").filter(run -> run.members().contains(peer("w"))));
            group.stop("w");

            assertThat(joined.members().members()).hasSize(5);
            group.put("job", "acknowledged");
        }
    }

    @Test
    void aWorkerThatCannotWriteTakesNobodysPlace() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.start("v");
            awaitTrue(() -> group.standing("v")
                    .filter(node -> node.hasStored(new Group(group.peers())))
                    .isPresent());
            disks.fail(List.of("v"), Set.of(FaultyDisks.Operation.WRITE), 1);
            group.healFromNowOn();
            group.stop("a");
            awaitTrue(() -> disks.errors() > 0);
            assertThat(group.awaitRun(group.leader()).invited().names()).isEqualTo(group.names);

            group.start("w");

            group.awaitMembers("b", "c", "w");
        }
    }

    @Test
    void aStandInGivesItsPlaceUpWhenAllNodesStopSoTheNamedMembersStartAlone() throws IOException {
        try (TestGroup group = withStandInForA()) {
            awaitTrue(group.member("b")::mayBeNeededForHandOver);

            group.leaving.addAll(group.runningNames());
            group.awaitMembers("b", "c");
            awaitTrue(() -> !group.member("b").isNeededForHandOver());
            group.cutPower();

            group.start(List.of("b", "c"));
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void aStandInThatIsDrainedIsNeededUntilItIsNoMember() throws IOException {
        try (TestGroup group = withStandInForA()) {
            String leader = group.leader();
            assertThat(await(group.member(leader)::lead).needs("w")).isTrue();

            group.leaving.add("w");

            awaitTrue(() -> group.leads().values().stream().anyMatch(lead -> !lead.needs("w")));
            group.cutPower();
            group.start(List.of("b", "c"));
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void aStandInThatLeadsStaysUntilItsSuccessorHasStoredTheListWithoutIt() throws IOException {
        try (TestGroup group = withStandInForA()) {
            for (String leader = group.leader(); !leader.equals("w"); leader = group.leader()) {
                String former = leader;
                group.network.isolate(former);
                awaitTrue(() -> group.leads().keySet().stream().anyMatch(name -> !name.equals(former)));
                group.network.heal();
                group.awaitAllCaughtUp();
            }
            group.leaving.add("w");
            awaitTrue(() -> group.run("w").isEmpty());

            awaitTrue(() -> !group.member("w").isNeededForHandOver());

            group.cutPower();
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void aNamedMemberGetsItsPlaceBackThoughItIsDrained() throws IOException {
        try (TestGroup group = withStandInForA()) {
            group.leaving.add("a");

            group.start("a");

            group.awaitMembers("a", "b", "c");
        }
    }

    @Test
    void membersThatHaveLostTheirLastListDoNotStartOnTheOperatorsWord() throws IOException {
        try (TestGroup group = withStandInForA()) {
            group.stop("b");
            group.put("later", "acknowledged");
            group.cutPower();
            TestGroup.flipByte(group.folder("b").resolve("members"), 20);
            group.start(List.of("a", "b"));

            assertThatThrownBy(group.admin()::restart).hasMessageContaining("may lack its last jobs");
        }
    }

    @Test
    void aColdStartWithoutTheStandInNeedsOnlyTheOperatorsWord() throws Exception {
        try (TestGroup group = withStandInForA()) {
            group.cutPower();
            group.start(group.names);

            assertThat(group.admin().restart()).containsExactly(peer("w"));

            group.awaitMembers("a", "b", "c");
            assertThat(group.get("job")).isEqualTo("acknowledged");
            assertThat(group.gaps()).isEmpty();
        }
    }

    @Test
    void theOperatorMayReplaceAMemberThatTheLeaderHasReplacedAndItsReturnThenChangesNothing() throws Exception {
        try (TestGroup group = withStandInForA()) {
            assertThat(group.replace("a", "x")).map(Peer::name).containsExactly("b", "c", "x");

            group.awaitMembers("b", "c", "x");
            assertThat(group.named()).containsExactly("b", "c", "x");
        }
    }

    @Test
    void theOperatorMayNameTheStandInAsASuccessor() throws Exception {
        try (TestGroup group = withStandInForA()) {
            assertThat(group.admin().replace("a", peer("w"))).map(Peer::name).containsExactly("b", "c", "w");

            assertThat(group.named()).containsExactly("b", "c", "w");
        }
    }

    @Test
    void aNamedMemberCannotSucceedADisplacedOneNorIsAStandInReplaced() throws IOException {
        try (TestGroup group = withStandInForA()) {
            group.start("x");

            assertThatThrownBy(() -> group.admin().replace("a", peer("b"))).hasMessageContaining("a member already");
            assertThatThrownBy(() -> group.admin().replace("w", peer("x"))).hasMessageContaining("only stands in");
            assertThat(group.named()).containsExactly("a", "b", "c");
        }
    }

    @Test
    void aRunningMemberThatIsReplacedIsNamedNoMoreThoughItComesToStandIn() throws Exception {
        try (TestGroup group = withStandInForA()) {
            assertThat(group.replace("b", "x")).map(Peer::name).containsExactly("a", "c", "x");
            group.stop("w");
            group.awaitMembers("b", "c", "x");

            assertThat(group.admin().replace("b", peer("x"))).map(Peer::name).containsExactly("a", "c", "x");
            assertThat(group.named()).containsExactly("a", "c", "x");
        }
    }

    @Test
    void theMembersForTheConnectionFileHaveNoStandIn() throws Exception {
        try (TestGroup group = withStandInForA()) {
            assertThat(group.add("x")).map(Peer::name).containsExactly("a", "b", "c", "x");
        }
    }

    @Test
    void aWorkerThatHasStoodInStaysWhenTheOperatorAddsIt() throws Exception {
        try (TestGroup group = withStandInForA()) {
            group.start("a");
            group.awaitMembers("a", "b", "c");

            group.admin().add(peer("w"));

            assertThat(group.named()).containsExactly("a", "b", "c", "w");
        }
    }

    @Test
    void aRestoreGoesOnWithTheNamedMembersAndPromotesNoStandIn() throws Exception {
        try (TestGroup group = withStandInForA()) {
            group.cutPower();
            group.backUp("b");
            for (String name : List.of("a", "c", "w")) {
                group.wipe(name);
            }
            group.restore("b");
            group.start(List.of("a", "b", "c", "w"));

            assertThat(group.recoverFromTheseDisks(group.peers()).members()).isEqualTo(group.peers());

            group.awaitMembers("a", "b", "c");
            assertThat(group.named()).containsExactly("a", "b", "c");
            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void aChangeOfSecretWaitsForNoNodeOfTheFileThatHasLeftTheMembers() throws IOException {
        try (TestGroup group = withStandInForA()) {
            group.cutPower();

            for (String name : List.of("b", "c", "w")) {
                group.start(name, new Listing("another certificate", group.peers()));
            }

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    private TestGroup withStandInForA() throws IOException {
        TestGroup group = withWorkers(3, "w");
        group.put("job", "acknowledged");
        group.stop("a");
        group.awaitMembers("b", "c", "w");
        group.awaitListStored();
        group.awaitAllCaughtUp();
        return group;
    }

    private TestGroup withWorkers(int members, String... workers) throws IOException {
        TestGroup group = new TestGroup(root, members);
        group.awaitAllCaughtUp();
        group.start(List.of(workers));
        group.healFromNowOn();
        return group;
    }
}
