package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.task.CheckOptions;

/** What a new leader makes of the jobs that it inherits. */
class ChangeOfLeaderTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSharedTaskCarriesOnThoughItsFirstJobWasCancelled(boolean driverLostToo) {
        Simulation cluster = Simulation.settled(6);
        List<SimulatedTask> shared = List.of(SimulatedTask.composition(0, 60));
        SimulatedClient first = cluster.submit("ann", CheckOptions.DEFAULT, shared);
        cluster.time.pass(2_000);
        List<SimulatedNode> idle =
                cluster.nodes.stream().filter(node -> node.drives == 0).toList();
        SimulatedClient second = cluster.submit("bob", CheckOptions.DEFAULT, shared);
        cluster.time.pass(2_000);
        first.cancelling = true;
        cluster.time.pass(2_000);
        cluster.catalog.elect(cluster.members.getLast());
        idle.stream().filter(node -> driverLostToo && node.drives > 0).forEach(SimulatedNode::kill);
        cluster.finish(HOUR_MILLIS);

        assertThat(second.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSize(1);
    }

    @Test
    void anInheritedJobIsCountedWhenItEnds() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 20)));
        cluster.time.pass(2_000);
        cluster.catalog.elect(cluster.members.getLast());
        cluster.finish(HOUR_MILLIS);

        Roles.Term term =
                cluster.node(cluster.members.getLast()).life().roles.term().orElseThrow();
        assertThat(term.meters()
                        .timer("reachline.jobs.ended", "status", "complete")
                        .count())
                .isEqualTo(1);
    }
}
