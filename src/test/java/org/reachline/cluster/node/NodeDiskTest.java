package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.testing.KnownIssue;

/** One node's bad disk costs a retry, while the others have good ones. */
class NodeDiskTest {
    @Test
    void theWorkOfANodeWhoseDiskHangsMoves() {
        Simulation cluster = Simulation.settled(4);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 20, 1)));
        cluster.time.pass(2_000);
        SimulatedNode hanging = cluster.nodes.getLast();
        assertThat(hanging.drives).isEqualTo(1);
        assertThat(cluster.attempts.getLast().spec.members().getFirst().peer()).isEqualTo(hanging.peer);
        hanging.diskHangs = true;
        cluster.attempts.getLast().hung = true;
        cluster.finish(30_000);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.nodes.stream().mapToInt(node -> node.drives).sum()).isEqualTo(2);
    }

    @Test
    @KnownIssue(
            because = "a short search tries the disk before it waits for any node",
            failsWith = "no attempt goes to disk")
    void aTaskWaitsForTheMemoryOfANodeWhoseDiskHangsForAWhile() {
        assertThat(needANodeWhoseDiskHangsForAWhile().attempts)
                .as("no attempt goes to disk")
                .noneMatch(attempt -> attempt.spec.maySpill());
    }

    @Test
    void aTaskThatTheDiskCannotSaveWaitsForANodeWhoseDiskHangsForAWhile() {
        assertThat(needANodeWhoseDiskHangsForAWhile()
                        .clients
                        .getFirst()
                        .result()
                        .status())
                .isEqualTo(Status.COMPLETE);
    }

    private static Simulation needANodeWhoseDiskHangsForAWhile() {
        Simulation cluster = Simulation.settled(3);
        cluster.addNode(4);
        SimulatedNode large = cluster.nodes.getLast();
        large.diskHangs = true;
        cluster.time.pass(35_000);
        cluster.time.after(60_000, () -> large.diskHangs = false);
        double states = 2e7;
        int bytesPerState = (int) (3 * (double) cluster.nodes.getFirst().memoryBytes() / states);
        cluster.submit(
                "ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, states).withBytesPerState(bytesPerState)));
        cluster.finish(3_600_000);
        return cluster;
    }

    @Test
    void aTaskDoesWithoutTheNodeWhoseDiskIsTooSmallForIt() {
        Simulation cluster = Simulation.settled(4);
        SimulatedNode small = cluster.nodes.getLast();
        small.freeDiskBytes = 200 << 20;
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, 1e8)));
        for (int second = 0; second < 300; second++) {
            cluster.time.pass(1_000);
            SimulatedAttempt attempt = cluster.attempts.getLast();
            if (attempt.group.members().contains(small.life())) {
                attempt.ending().complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.DISK_FULL, "nearly full"));
            }
        }

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSize(2);
    }

    @Test
    void onlyTheAttemptAfterWhichAFullDiskFailsTheJobMayGiveUpItsCheckpoints() {
        Simulation cluster = Simulation.settled(1);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, 1e8)));
        for (int second = 0; second < 300; second++) {
            cluster.time.pass(1_000);
            cluster.attempts.forEach(attempt -> attempt.ending()
                    .complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.DISK_FULL, "nearly full")));
        }

        assertThat(client.result().status()).isEqualTo(Status.FAILED);
        assertThat(cluster.attempts)
                .hasSizeGreaterThan(1)
                .filteredOn(attempt -> attempt.spec.lastTry())
                .containsExactly(cluster.attempts.getLast());
    }

    /** The first nodes have room. If the cluster is so large that they take no tasks, the job fails with the cause. */
    @ParameterizedTest
    @CsvSource({"12, 3, COMPLETE", "12, 1, COMPLETE", "24, 3, COMPLETE", "24, 1, FAILED", "200, 3, FAILED"})
    void aJobEndsThoughOnlyMembersHaveRoom(int nodes, int withRoom, Status status) {
        Simulation cluster = Simulation.settled(nodes);
        cluster.nodes.stream().skip(withRoom).forEach(node -> node.diskFull = true);
        cluster.time.pass(10_000);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, nodes * 1e7)));
        cluster.finish(600_000);

        assertThat(client.result().status()).isEqualTo(status);
    }
}
