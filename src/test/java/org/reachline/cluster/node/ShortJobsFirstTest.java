package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.check.plan.LineShape;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.model.task.CheckOptions;

/** Engineers wait for their own revisions, so a night's jobs end one after another, and not all near its end. */
class ShortJobsFirstTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Simulation cluster = new Simulation(1, 1, 8, LedgerLimits.DEFAULT);

    @Test
    void theTasksOfOneJobRunTogether() {
        cluster.time.pass(3_000);
        for (int job = 0; job < 20; job++) {
            int first = 8 * job;
            cluster.submit(
                    "ann",
                    CheckOptions.DEFAULT,
                    IntStream.range(0, 8)
                            .mapToObj(rank -> SimulatedTask.composition(first + rank, 2 + rank)
                                    .forecast(1))
                            .toList());
        }
        assertThat(medianPartOfTheNight()).isLessThan(0.6);
    }

    @Test
    void aJobOfManyTasksGetsItsOwnersShareBesideAnothersBacklogOfShorterJobs() {
        cluster.time.pass(3_000);
        IntStream.range(0, 200)
                .forEach(id -> cluster.submit(
                        "ann",
                        CheckOptions.DEFAULT,
                        List.of(SimulatedTask.composition(id, 20).forecast(1))));
        cluster.submit(
                "bob",
                CheckOptions.DEFAULT,
                IntStream.range(200, 240)
                        .mapToObj(id -> SimulatedTask.composition(id, 20).forecast(1))
                        .toList());
        cluster.finish(HOUR_MILLIS);

        // On half of the cores it takes 200 s, and the night takes 600 s.
        assertThat(cluster.clients.getLast().tookMillis()).isLessThan(300_000);
    }

    @Test
    void revisionsWithoutAForecastDoNotShareCoresOnceOneOfTheirLineHasProvedLong() {
        cluster.racing = true;
        cluster.line = new LineShape(7, 100, 1_000, 3);
        cluster.time.pass(3_000);
        IntStream.range(0, 24)
                .forEach(id -> cluster.submit(
                        "ann",
                        CheckOptions.DEFAULT,
                        List.of(SimulatedTask.of(id, 1e12).composedIn(20))));
        cluster.time.pass(10_000);
        assertThat(cluster.attempts.stream().map(attempt -> attempt.task).distinct())
                .hasSizeLessThanOrEqualTo(10);

        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts.stream()
                        .filter(attempt -> !attempt.spec.role().composes())
                        .map(attempt -> attempt.task)
                        .distinct())
                .as("the tasks that were also searched")
                .hasSizeLessThan(20);
    }

    private double medianPartOfTheNight() {
        cluster.finish(HOUR_MILLIS);
        long[] millis = cluster.clients.stream()
                .mapToLong(SimulatedClient::tookMillis)
                .sorted()
                .toArray();
        return (double) millis[millis.length / 2 - 1] / millis[millis.length - 1];
    }
}
