package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.task.CheckOptions;

/**
 * What the scheduler does in particular situations. All times are simulated: a core counts a million states a second.
 */
class SchedulingTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final CheckOptions NO_REUSE = spread(0);

    @Test
    void aLargeUnknownTaskIsOnEveryWorkerWithinASecond() {
        Simulation cluster = Simulation.settled(400);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, tasks(0, 1, 2e9));
        cluster.finish(HOUR_MILLIS);
        SimulatedAttempt last = cluster.attempts.getLast();
        assertThat(last.spec.members()).hasSize(400 - cluster.members.size());
        assertThat(last.startedMillis - client.submittedMillis).isLessThan(1_100);
        assertThat(last.spec.afterFailure()).isFalse();
    }

    @Test
    void aSmallTaskRunsOnOneNodeAndAForecastLargeOneStartsOnMany() {
        Simulation cluster = Simulation.settled(16);
        cluster.submit(
                "ann",
                CheckOptions.DEFAULT,
                List.of(SimulatedTask.of(0, 1e4), new SimulatedTask(1, 1_000_000_000, true, true)));
        cluster.finish(HOUR_MILLIS);
        assertThat(attemptsAt(cluster, 0))
                .singleElement()
                .matches(attempt -> attempt.spec.members().size() == 1);
        assertThat(attemptsAt(cluster, 1).getFirst().spec.members()).hasSizeGreaterThanOrEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHeavyTailedNightKeepsTheCoresBusy(boolean forecast) {
        Simulation cluster = Simulation.settled(100);
        SplittableRandom random = new SplittableRandom(5);
        for (int job = 0; job < 60; job++) {
            cluster.submit(
                    "owner-" + job % 25,
                    NO_REUSE,
                    IntStream.range(0, 20)
                            .mapToObj(id -> new SimulatedTask(
                                    id, (long) Math.pow(10, 3 + 6 * Math.pow(random.nextDouble(), 3)), forecast, true))
                            .toList());
        }
        cluster.finish(HOUR_MILLIS);
        long states = cluster.clients.stream()
                .flatMap(client -> client.tasks.stream())
                .mapToLong(SimulatedTask::states)
                .sum();
        double idealMillis = (double) states / SimulatedAttempt.STATES_PER_CORE_MILLI / 100;
        assertThat(idealMillis
                        / cluster.clients.stream()
                                .mapToLong(SimulatedClient::tookMillis)
                                .max()
                                .orElseThrow())
                .isGreaterThan(0.85);
    }

    @Test
    void theFirstRevisionsTellWhichTasksOfTheOthersToStartFirst() {
        Simulation cluster = Simulation.settled(30);
        List<SimulatedTask> largestLast = Stream.concat(tasks(0, 12, 5e6).stream(), tasks(12, 1, 6e7).stream())
                .toList();
        IntStream.range(0, 20).forEach(_ -> cluster.submit("ann", NO_REUSE, largestLast));
        cluster.finish(HOUR_MILLIS);
        long idealMillis = 20 * 120_000_000L / SimulatedAttempt.STATES_PER_CORE_MILLI / 29;
        assertThat(cluster.clients).allMatch(client -> client.tookMillis() < 1.15 * idealMillis);
        assertThat(attemptsAt(cluster, 12))
                .allMatch(attempt -> attempt.spec.members().size() == 1);
    }

    @Test
    void aWideSpreadWaitsForQuietNodesRatherThanTakeTheCatalogs() {
        Simulation cluster = Simulation.settled(30);
        cluster.nodes.getLast().pause(2_500);
        cluster.time.pass(2_000);
        cluster.submit("ann", spread(30 - cluster.members.size()), tasks(0, 1, 10));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts.getLast().spec.members())
                .noneMatch(member -> cluster.members.contains(member.peer()));
    }

    @Test
    void identicalTasksUnderWayAreExploredOnceAndCreditedOnce() {
        Simulation cluster = Simulation.settled(3);
        IntStream.range(0, 5)
                .forEach(owner -> cluster.submit("owner-" + owner, CheckOptions.DEFAULT, tasks(0, 1, 1e6)));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(1);
        assertThat(cluster.clients.stream()
                        .mapToLong(client ->
                                ((Result.Complete) client.result()).work().exploredStates())
                        .sum())
                .isEqualTo(1_000_000);
    }

    @Test
    void shortTasksPassLongOnes() {
        Simulation cluster = Simulation.settled(3);
        cluster.submit("ann", NO_REUSE, tasks(0, 3, 2e8));
        cluster.time.pass(5_000);
        SimulatedClient quick = cluster.submit("ann", NO_REUSE, tasks(10, 40, 1e3));
        cluster.finish(HOUR_MILLIS);
        assertThat(quick.tookMillis()).isLessThan(1_000);
    }

    @Test
    void oneOwnersHundredJobsDoNotHoldUpAnothersOne() {
        Simulation cluster = Simulation.settled(4);
        IntStream.range(0, 100).forEach(_ -> cluster.submit("ann", NO_REUSE, tasks(0, 4, 3e6)));
        cluster.time.pass(5_000);
        SimulatedClient other = cluster.submit("bob", NO_REUSE, tasks(0, 4, 3e6));
        cluster.finish(HOUR_MILLIS);
        assertThat(other.tookMillis()).isLessThan(12_000);
    }

    @Test
    void anUnboundedJobFailsWithItsCauseAndDoesNotStarveTheNight() {
        Simulation cluster = Simulation.settled(16);
        SimulatedClient unbounded = cluster.submit("ann", NO_REUSE, tasks(0, 2, (double) SimulatedTask.UNBOUNDED));
        cluster.time.pass(10_000);
        List<SimulatedClient> night = Stream.generate(() -> cluster.submit("ann", NO_REUSE, tasks(0, 8, 4e6)))
                .limit(40)
                .toList();
        cluster.finish(2 * HOUR_MILLIS);
        assertThat(night).allMatch(client -> client.result().status() == Status.COMPLETE);
        assertThat(night.stream().mapToLong(SimulatedClient::tookMillis).max().orElseThrow())
                .isLessThan(2 * 80_000);
        assertThat(((Result.Unanswered) unbounded.result()).error()).contains("out of memory");
    }

    @Test
    void aTaskThatOutgrowsItsNodeResumesOnMore() {
        Simulation cluster = Simulation.settled(8);
        cluster.submit("ann", NO_REUSE, tasks(0, 8, 4e8));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.clients.getFirst().result().status()).isEqualTo(Status.COMPLETE);
        assertThat(attemptsAt(cluster, 0).getLast().resumedStates).isGreaterThan(200_000_000);
    }

    @Test
    void spreadIsExactOrRefused() {
        Simulation cluster = Simulation.settled(30);
        cluster.submit("ann", spread(30), tasks(0, 1, 10));
        cluster.submit("ann", spread(3), tasks(1, 1, 5e7));
        SimulatedClient tooMany = cluster.submit("ann", spread(31), tasks(2, 1, 10));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts)
                .extracting(attempt -> attempt.spec.members().size())
                .containsExactlyInAnyOrder(30, 3);
        assertThat(tooMany.refusal()).isEqualTo("--spread 31 needs that many nodes, and 30 are up");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadOrPausedMemberCostsSecondsAndTheRestResume(boolean paused) {
        Simulation cluster = Simulation.settled(8);
        cluster.submit("ann", spread(8), tasks(0, 1, 1e9));
        cluster.time.pass(30_000);
        if (paused) {
            cluster.nodes.getLast().pause(HOUR_MILLIS);
        } else {
            cluster.nodes.getLast().crash();
        }
        cluster.time.pass(3_300);
        SimulatedAttempt resumed = cluster.attempts.getLast();
        assertThat(resumed.spec.members()).hasSize(7);
        assertThat(resumed.spec.afterFailure()).isTrue();
        assertThat(resumed.resumedStates).isGreaterThan(190_000_000);
    }

    @Test
    void theSurvivorsOfAGroupKeepTheirPlaces() {
        Simulation cluster = Simulation.settled(30);
        cluster.submit("ann", spread(20), tasks(0, 1, 1e9));
        cluster.time.pass(10_000);
        var before = cluster.attempts.getLast().spec.members();
        cluster.node(before.get(3).peer()).crash();
        cluster.time.pass(6_000);
        var after = cluster.attempts.getLast().spec.members();
        assertThat(IntStream.range(0, 20).filter(place -> !before.get(place).equals(after.get(place))))
                .containsExactly(3);
    }

    @Test
    void aSlowNodeIsNotGivenUpWhileOthersAreLateToo() {
        Simulation cluster = Simulation.settled(8);
        cluster.submit("ann", spread(8), tasks(0, 1, 2e8));
        cluster.time.pass(2_000);
        cluster.nodes.get(6).pause(2_000);
        cluster.time.pass(5_000);
        cluster.nodes.get(7).pause(4_000);
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(1);
    }

    @Test
    void aChangeOfLeaderLosesNoRunningWork() {
        Simulation cluster = Simulation.settled(8);
        cluster.submit("ann", spread(8), tasks(0, 1, 3e8));
        cluster.time.pass(10_000);
        cluster.catalog.elect(cluster.members.getLast());
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(1);
    }

    @Test
    void aGroupThatLosesAMemberWithTheLeaderResumesAsAGroup() {
        Simulation cluster = Simulation.settled(8);
        cluster.submit("ann", NO_REUSE, tasks(0, 1, 3e8));
        cluster.time.pass(15_000);
        int before = cluster.attempts.size();
        cluster.node(cluster.catalog.leader()).crash();
        cluster.time.pass(8_000);
        assertThat(cluster.attempts.get(before).spec.members()).hasSize(7);
        assertThat(cluster.attempts.get(before).resumedStates).isGreaterThan(50_000_000);
    }

    @Test
    void theLossOfADriverLosesNoAnswer() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.of(0, 1e3), SimulatedTask.of(1, 1e8)));
        cluster.time.pass(5_000);
        cluster.nodes.getLast().crash();
        cluster.finish(HOUR_MILLIS);
        assertThat(attemptsAt(cluster, 0)).hasSize(1);
    }

    @Test
    void aFullDiskAndLinksThatWorkOneWayAreWorkedAround() {
        Simulation cluster = Simulation.settled(12);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, tasks(0, 1, 3e8));
        cluster.time.pass(2_000);
        cluster.nodes.get(3).diskFull = true;
        cluster.cuts.add(new Simulation.Link(cluster.nodes.getFirst(), cluster.nodes.get(4)));
        cluster.nodes
                .subList(6, 12)
                .forEach(other -> cluster.cuts.add(new Simulation.Link(other, cluster.nodes.get(5))));
        cluster.finish(HOUR_MILLIS);
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void retriesEndWithTheCauseWhenEveryDiskIsFull() {
        Simulation cluster = Simulation.settled(3);
        cluster.nodes.forEach(node -> node.diskFull = true);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, tasks(0, 1, 1e8));
        cluster.finish(60_000);
        assertThat(((Result.Unanswered) client.result()).error()).contains("the disk is full");
    }

    @Test
    void aTaskThatIsNearlyOverIsNotMoved() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", NO_REUSE, tasks(0, 1, 2e8));
        cluster.time.pass(42_000);
        int before = cluster.attempts.size();
        IntStream.range(0, 4).forEach(_ -> cluster.addNode(1));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(before);
    }

    @Test
    void nodesThatJoinHelpTheRunningTask() {
        Simulation cluster = Simulation.settled(3);
        cluster.submit("ann", NO_REUSE, tasks(0, 1, 5e8));
        cluster.time.pass(20_000);
        IntStream.range(0, 9).forEach(_ -> cluster.addNode(1));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts.getLast().spec.members()).hasSize(12);
        assertThat(cluster.attempts.getLast().resumedStates).isGreaterThan(50_000_000);
    }

    private static CheckOptions spread(int nodes) {
        return new CheckOptions(false, CheckOptions.Method.AUTO, nodes, Long.MAX_VALUE, false, 5_000);
    }

    private static List<SimulatedTask> tasks(int firstId, int count, double states) {
        return IntStream.range(firstId, firstId + count)
                .mapToObj(id -> SimulatedTask.of(id, states))
                .toList();
    }

    private static List<SimulatedAttempt> attemptsAt(Simulation cluster, int task) {
        return cluster.attempts.stream()
                .filter(attempt -> attempt.task.id() == task)
                .toList();
    }
}
