package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.failure.NoVerdictException;

/** What becomes of a job whose driver runs out of heap, or whose orders throw. */
class DriverFailureTest {
    private static final long LIMIT_MILLIS = 60_000;

    @Test
    void itIsDrivenElsewhere() {
        Simulation cluster = Simulation.settled(4);
        cluster.nodes.getLast().tooLarge.add("job-0");

        SimulatedClient client = submit(cluster);
        cluster.finish(LIMIT_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.nodes).extracting(node -> node.drives).containsExactly(1, 0, 0, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void itFailsWithTheCauseIfItFitsNowhereAndTheOthersEnd(int nodes) {
        Simulation cluster = Simulation.settled(nodes);
        cluster.nodes.forEach(node -> node.tooLarge.add("job-0"));

        SimulatedClient large = submit(cluster);
        List<SimulatedClient> others =
                Stream.generate(() -> submit(cluster)).limit(10).toList();
        cluster.finish(LIMIT_MILLIS);

        assertThat(((Result.Unanswered) large.result()).error()).contains("out of memory: Java heap space");
        assertThat(others).allMatch(client -> client.result().status() == Status.COMPLETE);
        assertThat(cluster.nodes.stream().mapToInt(node -> node.drives).sum() - others.size())
                .isBetween(2, 5);
    }

    @Test
    void anOrderThatThrowsIsTriedAgainAndTheOrdersBesideItAreObeyed() {
        Simulation cluster = Simulation.settled(1);
        cluster.nodes.getFirst().failingDrives = 1;
        cluster.nodes.getFirst().failingStarts = 1;
        List<SimulatedClient> clients =
                Stream.generate(() -> submit(cluster)).limit(5).toList();
        cluster.finish(LIMIT_MILLIS);
        assertThat(clients).allMatch(client -> client.result().status() == Status.COMPLETE);
    }

    @Test
    void aJobOutlastsTenSecondsInWhichItsNodeCanStartNoThread() {
        Simulation cluster = Simulation.settled(1);
        cluster.nodes.getFirst().failingDrives = Integer.MAX_VALUE;
        SimulatedClient client = submit(cluster);
        var _ = cluster.time.runUntil(client::done, 10_000);

        cluster.nodes.getFirst().failingDrives = 0;
        cluster.finish(LIMIT_MILLIS);

        assertThat(client.result()).matches(result -> result.status() == Status.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTaskOutlastsAMinuteInWhichItsNodeCanStartNoThread(boolean asACrash) {
        Simulation cluster = Simulation.settled(1);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 10, 1)));
        String cause = "out of memory: unable to create native thread";
        for (int look = 0; look < 120; look++) {
            cluster.time.pass(500);
            cluster.attempts
                    .getLast()
                    .ending()
                    .complete(
                            asACrash
                                    ? new TaskEnding.Crashed(cause)
                                    : new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, cause));
        }
        cluster.finish(LIMIT_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void anAttemptThatNeverStartsFailsItsJobWithTheCauseAfterThreeTries() {
        Simulation cluster = Simulation.settled(1);
        cluster.nodes.getFirst().failingStarts = Integer.MAX_VALUE;
        SimulatedClient client = submit(cluster);
        cluster.finish(LIMIT_MILLIS);
        assertThat(((Result.Unanswered) client.result()).error()).contains("StackOverflowError");
        assertThat(Integer.MAX_VALUE - cluster.nodes.getFirst().failingStarts).isEqualTo(3);
    }

    private static SimulatedClient submit(Simulation cluster) {
        return cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(cluster.clients.size(), 1e5)));
    }
}
