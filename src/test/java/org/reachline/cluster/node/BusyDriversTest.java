package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.KnownIssue;

/** To wait for a driver's seat costs a job time, but not its answer. */
class BusyDriversTest {
    @Test
    void aJobThatOnlyWaitsForASeatIsDrivenPastItsTimeLimit() {
        assertThat(((Result.Unanswered) limitedJobAmongSlowOnes().result()).error())
                .as("the error of its driver, not the leader's")
                .isEqualTo("its time limit has passed");
    }

    @Test
    @KnownIssue(because = "a driver that is at work gives its seat to nobody", failsWith = "to be less than: 25000L")
    void aJobThatWaitsForASeatEndsAtItsTimeLimit() {
        assertThat(limitedJobAmongSlowOnes().tookMillis()).isLessThan(25_000);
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
