package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.leader.ClientRequestHandler;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.KnownIssue;

/** What the list of jobs says of their cost and their waits, in a simulated cluster. */
class JobAccountingTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Simulation cluster = Simulation.settled(4);

    @Test
    void aJobSaysWhatItWaitsForAndOneThatAwaitsItsTurnIsNotStalled() {
        IntStream.range(0, 12).forEach(id -> submit(SimulatedTask.composition(id, 200)));
        cluster.time.pass(100_000);

        assertThat(jobs())
                .extracting(job -> job.activity().waitsFor())
                .containsOnly("a task, composing on 1 core", "cores for a task");
        assertThat(jobs())
                .allMatch(job ->
                        job.activity().stalledSeconds() == 0 && job.cost().restarts() == 0);
        assertThat(jobs()).anyMatch(job -> job.cost().waitingMillis() > 90_000);
    }

    @Test
    void norIsOneThatAwaitsCoresAfterAFault() {
        IntStream.range(0, 4)
                .forEach(id -> submit(SimulatedTask.composition(id, 400).expecting(new Estimate(400_000, 1))));
        cluster.time.pass(20_000);
        cluster.nodes.getLast().stop();
        cluster.time.pass(100_000);

        assertThat(jobs())
                .anyMatch(job ->
                        job.cost().restarts() > 0 && job.activity().waitsFor().equals("cores for a task"));
        assertThat(backlog().stalledJobs()).isZero();
    }

    @Test
    void aJobThatOnlyRepeatsItsWorkIsMarkedUntilItGetsFurther() {
        submit(SimulatedTask.composition(0, 100));
        cluster.time.pass(40_000);
        for (int loss = 0; loss < 3; loss++) {
            cluster.node(cluster.attempts.getLast().spec.members().getFirst().peer())
                    .stop();
            cluster.addNode(1);
            cluster.time.pass(25_000);
        }
        assertThat(job().cost().restarts()).isGreaterThanOrEqualTo(3);
        assertThat(job().activity().stalledSeconds()).isGreaterThanOrEqualTo(60);
        assertThat(backlog().stalledJobs()).isOne();

        cluster.time.pass(30_000);
        assertThat(job().activity().stalledSeconds()).isZero();
    }

    @Test
    @KnownIssue(because = "its reports look like those of one that starts over", failsWith = "seconds of a stall")
    void aCompositionThatResumesIsNotMarked() {
        submit(SimulatedTask.composition(0, 400));
        cluster.time.pass(200_000);
        cluster.savedComposeMillis = 190_000;

        cluster.node(cluster.attempts.getLast().spec.members().getFirst().peer())
                .stop();
        cluster.time.pass(100_000);

        assertThat(job().activity().stalledSeconds()).as("seconds of a stall").isZero();
    }

    @Test
    void aSearchShowsItsCheckpointAndIsNotChargedAgainForWhatItRestores() {
        submit(SimulatedTask.of(0, 1e9));
        cluster.time.pass(50_000);
        JobSummary before = job();
        assertThat(before.activity().savedStates())
                .isPositive()
                .isLessThanOrEqualTo(before.activity().searchedStates());

        cluster.nodes.getLast().kill();
        cluster.time.pass(10_000);
        assertThat(job().cost().cpuMillis() - before.cost().cpuMillis()).isBetween(10_000L, 40_000L);
    }

    @Test
    void theCostOutlastsTheLeaderAndACancellation() {
        cluster.nodes.subList(0, 3).forEach(SimulatedNode::drain);
        cluster.time.pass(1_000);
        SimulatedClient client = submit(SimulatedTask.composition(0, 500));
        cluster.time.pass(60_000);
        JobCost before = job().cost();
        assertThat(before.cpuMillis()).isBetween(55_000L, 60_000L);

        cluster.node(cluster.catalog.leader()).kill();
        cluster.time.pass(20_000);
        client.cancelling = true;
        cluster.finish(HOUR_MILLIS);

        assertThat(job().activity()).isNull();
        assertThat(job().cost().startedMillis()).isEqualTo(before.startedMillis());
        assertThat(job().cost().cpuMillis()).isBetween(68_000L, 81_000L);
    }

    @Test
    void theCostOutlastsAPowerCut() {
        var _ = submit(SimulatedTask.composition(0, 500));
        cluster.time.pass(100_000);
        JobCost before = job().cost();

        cluster.nodes.forEach(SimulatedNode::crash);
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.time.pass(20_000);

        assertThat(job().cost().startedMillis()).isEqualTo(before.startedMillis());
        assertThat(job().cost().cpuMillis()).isGreaterThan(before.cpuMillis() - 30_000);
    }

    @Test
    void restartsAndWaitingOutlastTheLeader() {
        cluster.nodes.subList(0, 3).forEach(SimulatedNode::drain);
        cluster.time.pass(1_000);
        IntStream.range(0, 3).forEach(id -> submit(SimulatedTask.composition(id, 900)));
        cluster.time.pass(5_000);
        cluster.nodes.getLast().kill();
        cluster.addNode(1);
        cluster.time.pass(100_000);
        List<JobCost> before = jobs().stream().map(JobSummary::cost).toList();
        assertThat(before).anyMatch(cost -> cost.restarts() > 0).anyMatch(cost -> cost.waitingMillis() > 90_000);

        cluster.node(cluster.catalog.leader()).kill();
        cluster.time.pass(10_000);

        assertThat(jobs()).zipSatisfy(before, (job, earlier) -> {
            assertThat(job.cost().restarts()).isGreaterThanOrEqualTo(earlier.restarts());
            assertThat(job.cost().waitingMillis()).isGreaterThan(earlier.waitingMillis() - 30_000);
        });
    }

    @Test
    @KnownIssue(because = "no later leader hears of that attempt", failsWith = "restarts under the next leader")
    void anAttemptThatIsLostWithTheLeaderIsCounted() {
        List<SimulatedClient> clients = IntStream.range(0, 12)
                .mapToObj(id -> submit(SimulatedTask.composition(id, 900)))
                .toList();
        cluster.time.pass(30_000);
        Peer leader = cluster.catalog.leader();
        List<String> struck = cluster.attempts.stream()
                .filter(attempt -> attempt.spec.members().getFirst().peer().equals(leader))
                .map(attempt -> clients.get(attempt.task.id()).job.id())
                .toList();
        assertThat(struck).isNotEmpty();

        cluster.node(leader).kill();
        cluster.time.pass(30_000);

        assertThat(jobs())
                .filteredOn(job -> struck.contains(job.job()))
                .as("restarts under the next leader")
                .allMatch(job -> job.cost().restarts() > 0);
    }

    @Test
    void aYoungJobThatIsLostWithTheLeaderKeepsItsStartAndCountsARestart() {
        submit(SimulatedTask.composition(0, 500));
        cluster.time.pass(10_000);
        JobCost before = job().cost();

        cluster.nodes.forEach(SimulatedNode::crash);
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.time.pass(20_000);

        assertThat(job().cost().startedMillis()).isEqualTo(before.startedMillis());
        assertThat(job().cost().restarts()).isOne();
    }

    @Test
    void theEndOfLikeJobsIsForecastByTheirPace() {
        assertThat(backlog().secondsLeft()).isNull();
        IntStream.range(0, 200).forEach(id -> submit(SimulatedTask.composition(id, 10)));
        cluster.time.pass(120_000);
        long forecastMillis = 1_000 * backlog().secondsLeft();
        long fromMillis = cluster.time.nowMillis();

        cluster.finish(HOUR_MILLIS);
        assertThat(forecastMillis).isCloseTo(cluster.time.nowMillis() - fromMillis, withinPercentage(20));
    }

    @Test
    void theEndIsUnknownOnceAJobIsUnlikeAllThatHaveEnded() {
        submit(SimulatedTask.composition(0, 900));
        cluster.time.pass(30_000);
        assertThat(backlog().secondsLeft()).isNull();

        IntStream.range(1, 9).forEach(id -> submit(SimulatedTask.composition(id, 10)));
        cluster.time.pass(120_000);
        assertThat(backlog().runningJobs()).isOne();
        assertThat(backlog().secondsLeft()).isNull();
    }

    private SimulatedClient submit(SimulatedTask task) {
        return cluster.submit("ann", CheckOptions.DEFAULT, List.of(task));
    }

    private JobSummary job() {
        return jobs().getFirst();
    }

    private List<JobSummary> jobs() {
        return cluster.ask(desk -> desk.jobs(JobQuery.newest(100))).page().jobs();
    }

    private ClusterStatus.Backlog backlog() {
        return cluster.ask(ClientRequestHandler::status).backlog();
    }
}
