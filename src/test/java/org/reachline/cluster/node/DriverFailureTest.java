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
import org.reachline.testing.KnownIssue;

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
    void aTaskOutlastsAnotherOwnersJobsThatFillTheHeap() {
        assertThat(afterFullHeaps("bob", 60_000).status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    @KnownIssue(because = "full heaps are counted by owners, not by jobs", failsWith = "the sound job")
    void aTaskOutlastsItsOwnersOtherJobsThatFillTheHeap() {
        assertThat(afterFullHeaps("ann", 60_000).status()).as("the sound job").isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskThatNeverFitsFailsThoughOthersHaveFilledTheHeapToo() {
        assertThat(((Result.Unanswered) afterFullHeaps("bob", 600_000)).error()).contains("Java heap space");
    }

    /** An owner submits jobs that do not fit, and for so long each attempt at a task of Ann's finds the heap full. */
    private static Result afterFullHeaps(String owner, long millis) {
        Simulation cluster = Simulation.settled(1);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 10, 1)));
        cluster.time.pass(500);
        for (int job = 1; job <= 6; job++) {
            cluster.nodes.getFirst().tooLarge.add("job-" + job);
            cluster.submit(owner, CheckOptions.DEFAULT, List.of(SimulatedTask.of(job, 1e5)));
        }
        for (long passed = 0; passed < millis; passed += 500) {
            cluster.time.pass(500);
            cluster.attempts
                    .getLast()
                    .ending()
                    .complete(new TaskEnding.NoVerdict(
                            NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory: Java heap space"));
        }
        cluster.finish(10 * LIMIT_MILLIS);
        return client.result();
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
