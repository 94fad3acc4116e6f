package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;

/** Beside a backlog of short jobs that never runs dry, a task that needs all nodes gains in its turns, and ends. */
class BusyClusterTest {
    private static final int NODES = 2;
    private static final int OPEN_JOBS = 7;
    private static final int MOST_SECONDS = 600;
    private static final long STATES = 60_000_000;

    private final Simulation cluster = Simulation.settled(NODES);

    @ParameterizedTest
    @ValueSource(ints = {0, NODES})
    void aTaskThatTracesBeforeItReportsALackOfMemoryIsSentToDiskOnceAllNodesWereTooFew(int spread) {
        cluster.tracingAfterFailureMillis = 3_000;
        SimulatedClient large = cluster.submit("ada", options(spread, 5_000), List.of(task(0)));

        finishBesideBacklog(large, this::failLargeSearches);

        // No simulated search goes to disk, so it fails there.
        assertThat(large.result().status()).isEqualTo(Status.FAILED);
        assertThat(cluster.attempts)
                .filteredOn(SimulatedAttempt::ranOutOfMemory)
                .hasSizeLessThanOrEqualTo(4)
                .last()
                .matches(attempt ->
                        attempt.spec.maySpill() && attempt.spec.members().size() == NODES);
    }

    @Test
    void aTaskThatIsSlowToRestoreStillSearchesInItsTurns() {
        cluster.restoringMillis = 4_000;
        assertEndsAndLeavesOthersTheirShare(task(0), 5_000);
    }

    @Test
    void aTaskThatComposesAgainInEachAttemptStillSearchesInItsTurns() {
        assertEndsAndLeavesOthersTheirShare(task(4_000), 5_000);
    }

    @Test
    void aTaskThatSavesNothingWhenItIsSuspendedGetsTurnsThatHoldACheckpoint() {
        cluster.handingOver = false;
        assertEndsAndLeavesOthersTheirShare(task(0), 20_000);
    }

    private void assertEndsAndLeavesOthersTheirShare(SimulatedTask task, long checkpointMillis) {
        SimulatedClient large = cluster.submit("ada", options(0, checkpointMillis), List.of(task));
        assertThat(cluster.time.runUntil(() -> !cluster.attempts.isEmpty(), 5_000))
                .isTrue();
        cluster.attempts.getLast().runOutOfMemory();

        int seconds = finishBesideBacklog(large, () -> {});

        assertThat(large.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.clients.stream().filter(SimulatedClient::done).count())
                .as("short jobs of a second, in %d s", seconds)
                .isGreaterThan(NODES * seconds / 3);
    }

    private void failLargeSearches() {
        cluster.attempts.stream()
                .filter(attempt -> attempt.task.states() == STATES && attempt.running())
                .filter(attempt -> attempt.progress().phase() == Progress.Phase.SEARCHING)
                .forEach(SimulatedAttempt::runOutOfMemory);
    }

    /** Returns the seconds that it took. */
    private int finishBesideBacklog(SimulatedClient large, Runnable eachSecond) {
        int seconds = 0;
        for (; !large.done() && seconds < MOST_SECONDS; seconds++) {
            while (cluster.clients.stream().filter(job -> !job.done()).count() < OPEN_JOBS) {
                cluster.submit("bob", options(0, 5_000), List.of(SimulatedTask.search(cluster.clients.size(), 1, 1)));
            }
            cluster.time.pass(1_000);
            eachSecond.run();
        }
        assertThat(large.done()).as("the large task has ended").isTrue();
        return seconds;
    }

    private static SimulatedTask task(long composeMillis) {
        return new SimulatedTask(0, STATES, composeMillis, 1_000, 1, Estimate.UNKNOWN, true);
    }

    private static CheckOptions options(int spread, long checkpointMillis) {
        return new CheckOptions(false, CheckOptions.Method.AUTO, spread, Long.MAX_VALUE, false, checkpointMillis);
    }
}
