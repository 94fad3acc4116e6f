package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

/** The leader changes the members by itself. Each node has a machine of its own. */
class HealingTest {
    @TempDir
    Path root;

    @Test
    void aSilentMemberIsReplacedByAWorkerUntilItReturns() throws IOException {
        try (TestGroup group = withWorkers(3, "w")) {
            group.put("job", "acknowledged");
            group.stop("a");
            group.awaitMembers("b", "c", "w");
            group.put("later", "acknowledged");

            group.start("a");
            group.awaitMembers("a", "b", "c");

            assertThat(List.of(group.get("job"), group.get("later"))).containsOnly("acknowledged");
            assertThat(group.awaitPermit().witnesses()).map(Peer::name).containsExactly("w");
        }
    }

    @Test
    void threeMembersGrowToFiveAndOutliveTheLossOfAllWorkersAtOnce() throws IOException {
        try (TestGroup group = withWorkers(3, "v", "w", "x")) {
            group.awaitMembers("a", "b", "c", "v", "w");
            awaitTrue(() -> !group.awaitPermit().witnesses().isEmpty());

            group.stop(List.of("v", "w", "x"));
            group.put("job", "acknowledged");
            group.awaitMembers("a", "b", "c");
            group.stop("a");

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    void appointedMembersGiveTheirPlacesUpWhenAllNodesStopSoTheNamedOnesStartAlone() throws IOException {
        try (TestGroup group = withWorkers(3, "v", "w")) {
            group.awaitMembers("a", "b", "c", "v", "w");
            awaitTrue(group.member("a")::mayBeNeededForHandOver);

            group.leaving.addAll(group.runningNames());
            group.awaitMembers("a", "b", "c");
            awaitTrue(() -> !group.member("a").isNeededForHandOver());
            group.stop(group.runningNames());

            group.start(group.names);
            group.put("job", "acknowledged");
        }
    }

    @Test
    void theOperatorMayReplaceAMemberThatTheLeaderHasReplacedAndItsReturnThenChangesNothing() throws Exception {
        try (TestGroup group = withWorkers(3, "w")) {
            group.stop("a");
            group.awaitMembers("b", "c", "w");

            List<Peer> members = group.replace("a", "x");

            assertThat(members).contains(MemoryNetwork.peer("x"));
            group.awaitMembers("b", "c", "x");
            assertThat(appointments(group)).isEqualTo(new Appointments("", Set.of(), List.of()));
        }
    }

    @Test
    void theOperatorMayNameAnAppointedMemberAsASuccessor() throws Exception {
        try (TestGroup group = withWorkers(3, "v", "w")) {
            group.awaitMembers("a", "b", "c", "v", "w");
            group.stop("a");

            group.admin().replace("a", MemoryNetwork.peer("v"));

            group.awaitMembers("b", "c", "v");
        }
    }

    @Test
    void aWorkerThatWasAppointedOnceStaysWhenTheOperatorAddsIt() throws Exception {
        try (TestGroup group = withWorkers(3, "w")) {
            group.stop("a");
            group.awaitMembers("b", "c", "w");
            group.start("a");
            group.awaitMembers("a", "b", "c");
            Group wanted = new Group(group.peers()).with(MemoryNetwork.peer("w"));

            new CatalogRequest.Regroup(wanted)
                    .call(group.network.join("operator"), MemoryNetwork.peer(group.leader()), Duration.ofMinutes(1));

            assertThat(appointments(group).appointed()).isEmpty();
            group.awaitMembers("a", "b", "c", "w");
        }
    }

    private TestGroup withWorkers(int members, String... workers) throws IOException {
        TestGroup group = new TestGroup(root, members);
        group.awaitAllCaughtUp();
        group.start(List.of(workers));
        group.healFromNowOn();
        return group;
    }

    private static Appointments appointments(TestGroup group) {
        String leader = group.leader();
        return Appointments.of(
                await(group.member(leader)::lead).get(Appointments.KEY),
                "",
                group.awaitRun(leader).members());
    }
}
