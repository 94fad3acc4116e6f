package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.leader.ClientRequestHandler;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;

/** How workers find the leader and stay with it. All times are simulated. */
class SessionsTest {
    @Test
    void aThousandIdleNodesSendFewerThanTwoPacketsASecondEach() {
        Simulation cluster = Simulation.settled(1_000);
        cluster.time.pass(2_000);
        cluster.packets = 0;

        cluster.time.pass(10_000);

        assertThat(cluster.packets).isLessThan(10 * 1_500);
        assertThat(cluster.nodes).allMatch(node -> node.leader().isPresent());
    }

    @Test
    void aThousandNodesFollowANewLeaderAtOnceOverTheLinksThatTheyHave() {
        Simulation cluster = Simulation.settled(1_000);
        cluster.time.pass(16_000);
        Set<Simulation.Link> links = Set.copyOf(cluster.dialed);
        Peer successor = cluster.members.getLast();
        cluster.packets = 0;

        cluster.catalog.elect(successor);
        cluster.time.pass(500);

        assertThat(cluster.nodes).allMatch(node -> node.leader().equals(Optional.of(successor)));
        assertThat(cluster.dialed).isEqualTo(links);
        assertThat(cluster.packets).isLessThan(8 * 1_000);
    }

    @Test
    void nodesWithoutALeaderAskEverMoreSlowly() {
        Simulation cluster = Simulation.settled(100);
        cluster.members.forEach(member -> cluster.node(member).crash());
        cluster.time.pass(15_000);
        cluster.packets = 0;

        cluster.time.pass(15_000);

        assertThat(cluster.packets).isBetween(500L, 100 * 11L);
    }

    @Test
    void aDeadNodeOfAThousandIsGivenUpWithinFiveSeconds() {
        Simulation cluster = Simulation.settled(1_000);
        cluster.nodes.getLast().crash();

        cluster.time.pass(5_000);

        assertThat(inSession(cluster)).hasSize(999);
    }

    @Test
    void aLeaderThatStoodStillGivesNobodyUp() {
        Simulation cluster = Simulation.settled(300);
        cluster.node(cluster.catalog.leader()).pause(1_900);

        for (int step = 0; step < 10; step++) {
            cluster.time.pass(2_000);
            assertThat(inSession(cluster)).hasSize(300);
        }
    }

    @Test
    void aSecondNodeOfOneNameIsRefusedUntilTheFirstHasStopped() {
        Simulation cluster = Simulation.settled(5);
        SimulatedNode first = cluster.nodes.getLast();
        SimulatedNode second = cluster.addNode(new Peer(first.peer.name(), "elsewhere", 1, "elsewhere"), 1);

        for (int step = 0; step < 300; step++) {
            cluster.time.pass(100);
            assertThat(first.leader()).isPresent();
            assertThat(second.leader()).isEmpty();
        }
        assertThat(cluster.refusedInFavourOf).containsOnly(first.peer);

        first.crash();
        cluster.time.pass(6_000);
        assertThat(inSession(cluster)).contains(second.peer).doesNotContain(first.peer);
    }

    @Test
    void aNodeThatRestartsAtItsAddressIsBackAtOnce() {
        Simulation cluster = Simulation.settled(5);
        cluster.nodes.getLast().restart();

        cluster.time.pass(300);

        assertThat(cluster.nodes.getLast().leader()).isPresent();
        assertThat(cluster.refusedInFavourOf).isEmpty();
    }

    @Test
    void aKilledWorkerIsListedAsLostUntilItIsBack() {
        Simulation cluster = Simulation.settled(5);
        SimulatedNode worker = cluster.nodes.getLast();

        worker.crash();
        cluster.time.pass(10_000);
        assertThat(status(cluster).lost())
                .extracting(ClusterStatus.LostNode::peer)
                .containsExactly(worker.peer);

        worker.restart();
        cluster.time.pass(10_000);
        assertThat(status(cluster).lost()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10_000})
    void aKilledWorkerIsStillListedUnderTheNextLeader(int millisBetween) {
        Simulation cluster = Simulation.settled(5);
        cluster.time.pass(5_000);
        SimulatedNode worker = cluster.nodes.getLast();
        SimulatedNode leader = cluster.node(cluster.catalog.leader());

        worker.crash();
        cluster.time.pass(millisBetween);
        leader.crash();
        cluster.time.pass(30_000);

        assertThat(status(cluster).lost())
                .extracting(ClusterStatus.LostNode::peer)
                .containsExactlyInAnyOrder(worker.peer, leader.peer);
    }

    @Test
    void aSpreadIsWorthAnotherTryOnlyIfLostNodesWouldMakeItFit() {
        Simulation cluster = Simulation.settled(5);
        cluster.nodes.getLast().crash();
        cluster.time.pass(10_000);
        ClientRequestHandler desk = cluster.node(cluster.catalog.leader())
                .life()
                .roles
                .term()
                .orElseThrow()
                .leader()
                .desk();

        assertThatThrownBy(() -> desk.submit(spreadOver(5))).isExactlyInstanceOf(RefusedException.class);
        assertThatThrownBy(() -> desk.submit(spreadOver(6))).isInstanceOf(ConflictException.class);
    }

    @Test
    void aNodeOfAnotherBuildJoins() {
        Simulation cluster = Simulation.settled(5);
        SimulatedNode node = cluster.nodes.getLast();
        node.release = "other";
        node.restart();

        cluster.time.pass(2_000);
        assertThat(inSession(cluster)).contains(node.peer);
    }

    @Test
    void aNodeWithOtherProtocolsIsRefusedAndToldWhy() {
        Simulation cluster = Simulation.settled(5);
        SimulatedNode node = cluster.nodes.getLast();
        node.release = "other";
        node.hasOtherProtocols = true;
        node.restart();

        cluster.time.pass(10_000);
        assertThat(inSession(cluster)).hasSize(4).doesNotContain(node.peer);
        assertThat(node.life().roles.misfit()).get().asString().contains("runs other, and the leader simulated");

        node.hasOtherProtocols = false;
        node.restart();
        cluster.time.pass(2_000);
        assertThat(inSession(cluster)).contains(node.peer);
    }

    @Test
    void aNodeOfAnotherCatalogGetsNoSession() {
        Simulation cluster = Simulation.settled(5);
        SimulatedNode node = cluster.nodes.getLast();
        node.catalogId = "recovered";
        node.restart();

        cluster.time.pass(10_000);
        assertThat(inSession(cluster)).hasSize(4).doesNotContain(node.peer);

        node.catalogId = "";
        node.restart();
        cluster.time.pass(2_000);
        assertThat(inSession(cluster)).contains(node.peer);
    }

    private static JobSpec spreadOver(int nodes) {
        CheckOptions options = new CheckOptions(false, CheckOptions.Method.AUTO, nodes, 1_000, false, 5_000);
        return JobSpec.of(new Submission("key", "ann", "model", Models.sources(Models.PUSHER), options));
    }

    private static List<Peer> inSession(Simulation cluster) {
        return status(cluster).nodes().stream()
                .map(ClusterStatus.NodeStatus::peer)
                .toList();
    }

    private static ClusterStatus status(Simulation cluster) {
        Roles roles = cluster.node(cluster.catalog.leader()).life().roles;
        var status = roles.term().orElseThrow().leader().desk().status();
        cluster.time.pass(50);
        return status.getNow(null);
    }
}
