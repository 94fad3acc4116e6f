package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.worker.Engine;
import org.reachline.model.task.CheckOptions;

/** What a node says of the drivers that it had before must not touch those that it has since been given. */
class RejoiningDriversTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allJobsEndAfterThePauseOfANodeThatDrivesMany(boolean leaderChanges) {
        Simulation cluster = new Simulation(1, 1, 1, LedgerLimits.DEFAULT);
        cluster.addNode(1);
        cluster.windowMessages = 16;
        cluster.time.pass(3_000);
        for (int job = 0; job < 30; job++) {
            cluster.submit(
                    "ann",
                    CheckOptions.DEFAULT,
                    IntStream.range(40 * job, 40 * job + 40)
                            .mapToObj(id -> SimulatedTask.of(id, 1e5))
                            .toList());
        }
        cluster.time.pass(2_000);

        cluster.nodes.getLast().pause(12_000);
        if (leaderChanges) {
            cluster.time.after(11_000, () -> cluster.catalog.elect(cluster.members.getFirst()));
        }
        cluster.finish(600_000);

        assertThat(cluster.clients).allMatch(client -> client.result().status() == Status.COMPLETE);
    }

    @Test
    void theLeaderNoticesAJobThatNobodyDrives() {
        Simulation cluster = Simulation.settled(2);
        cluster.tampering =
                order -> order instanceof LeaderOrder.Drive drive ? new LeaderOrder.DropJob(drive.driver()) : order;
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(1, 1e5)));
        cluster.time.pass(5_000);
        assertThat(cluster.nodes).allMatch(node -> node.drives == 0);

        cluster.tampering = null;
        cluster.finish(60_000);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aDriverKnowsForHowLongThereWasNoLeader() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(1, 1e10)));
        cluster.time.pass(1_000);
        Engine.TaskRequests driver = cluster.nodes.getLast().lastDriver;
        long before = driver.leaderlessMillis();
        cluster.time.pass(20_000);
        assertThat(driver.leaderlessMillis()).isEqualTo(before);

        cluster.members.forEach(member -> cluster.node(member).kill());
        cluster.time.pass(40_000);
        assertThat(driver.leaderlessMillis() - before).isBetween(40_000L, 41_000L);

        cluster.members.forEach(member -> cluster.node(member).restart());
        cluster.time.pass(40_000);
        assertThat(driver.leaderlessMillis() - before).isBetween(40_000L, 47_000L);
    }
}
