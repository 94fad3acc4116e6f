package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.task.CheckOptions;

/** Nodes of two builds in one cluster. {@link SimulatedGroup} fails any test in which a group has both. All times are simulated. */
class RollingUpgradeTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Simulation cluster = Simulation.settled(7);

    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void searchesGoOnWhileOneNodeAfterAnotherIsUpgraded(int spread) {
        cluster.submit("ann", options(spread), List.of(SimulatedTask.search(0, 1_000, 7)));
        cluster.submit("bob", options(0), List.of(SimulatedTask.search(1, 300, 7)));

        for (SimulatedNode node : cluster.nodes.reversed()) {
            cluster.time.pass(15_000);
            upgrade(node);
        }

        cluster.finish(HOUR_MILLIS);
    }

    @Test
    void theNodesOfBothBuildsWork() {
        cluster.nodes.subList(4, 7).forEach(this::upgrade);
        for (int id = 0; id < 7; id++) {
            cluster.submit("ann", options(0), List.of(SimulatedTask.composition(id, 100)));
        }

        cluster.time.pass(20_000);

        assertThat(cluster.nodes).noneMatch(node -> node.life().seated.isEmpty());
    }

    @Test
    void aModelIsDecidedByTheBuildThatHasReadIt() {
        cluster.deciding = true;
        cluster.nodes.subList(4, 7).forEach(this::upgrade);
        for (int id = 0; id < 7; id++) {
            cluster.submit("ann", options(0), List.of(SimulatedTask.composition(id, 100)));
        }
        cluster.time.pass(20_000);

        assertThat(cluster.attempts)
                .isNotEmpty()
                .allSatisfy(attempt -> assertThat(cluster.nodes)
                        .filteredOn(node -> node.driven.contains("job-" + attempt.task.id()))
                        .singleElement()
                        .extracting(driver -> driver.release)
                        .isEqualTo(
                                cluster.node(attempt.spec.members().getFirst().peer()).release));
        cluster.finish(HOUR_MILLIS);
    }

    @Test
    void aWideSearchLeavesTheOnlyNodeOfItsBuild() {
        SimulatedNode upgraded = cluster.nodes.getLast();
        upgrade(upgraded);
        cluster.submit("ann", options(0), List.of(SimulatedTask.search(0, 3_000, 7)));

        cluster.time.pass(60_000);

        assertThat(cluster.attempts.getFirst().spec.members().getFirst().peer()).isEqualTo(upgraded.peer);
        assertThat(cluster.attempts.getLast().group.members()).hasSize(6);
        assertThat(cluster.attempts).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesOfTheOldBuildThatAreLeavingKeepNoSearchOffTheUpgradedOnes(boolean drained) {
        cluster.nodes.subList(0, 3).forEach(this::upgrade);
        cluster.time.pass(15_000);
        cluster.nodes.subList(3, 7).forEach(drained ? SimulatedNode::drain : SimulatedNode::announceStop);
        cluster.time.pass(1_000);

        cluster.submit("ann", options(3), List.of(SimulatedTask.search(0, 30, 3)));

        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts.getLast().spec.members()).hasSize(3);
    }

    private void upgrade(SimulatedNode node) {
        node.stop();
        node.release = "next";
        node.readNanos = 100;
        node.restart();
        cluster.time.pass(5_000);
    }

    static CheckOptions options(int spread) {
        return new CheckOptions(false, CheckOptions.Method.AUTO, spread, Long.MAX_VALUE, false, 5_000);
    }
}
