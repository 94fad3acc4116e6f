package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.testing.KnownIssue;

/** Ada's jobs go on beside Bob's, whose tasks fill the heap of the only node after ten seconds. */
class HeapTrialsTest {
    private static final int LARGE_JOBS = 24;
    private static final int SECONDS_TO_FILL = 10;
    private static final TaskEnding FULL_HEAP =
            new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory: Java heap space");

    private final Simulation cluster = new Simulation(1, 1, 32, LedgerLimits.DEFAULT);
    private int second;

    @BeforeEach
    void settle() {
        cluster.time.pass(3_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 600})
    void aSearchWithATimeLimitWaitsForOneTrialAtMost(int seconds) {
        beginTrials();
        SimulatedClient ada = submit(SimulatedTask.search(100, seconds, 1), seconds + seconds / 10 + 5);

        assertCompletes(ada, seconds + seconds / 10 + 20);
        assertThat(cluster.attempts).filteredOn(one -> one.task.id() == 100).hasSize(1);
        assertThatTheLargeJobsFail();
    }

    @Test
    void aLongCompositionDoesNotStartAgain() {
        beginTrials();

        assertCompletes(submit(SimulatedTask.composition(100, 400), 0), 440);
        assertThatTheLargeJobsFail();
    }

    @Test
    void aLongSearchKeepsMostOfTheTimeWhileTrialsGoOn() {
        beginTrials();
        long ended = endedJobs();

        assertCompletes(submit(SimulatedTask.search(100, 600, 1), 0), 800);
        assertThat(endedJobs()).isGreaterThan(ended + 3);
    }

    @Test
    @KnownIssue(
            because = "only a node of its own shows whether a job fills the heap",
            failsWith = "the attempts of Ada's search")
    void aLongSearchDoesNotPauseForAnotherOwnersTrial() {
        beginTrials();

        assertCompletes(submit(SimulatedTask.search(100, 600, 1), 0), 800);
        assertThat(cluster.attempts)
                .filteredOn(one -> one.task.id() == 100)
                .as("the attempts of Ada's search")
                .hasSize(1);
    }

    @Test
    void ownersTakeTurnsAtTrials() {
        beginTrials();
        SimulatedClient ada = submit(SimulatedTask.search(100, 15, 1), 0);
        int fullHeaps = 0;
        for (int end = second + 60; second < end && fullHeaps == 0; ) {
            passSecond();
            SimulatedAttempt last = cluster.attempts.getLast();
            fullHeaps += last.task.id() == 100 && last.ending().complete(FULL_HEAP) ? 1 : 0;
        }

        assertThat(fullHeaps).isOne();
        assertCompletes(ada, 75);
    }

    @Test
    void aSteadyStreamOfJobsWithTimeLimitsDoesNotPutTrialsOffForEver() {
        beginTrials();
        for (int job = 0; job < 65; job++) {
            submit(SimulatedTask.composition(100 + job, 70), 1_000);
            for (int end = second + 60; second < end; ) {
                passSecond();
            }
        }

        assertThat(endedJobs()).isGreaterThan(2);
    }

    @Test
    void aJobEndsAtItsTimeLimitDuringItsOwnersTrial() {
        cluster.readingMillis = 1_000;
        cluster.submit("ada", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(101, 100)));
        SimulatedClient late = submit(SimulatedTask.search(100, 600, 1), 20);
        for (int fullHeaps = 0; fullHeaps < 3; fullHeaps++) {
            cluster.time.pass(4_000);
            List.copyOf(cluster.attempts).stream()
                    .filter(attempt -> attempt.task.id() == 101)
                    .forEach(attempt -> attempt.ending().complete(FULL_HEAP));
        }

        assertThat(cluster.time.runUntil(late::done, 15_000)).isTrue();
    }

    private void beginTrials() {
        for (int job = 0; job < LARGE_JOBS; job++) {
            cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(job, 1_000)));
        }
        while (endedJobs() == 0 && second < 3_600) {
            passSecond();
        }
        assertThat(endedJobs()).isOne();
    }

    private SimulatedClient submit(SimulatedTask task, long limitSeconds) {
        CheckOptions options = new CheckOptions(
                false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 1_000 * limitSeconds, false);
        return cluster.submit("ada", options, List.of(task));
    }

    private void assertCompletes(SimulatedClient client, int seconds) {
        for (int end = second + seconds; second < end && !client.done(); ) {
            passSecond();
        }
        assertThat(client.done()).as("Ada's job has ended").isTrue();
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    private void assertThatTheLargeJobsFail() {
        for (int end = second + 3_600; second < end && endedJobs() < LARGE_JOBS; ) {
            passSecond();
        }
        assertThat(cluster.clients.subList(0, LARGE_JOBS))
                .allMatch(client -> client.done() && client.result().status() == Status.FAILED);
    }

    private long endedJobs() {
        return cluster.clients.stream()
                .limit(LARGE_JOBS)
                .filter(SimulatedClient::done)
                .count();
    }

    private void passSecond() {
        cluster.time.pass(1_000);
        if (++second % SECONDS_TO_FILL == 0) {
            List.copyOf(cluster.attempts).stream()
                    .filter(attempt -> attempt.running() && attempt.task.id() < LARGE_JOBS)
                    .forEach(attempt -> attempt.ending().complete(FULL_HEAP));
        }
    }
}
