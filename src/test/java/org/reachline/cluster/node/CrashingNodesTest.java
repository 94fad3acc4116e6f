package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.task.CheckOptions;

/** Crashes never fail work that is not to blame, and work that ends its nodes leaves the catalog its majority. */
class CrashingNodesTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void aTaskThatSavesMoreBetweenCrashesOutlastsAnyNumber() {
        Simulation cluster = Simulation.settled(6);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 600, 1)));
        for (int crashes = 0; crashes < 40; crashes++) {
            cluster.time.pass(9_000);
            coordinator(cluster).restart();
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(cluster.attempts).hasSizeGreaterThan(40);
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskThatSavesMoreBetweenBrokenLinksOutlastsAnyNumber() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 900, 1)));
        for (int breaks = 0; breaks < 70; breaks++) {
            cluster.time.pass(10_000);
            cluster.attempts.getLast().ending().complete(new TaskEnding.Interrupted("a link broke"));
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aSpreadTaskOutlastsAPartitionBetweenItsNodes() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit(
                "ann",
                new CheckOptions(false, CheckOptions.Method.AUTO, 3, Long.MAX_VALUE, false, 5_000),
                List.of(SimulatedTask.of(0, 1e8)));
        for (int second = 0; second < 1_000; second++) {
            cluster.time.pass(1_000);
            if (cluster.attempts.getLast().spec.members().size() > 1) {
                cluster.attempts.getLast().ending().complete(new TaskEnding.Interrupted("a link broke"));
            }
        }

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void crashesThatDoNotFollowATaskAreNotHeldAgainstIt() {
        Simulation cluster = Simulation.settled(5);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        for (int crashes = 0; crashes < 200; crashes++) {
            cluster.time.pass(1_500);
            cluster.nodes.get(3 + crashes % 2).restart();
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7, 20})
    void aTaskThatEndsItsNodesTakesAtMostOneMember(int nodes) {
        Simulation cluster = Simulation.settled(nodes);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        for (int second = 0; second < 1_800; second++) {
            cluster.time.pass(1_000);
            if (cluster.attempts.getLast().running()) {
                coordinator(cluster).kill();
            }
        }

        assertThat(cluster.members)
                .filteredOn(member -> !cluster.node(member).life().alive())
                .hasSizeLessThan(2);
    }

    @Test
    @ExpectedToFail("the first retry does not wait, and on three nodes it is on a second member")
    void aTaskThatEndsItsNodesLeavesAClusterOfThreeItsMajority() {
        aTaskThatEndsItsNodesTakesAtMostOneMember(3);
    }

    @Test
    void aJobThatEndsItsDriversTakesAtMostOneMemberAndOthersGoOn() {
        Simulation cluster = Simulation.settled(6);
        cluster.readingMillis = 2_000;
        cluster.submit("ann", CheckOptions.DEFAULT, List.of());
        for (int second = 0; second < 600; second++) {
            cluster.time.pass(1_000);
            cluster.nodes.stream().filter(node -> node.drives > 0).forEach(SimulatedNode::kill);
        }
        SimulatedClient other = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, 1e3)));

        assertThat(cluster.members)
                .filteredOn(member -> !cluster.node(member).life().alive())
                .hasSize(1);
        assertThat(cluster.time.runUntil(other::done, 10_000)).isTrue();
    }

    @Test
    void aTaskThatEndsEveryNodeThatReturnsIsGivenUp() {
        Simulation cluster = Simulation.settled(5);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        for (int second = 0; second < 3_600 && !client.done(); second++) {
            cluster.time.pass(1_000);
            if (cluster.attempts.getLast().running()) {
                coordinator(cluster).restart();
            }
        }

        assertThat(client.result().status()).isEqualTo(Status.FAILED);
        assertThat(cluster.attempts)
                .hasSize(30)
                .noneMatch(attempt -> cluster.members.contains(
                        attempt.spec.members().getFirst().peer()));
    }

    private static SimulatedNode coordinator(Simulation cluster) {
        return cluster.node(cluster.attempts.getLast().spec.members().getFirst().peer());
    }
}
