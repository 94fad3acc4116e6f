package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.task.CheckOptions;

/** To wait for a driver's seat costs a job time, but not its answer. */
class BusyDriversTest {
    @Test
    void aJobThatOnlyWaitsForASeatIsDrivenPastItsTimeLimit() {
        Simulation cluster = Simulation.settled(1);
        CheckOptions limited =
                new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 20_000, false);
        IntStream.range(0, 60).forEach(_ -> cluster.submit("bob", limited, List.of(SimulatedTask.search(0, 13, 1))));
        cluster.time.pass(10_000);
        cluster.readingMillis = 2_000;
        cluster.finish(600_000);

        assertThat(cluster.clients)
                .extracting(SimulatedClient::result)
                .filteredOn(result -> result.status() != Status.COMPLETE)
                .extracting(result -> ((Result.Unanswered) result).error())
                .as("how the late jobs were ended: by their drivers, not by the leader")
                .containsOnly("its time limit has passed");
    }
}
