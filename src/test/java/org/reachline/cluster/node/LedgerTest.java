package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.RetentionLimits;

/** The limits on what the catalog holds, in a simulated cluster. */
class LedgerTest {
    private static final List<SimulatedTask> QUICK = List.of(SimulatedTask.of(0, 10));
    private static final List<SimulatedTask> SLOW = List.of(SimulatedTask.of(0, 1e8));

    @Test
    void overloadIsRefusedWithItsCauseAndOneOwnerCannotTakeAllTheRoom() {
        Simulation cluster = cluster(new LedgerLimits(3, 2, 1 << 20, 1 << 20, Duration.ofDays(1)));
        Stream.of("ann", "ann", "ann", "bob", "cat")
                .forEach(owner -> cluster.submit(owner, CheckOptions.DEFAULT, SLOW));
        cluster.finish(600_000);
        assertThat(cluster.clients.get(2).refusal()).contains("overloaded", "ann already has 2 unfinished jobs");
        assertThat(cluster.clients.get(3).result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.clients.get(4).refusal()).contains("overloaded", "3 unfinished jobs");
    }

    @Test
    void aFileIsStoredOnceAndForgottenWithTheLastJobThatNamesIt() {
        Simulation cluster = cluster(RetentionLimits.of(Duration.ofSeconds(60)));
        cluster.submit("ann", CheckOptions.DEFAULT, QUICK);
        cluster.time.pass(30_000);
        cluster.submit("bob", CheckOptions.DEFAULT, QUICK);
        cluster.time.pass(5_000);
        assertThat(kinds(cluster)).containsExactly("end", "end", "file", "file", "job", "job", "result", "result");
        cluster.catalog.elect(cluster.members.getLast());
        cluster.time.pass(30_000);
        assertThat(kinds(cluster)).containsExactly("end", "file", "file", "job", "result");
        cluster.time.pass(30_000);
        assertThat(kinds(cluster)).isEmpty();
    }

    private static Simulation cluster(LedgerLimits limits) {
        Simulation cluster = new Simulation(1, 3, 1, limits);
        cluster.time.pass(3_000);
        return cluster;
    }

    private static List<String> kinds(Simulation cluster) {
        return cluster.catalog.durable.keySet().stream()
                .map(key -> key.substring(0, key.indexOf('/')))
                .filter(kind -> !kind.equals("clock") && !kind.equals("nodes"))
                .toList();
    }
}
