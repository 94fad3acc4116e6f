package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.model.task.CheckOptions;

/** Which work the leader gives to members. {@code WorkProcessTest} ends their children as real processes. */
class MembersWorkTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 8, 16})
    void oneJobHasEveryNode(int nodes) {
        Simulation cluster = Simulation.settled(nodes);
        cluster.submit("ann", CheckOptions.DEFAULT, tasks(1));

        cluster.time.pass(20_000);

        assertThat(busyNodes(cluster)).hasSize(nodes);
    }

    @ParameterizedTest
    @CsvSource({"7, true", "8, false"})
    void aMemberWithoutAChildWorksOnlyInASmallCluster(int nodes, boolean works) {
        Simulation cluster = Simulation.settled(nodes);
        SimulatedNode promoted = cluster.nodes.stream()
                .filter(node -> !node.peer.equals(cluster.catalog.leader()))
                .findFirst()
                .orElseThrow();
        promoted.hasChild = false;
        promoted.restart();
        cluster.time.pass(5_000);
        cluster.submit("ann", CheckOptions.DEFAULT, tasks(9));

        cluster.time.pass(20_000);

        assertThat(busyNodes(cluster).contains(promoted)).isEqualTo(works);
        assertThat(busyNodes(cluster)).hasSize(7);
    }

    @ParameterizedTest
    @CsvSource({"1, 8", "3, 8", "3, 1200"})
    void aTaskThatEndsEveryChildIsGivenUpHoweverLongThatTakes(int nodes, int seconds) {
        Simulation cluster = Simulation.settled(nodes);
        SimulatedClient client =
                cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 1_000_000)));

        while (cluster.attempts.size() <= 40 && !client.done()) {
            cluster.time.pass(1_000L * seconds);
            busyNodes(cluster).forEach(node -> node.endWork(SimulatedNode::restart));
        }

        assertThat(client.done()).as("given up after forty losses").isTrue();
        assertThat(client.result().status()).isEqualTo(Status.FAILED);
    }

    @ParameterizedTest
    @CsvSource({"3, 6", "8, 6", "20, 40"})
    void othersGoOnBesideRevisionsThatAllEndTheirNodes(int nodes, int revisions) {
        Simulation cluster = Simulation.settled(nodes);
        IntStream.range(0, revisions)
                .forEach(id -> cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(id, 1e9))));

        for (int round = 0; round < 10; round++) {
            cluster.time.pass(8_000);
            busyNodes(cluster).forEach(node -> node.endWork(SimulatedNode::kill));
            SimulatedClient other =
                    cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.of(revisions + round, 1e3)));

            assertThat(cluster.time.runUntil(other::done, 10_000)).isTrue();
            assertThat(other.result().status()).isEqualTo(Status.COMPLETE);
        }
    }

    @Test
    void aJobOutlivesTheEndOfAChildWhileAnotherMemberIsDown() {
        Simulation cluster = Simulation.settled(3);
        cluster.nodes.stream()
                .filter(node -> !node.peer.equals(cluster.catalog.leader()))
                .findFirst()
                .orElseThrow()
                .kill();
        cluster.time.pass(20_000);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 20)));
        cluster.time.pass(5_000);
        assertThat(busyNodes(cluster)).hasSize(1);

        busyNodes(cluster).getFirst().endWork(SimulatedNode::kill);

        assertThat(cluster.time.runUntil(client::done, 120_000)).isTrue();
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    private static List<SimulatedNode> busyNodes(Simulation cluster) {
        return cluster.attempts.stream()
                .filter(SimulatedAttempt::running)
                .flatMap(attempt -> attempt.group.members().stream())
                .filter(SimulatedNode.Life::alive)
                .map(SimulatedNode.Life::node)
                .distinct()
                .toList();
    }

    private static List<SimulatedTask> tasks(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> SimulatedTask.of(id, 1e9))
                .toList();
    }
}
