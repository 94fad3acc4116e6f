package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;

/** To wait for a driver's seat costs a job time, but not its answer. */
class BusyDriversTest {
    @Test
    void aJobThatOnlyWaitsForASeatIsDrivenPastItsTimeLimit() {
        assertThat(((Result.Unanswered) limitedJobAmongSlowOnes().result()).error())
                .as("the error of its driver, not the leader's")
                .isEqualTo("its time limit has passed");
    }

    @Test
    void aJobThatWaitsForASeatEndsAtItsTimeLimit() {
        assertThat(limitedJobAmongSlowOnes().tookMillis()).isLessThan(25_000);
    }

    @Test
    void theLeaderHandsOutLargeModelsAFewAtATimeAndAsFarAsTheyFit() {
        Simulation cluster = Simulation.settled(1);
        cluster.paddingBytes = 4 << 20;
        cluster.noisyPadding = true;
        cluster.readingMillis = 600_000;
        IntStream.range(0, 70).forEach(_ -> cluster.submit("ann", CheckOptions.DEFAULT, List.of()));
        cluster.time.pass(3_000);
        Multiset<Long> sentAtMillis = HashMultiset.create();
        cluster.tampering = order -> {
            sentAtMillis.add(cluster.time.nowMillis(), order.cargoBytes());
            return order;
        };
        List<SimulatedNode> workers = IntStream.range(1, 3)
                .mapToObj(id -> cluster.addNode(new Peer("worker-" + id, "host", id, "machine"), 16))
                .toList();
        for (SimulatedNode worker : workers) {
            worker.extraMemoryBytes = (256 << 20) - worker.memoryBytes();
            worker.restart();
        }

        cluster.time.pass(10_000);

        assertThat(sentAtMillis.entrySet()).allMatch(moment -> moment.getCount() < 64 << 20);
        assertThat(workers).allSatisfy(worker -> assertThat(worker.drives).isBetween(10, 15));
        cluster.readingMillis = 0;
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.finish(60_000);
    }

    @Test
    void aSmallJobGivesItsSeatToALargeOneOnlyIfThatFits() {
        Simulation cluster = Simulation.settled(1);
        SimulatedNode node = cluster.nodes.getFirst();
        node.extraMemoryBytes = (256 << 20) - node.memoryBytes();
        node.restart();
        List<SimulatedTask> shared = List.of(SimulatedTask.composition(0, 1_000));
        IntStream.range(0, 16).forEach(_ -> cluster.submit("ann", CheckOptions.DEFAULT, shared));
        cluster.time.pass(20_000);
        node.drives = 0;
        cluster.paddingBytes = 30 << 20;
        cluster.readingMillis = 600_000;

        IntStream.range(0, 8).forEach(_ -> cluster.submit("ann", CheckOptions.DEFAULT, List.of()));
        cluster.time.pass(10_000);

        assertThat(node.drives).isEqualTo(4);
    }

    private static SimulatedClient limitedJobAmongSlowOnes() {
        Simulation cluster = Simulation.settled(1);
        CheckOptions limited =
                new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 20_000, false);
        SimulatedClient parked = cluster.submit("bob", limited, List.of(SimulatedTask.search(0, 100, 1)));
        cluster.time.pass(7_000);
        cluster.readingMillis = 30_000;
        IntStream.range(0, 80).forEach(id -> cluster.submit("owner-" + id, CheckOptions.DEFAULT, List.of()));

        assertThat(cluster.time.runUntil(parked::done, 120_000)).isTrue();
        return parked;
    }
}
