package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.failure.NoVerdictException;

/** What becomes of a job whose driver runs out of heap, or whose orders throw. */
class DriverFailureTest {
    private static final long LIMIT_MILLIS = 60_000;
    private static final TaskEnding FULL_HEAP =
            new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory: Java heap space");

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
    void aTaskOutlastsItsOwnersOtherJobsThatFillTheHeap() {
        assertThat(afterFullHeaps("ann", 60_000).status()).as("the sound job").isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskThatNeverFitsFailsThoughOthersHaveFilledTheHeapToo() {
        assertThat(((Result.Unanswered) afterFullHeaps("bob", 600_000)).error()).contains("Java heap space");
    }

    /** The neighbour only holds the heap, and never meets the error itself. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aTaskThatFitsOnlyAloneGetsItsNodesToItself(int nodes) {
        Simulation cluster = new Simulation(1, nodes, 2, LedgerLimits.DEFAULT);
        cluster.time.pass(3_000);
        for (int job = 1; job <= nodes; job++) {
            cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.search(job, 600, 1)));
        }
        cluster.time.pass(5_000);
        SimulatedTask sound = SimulatedTask.composition(0, 100);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(sound));
        int fullHeaps = 0;
        for (int second = 0; second < 1_500 && !client.done(); second++) {
            cluster.time.pass(1_000);
            for (SimulatedAttempt attempt : List.copyOf(cluster.attempts)) {
                if (attempt.running()
                        && attempt.task.equals(sound)
                        && attempt.group.members().stream()
                                .anyMatch(member -> !Set.of("job-" + nodes).containsAll(member.node().driven))) {
                    attempt.ending().complete(FULL_HEAP);
                    fullHeaps++;
                }
            }
        }

        assertThat(fullHeaps).isGreaterThan(1);
        assertThat(cluster.clients).filteredOn(SimulatedClient::done).containsExactly(client);
        cluster.finish(200 * LIMIT_MILLIS);
        assertThat(cluster.clients).allMatch(one -> one.result().status() == Status.COMPLETE);
    }

    @Test
    void aDriverThatFitsOnlyAloneGetsItsNodeToItself() {
        Simulation cluster = Simulation.settled(1);
        cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 600, 1)));
        cluster.time.pass(5_000);
        cluster.nodes.getFirst().fitsOnlyAlone.add("job-1");
        SimulatedClient client = submit(cluster);

        assertThat(cluster.time.runUntil(client::done, 3 * LIMIT_MILLIS)).isTrue();
        cluster.finish(20 * LIMIT_MILLIS);
        assertThat(cluster.clients).allMatch(one -> one.result().status() == Status.COMPLETE);
    }

    @Test
    void aJobThatNeverFitsFailsThoughItsNodeIsNeverIdle() {
        Simulation cluster = Simulation.settled(1);
        SimulatedClient other = cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 600, 1)));
        cluster.time.pass(5_000);
        cluster.nodes.getFirst().tooLarge.add("job-1");
        SimulatedClient large = submit(cluster);

        assertThat(cluster.time.runUntil(large::done, 3 * LIMIT_MILLIS)).isTrue();
        cluster.finish(20 * LIMIT_MILLIS);
        assertThat(large.result().status()).isEqualTo(Status.FAILED);
        assertThat(other.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void anOlderTaskEndsBeforeJobsThatNeverFitGetItsNode() {
        Simulation cluster = Simulation.settled(1);
        cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 100)));
        cluster.time.pass(10_000);
        SimulatedAttempt older = cluster.attempts.getLast();
        for (int job = 1; job <= 6; job++) {
            cluster.nodes.getFirst().tooLarge.add("job-" + job);
            submit(cluster);
        }
        cluster.finish(10 * LIMIT_MILLIS);

        assertThat(cluster.attempts).endsWith(older);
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
            cluster.attempts.getLast().ending().complete(FULL_HEAP);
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
