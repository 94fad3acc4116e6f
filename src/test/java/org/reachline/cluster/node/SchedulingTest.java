package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.testing.KnownIssue;

/**
 * What the scheduler does in particular situations. All times are simulated: a core counts a million states a second.
 */
class SchedulingTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final CheckOptions NO_REUSE = spread(0);

    @Test
    void aLargeUnknownTaskGrowsInPlaceOntoEveryWorker() {
        Simulation cluster = Simulation.settled(400);
        cluster.submit("ann", NO_REUSE, tasks(0, 1, 2e9));
        cluster.time.pass(3_000);
        assertThat(cluster.attempts.getFirst().group.cores()).isGreaterThan(10);
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(1);
        assertThat(cluster.attempts.getFirst().group.members())
                .hasSize(400 - cluster.members.size())
                .noneMatch(member -> cluster.members.contains(member.node().peer));
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 200})
    void theLeaderOfALargeClusterTakesNoTaskHoweverMuchWaits(int nodes) {
        Simulation cluster = Simulation.settled(nodes);
        cluster.submit("ann", NO_REUSE, tasks(0, 2 * nodes, 1e9));

        cluster.time.pass(20_000);

        assertThat(cluster.attempts.stream()
                        .flatMap(attempt -> attempt.group.members().stream())
                        .map(member -> member.node().peer)
                        .distinct())
                .hasSize(nodes - (nodes < 200 ? 1 : cluster.members.size()))
                .doesNotContain(cluster.catalog.leader());
    }

    @Test
    void aNewTaskTakesCoresFromARunningGroupWhichGetsThemBack() {
        Simulation cluster = Simulation.settled(100);
        cluster.submit("ann", NO_REUSE, tasks(0, 1, 1e10));
        cluster.time.pass(20_000);
        SimulatedClient other = cluster.submit("bob", NO_REUSE, tasks(1, 1, 1e8));
        cluster.time.pass(2_000);
        SimulatedAttempt newcomer = cluster.attempts.getLast();
        assertThat(newcomer.group.grantedCores())
                .as("a third of an equal share")
                .isEqualTo(16);
        cluster.finish(HOUR_MILLIS);
        assertThat(other.tookMillis()).isLessThan((long) newcomer.task.millisOn(16) + 4_500);
        assertThat(cluster.attempts).hasSize(2);
        assertThat(cluster.attempts.getFirst().group.cores()).isEqualTo(99);
    }

    /** The leader of so many nodes takes no task. */
    @Test
    void aGroupGivesUpItsNodesWhileItsFirstComposes() {
        assertASearchTakesOverFromAComposition(26, 25);
    }

    @Test
    @KnownIssue(because = "no group moves to grow by less than half", failsWith = "the cores of both")
    void theNextGroupTakesThemAllThoughThatIsASmallStep() {
        assertASearchTakesOverFromAComposition(20, 20);
    }

    private static void assertASearchTakesOverFromAComposition(int nodes, int working) {
        Simulation cluster = Simulation.settled(nodes);
        Estimate searchedBefore = new Estimate(500_000, 100);
        cluster.submit("ann", NO_REUSE, List.of(new SimulatedTask(0, 0, 60_000, 1, 1, searchedBefore, true)));
        cluster.time.pass(1_000);
        assertThat(cluster.attempts.getFirst().group.cores()).isEqualTo(working);
        cluster.submit("bob", NO_REUSE, tasks(1, 1, 1e9));
        cluster.time.pass(8_000);
        assertThat(cluster.attempts)
                .extracting(attempt -> attempt.group.cores())
                .as("the cores of both")
                .containsExactly(1, working - 1);
    }

    @Test
    void aTaskThatLostItsOnlyNodeResumesOnTheGroupThatItDeserves() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", NO_REUSE, tasks(0, 4, 2e8));
        cluster.time.pass(100_000);
        SimulatedAttempt lost = cluster.attempts.stream()
                .filter(attempt ->
                        attempt.group.members().contains(cluster.nodes.getLast().life()))
                .findFirst()
                .orElseThrow();
        assertThat(lost.group.cores()).isEqualTo(1);
        cluster.nodes.getLast().kill();
        IntStream.range(0, 96).forEach(_ -> cluster.addNode(1));
        cluster.time.pass(4_000);
        SimulatedAttempt resumed = attemptsAt(cluster, lost.task.id()).getLast();
        assertThat(resumed.resumedStates).isGreaterThan(90_000_000);
        assertThat(resumed.group.cores()).isGreaterThan(15);
    }

    @Test
    void aKilledMemberIsReplacedWithinAFractionOfASecond() {
        Simulation cluster = Simulation.settled(400);
        cluster.submit(
                "ann",
                CheckOptions.DEFAULT,
                List.of(SimulatedTask.search(0, 1_000, 32).forecast(1)));
        for (int kills = 1; kills <= 5; kills++) {
            cluster.time.pass(8_000);
            cluster.node(cluster.attempts.getLast().spec.members().getLast().peer())
                    .kill();
            cluster.time.pass(250);
            assertThat(cluster.attempts).hasSize(kills + 1);
            assertThat(cluster.attempts.getLast().spec.members()).hasSize(32);
        }
    }

    @Test
    void aGroupThatLosesANodeOfAFullClusterIsBackAtOnceAtItsSize() {
        Simulation cluster = Simulation.settled(60);
        cluster.submit(
                "ann",
                CheckOptions.DEFAULT,
                IntStream.range(0, 8)
                        .mapToObj(id -> SimulatedTask.search(id, 400, 60)
                                .like(SimulatedScaling.PALLET_LOOP)
                                .withBytesPerState(24)
                                .forecast(1))
                        .toList());
        cluster.time.pass(150_000);
        SimulatedAttempt lost = attemptsAt(cluster, 0).getLast();
        List.copyOf(lost.group.members()).getLast().node().kill();
        cluster.time.pass(500);
        SimulatedAttempt resumed = attemptsAt(cluster, 0).getLast();
        assertThat(resumed.resumedStates).isGreaterThan(100_000_000);
        assertThat(resumed.spec.members()).hasSize(lost.group.cores() - 1);
    }

    @Test
    void anAttemptWithoutProgressIsRetriedAndFailsItsJobTheThirdTime() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, tasks(0, 1, 1e8));
        for (int tries = 1; tries <= 3; tries++) {
            int attempts = tries;
            assertThat(cluster.time.runUntil(() -> cluster.attempts.size() == attempts, HOUR_MILLIS))
                    .isTrue();
            cluster.attempts.getLast().hung = true;
        }
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(3).noneMatch(SimulatedAttempt::running);
        assertThat(((Result.Unanswered) client.result()).error()).contains("no progress for 480 s while preparing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAPowerCutATaskThatDoesNotFitWaitsForTheOtherNodes(boolean theyReturn) {
        Simulation cluster = Simulation.settled(12);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, tasks(0, 1, 2e9));
        cluster.time.pass(150_000);
        cluster.nodes.forEach(SimulatedNode::crash);
        cluster.nodes.subList(0, 3).forEach(SimulatedNode::restart);
        cluster.time.pass(120_000);
        assertThat(client.done()).isFalse();
        if (theyReturn) {
            cluster.nodes.subList(3, 12).forEach(SimulatedNode::restart);
        }
        cluster.finish(HOUR_MILLIS);
        assertThat(client.result().status()).isEqualTo(theyReturn ? Status.COMPLETE : Status.FAILED);
    }

    @Test
    void anEndlessTaskOnEveryCoreIsSuspendedForAnownerOfJobsTask() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit(
                "ann",
                NO_REUSE,
                IntStream.range(0, 4)
                        .mapToObj(id -> SimulatedTask.search(id, 600, 1).forecast(1))
                        .toList());
        cluster.time.pass(10_000);
        SimulatedClient other = cluster.submit(
                "bob", NO_REUSE, List.of(SimulatedTask.search(9, 100, 1).forecast(1)));
        cluster.finish(HOUR_MILLIS);
        assertThat(other.tookMillis()).isLessThan(105_000);
        assertThat(cluster.attempts).hasSize(6);
        assertThat(cluster.attempts.getLast().resumedStates).isGreaterThan(10_000_000);
        assertThat(cluster.attempts.getLast().spec.afterFailure()).isFalse();
    }

    @Test
    void newJobsAreReadOutsideTheGroups() {
        Simulation cluster = Simulation.settled(40);
        cluster.submit(
                "ann",
                CheckOptions.DEFAULT,
                List.of(SimulatedTask.search(0, 1_000, 32).forecast(1)));
        cluster.time.pass(5_000);
        IntStream.range(0, 20).forEach(owner -> cluster.submit("owner-" + owner, NO_REUSE, List.of()));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts.getFirst().group.members())
                .hasSize(32)
                .allMatch(member -> member.node().drives == 0);
    }

    @Test
    void aSmallTaskRunsOnOneNodeAndAForecastLargeOneStartsOnMany() {
        Simulation cluster = Simulation.settled(16);
        cluster.submit(
                "ann",
                CheckOptions.DEFAULT,
                List.of(SimulatedTask.of(0, 1e4), SimulatedTask.of(1, 1e9).forecast(1)));
        cluster.finish(HOUR_MILLIS);
        assertThat(attemptsAt(cluster, 0))
                .singleElement()
                .matches(attempt -> attempt.spec.members().size() == 1);
        assertThat(attemptsAt(cluster, 1).getFirst().spec.members()).hasSizeGreaterThanOrEqualTo(8);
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShortJobPassesCompositionsOfManyOwnersAndEachOwnerLosesOneTrialAtMost(boolean hasRoomToPark) {
        Simulation cluster = Simulation.settled(5);
        cluster.hasRoomToPark = hasRoomToPark;
        int owners = 100;
        for (int job = 0; job < 3 * owners; job++) {
            cluster.submit("owner-" + job % owners, NO_REUSE, List.of(SimulatedTask.composition(job, 1_000)));
        }
        for (int probe = 0; probe < 60; probe++) {
            cluster.time.pass(5_000);
            SimulatedClient quick = cluster.submit("guest", NO_REUSE, tasks(1_000, 3, 1e3));
            assertThat(cluster.time.runUntil(quick::done, 3_000))
                    .as("probe %d is answered", probe)
                    .isTrue();
        }
        assertThat(cluster.attempts)
                .filteredOn(attempt -> attempt.task.composeMillis() > 0 && !attempt.running() && !attempt.parked)
                .hasSizeLessThanOrEqualTo(owners);
    }

    @Test
    void theManyTinyTasksOfAShortJobPassABacklogSideBySide() {
        Simulation cluster = Simulation.settled(8);
        for (int job = 0; job < 30; job++) {
            cluster.submit("owner-" + job, NO_REUSE, List.of(SimulatedTask.composition(job, 1_000)));
        }
        cluster.time.pass(60_000);
        List<SimulatedTask> tiny = IntStream.range(100, 140)
                .mapToObj(id -> SimulatedTask.composition(id, 0.1))
                .toList();
        SimulatedClient quick = cluster.submit("guest", NO_REUSE, tiny);
        assertThat(cluster.time.runUntil(quick::done, 60_000)).isTrue();
        assertThat(quick.tookMillis())
                .as("less than in a row on a core of their own")
                .isLessThan(40 * 100);
    }

    @Test
    void oneOwnersHundredJobsDoNotHoldUpAnothersOne() {
        Simulation cluster = Simulation.settled(4);
        IntStream.range(0, 100).forEach(_ -> cluster.submit("ann", NO_REUSE, tasks(0, 4, 3e6)));
        cluster.time.pass(5_000);
        SimulatedClient other = cluster.submit("bob", NO_REUSE, tasks(0, 4, 3e6));
        cluster.finish(HOUR_MILLIS);
        assertThat(other.tookMillis()).as("less than on one core of its own").isLessThan(4 * (400 + 3_000));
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
    void likeTasksDoNotPassASpareCoreRound() {
        assertThat(movesOfSixOnSevenCores(tasks(0, 6, 1e8))).isLessThan(6);
    }

    @Test
    @KnownIssue(because = "the same exchanges shorten heavy nights a little", failsWith = "moves of the spare core")
    void likeTasksWithForecastsDoNotPassASpareCoreRound() {
        List<SimulatedTask> forecast =
                tasks(0, 6, 1e8).stream().map(task -> task.forecast(1)).toList();
        assertThat(movesOfSixOnSevenCores(forecast))
                .as("moves of the spare core")
                .isLessThan(6);
    }

    @Test
    void tasksThatDoNotFitSideBySideTakeTurnsOnMoreNodes() {
        assertTwoTurnsAtMost(Simulation.settled(9));
    }

    /** It holds for some seeds. */
    @Test
    @KnownIssue(
            because = "a task may be suspended each time that the groups need a further node",
            failsWith = "the turns of a task")
    void tasksThatDoNotFitSideBySideTakeTwoTurnsAtMostWithNoNodeToSpare() {
        for (long seed = 1; seed <= 10; seed++) {
            Simulation cluster = new Simulation(seed, 8, 1, LedgerLimits.DEFAULT);
            cluster.time.pass(3_000);
            assertTwoTurnsAtMost(cluster);
        }
    }

    private static void assertTwoTurnsAtMost(Simulation cluster) {
        cluster.submit("ann", NO_REUSE, tasks(0, 8, 4e8));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.clients.getFirst().result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).anyMatch(attempt -> attempt.resumedStates > 200_000_000);
        for (int task = 0; task < 8; task++) {
            List<SimulatedAttempt> turns = attemptsAt(cluster, task);
            assertThat(turns).as("the turns of a task").hasSizeBetween(1, 2);
            assertThat(turns.getLast().resumedStates)
                    .isEqualTo(
                            turns.size() == 1 ? 0 : turns.getFirst().progress().states());
        }
    }

    @Test
    void aNarrowTaskGrowsForItsMemoryBeforeThatRunsOut() {
        Simulation cluster = Simulation.settled(20);
        cluster.submit("ann", NO_REUSE, List.of(new SimulatedTask(0, 100_000_000, 0, 1, 120, Estimate.UNKNOWN, true)));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts)
                .singleElement()
                .as("the fewest on which the fullest member is under 70 percent full")
                .matches(attempt -> attempt.group.cores() == 9);
    }

    @Test
    void aTaskThatRanOutOfMemoryIsRetriedOnLittleMoreThanItFilled() {
        Simulation cluster = Simulation.settled(100);
        cluster.submit("ann", NO_REUSE, List.of(new SimulatedTask(0, 4_000_000, 0, 1, 1_000, Estimate.UNKNOWN, true)));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(2);
        assertThat(cluster.attempts.getLast().spec.members()).hasSize(2);
    }

    @Test
    void aSpreadTaskThatNeedsALostNodesMemoryWaitsForIt() {
        Simulation cluster = Simulation.settled(4);
        SimulatedClient client = cluster.submit(
                "ann", spread(4), List.of(SimulatedTask.of(0, 8.5e7).withBytesPerState(100)));
        cluster.time.pass(3_000);
        SimulatedNode last = cluster.nodes.getLast();
        last.kill();
        cluster.time.pass(200_000);
        assertThat(client.done()).isFalse();
        assertThat(cluster.attempts).noneMatch(attempt -> attempt.spec.maySpill());

        last.restart();
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aJobGoesOnAfterTheNodesOfOneMachineHaveStoppedInTurn() {
        Simulation cluster = Simulation.settled(6);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.of(0, 2e8)));
        cluster.time.pass(5_000);
        for (SimulatedNode node : cluster.nodes.subList(2, 6)) {
            node.kill();
            cluster.time.pass(1_000);
        }

        assertThat(cluster.time.runUntil(client::done, HOUR_MILLIS)).isTrue();
    }

    @Test
    void aTaskThatWaitedForANodeResumesAsSoonAsThatIsBackAgain() {
        Simulation cluster = Simulation.settled(4);
        SimulatedNode last = cluster.nodes.getLast();
        last.kill();
        SimulatedClient client = cluster.submit(
                "ann", NO_REUSE, List.of(SimulatedTask.of(0, 8.5e7).withBytesPerState(100)));
        cluster.time.pass(150_000);
        assertThat(client.done()).isFalse();
        assertThat(cluster.attempts).noneMatch(SimulatedAttempt::running);
        for (int returns = 0; returns < 2; returns++) {
            last.restart();
            cluster.time.pass(5_000);
            assertThat(cluster.attempts.getLast().running()).isTrue();
            last.kill();
            cluster.time.pass(1_000);
        }
    }

    @Test
    void afterAChangeOfLeaderNoNodeIsWaitedForWhileAllAreUp() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.of(0, 1e9).withBytesPerState(100)));
        cluster.time.pass(10_000);
        cluster.catalog.elect(cluster.members.getLast());
        assertThat(cluster.time.runUntil(() -> cluster.attempts.getLast().ranOutOfMemory(), 200_000))
                .isTrue();
        cluster.time.pass(1_000);
        assertThat(cluster.attempts.getLast().spec.maySpill()).isTrue();
    }

    @Test
    void aTaskThatNeedsEveryNodeGetsItsTurnBesideAnEndlessOne() {
        Simulation cluster = Simulation.settled(8);
        cluster.submit(
                "ann",
                NO_REUSE,
                List.of(new SimulatedTask(0, SimulatedTask.UNBOUNDED, 0, 1, 0, Estimate.UNKNOWN, true)));
        SimulatedClient large = cluster.submit(
                "bob", NO_REUSE, List.of(SimulatedTask.of(1, 1.6e8).withBytesPerState(100)));
        assertThat(cluster.time.runUntil(large::done, HOUR_MILLIS)).isTrue();
        assertThat(large.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void anUnderratedGiantHasTheIdleNodesWithinTwoSecondsOfBeingAbleToUseThem() {
        Simulation cluster = Simulation.settled(400);
        cluster.submit(
                "ann",
                CheckOptions.DEFAULT,
                List.of(SimulatedTask.search(0, 2_830, 250).underrated()));
        cluster.time.pass(1_000);
        SimulatedAttempt giant = cluster.attempts.getFirst();
        for (int second = 0; second < 10; second++) {
            int useful = giant.progress().usefulCores();
            cluster.time.pass(2_200);
            assertThat(giant.group.grantedCores()).isGreaterThanOrEqualTo(useful * 4 / 5);
        }
    }

    @Test
    void aNodeIsNotGivenUpForAPauseOfItsCollector() {
        Simulation cluster = Simulation.settled(8);
        cluster.submit("ann", spread(8), tasks(0, 1, 2e8));
        cluster.time.pass(5_000);
        cluster.nodes.getLast().pause(7_000);
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(1);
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
        cluster.time.pass(25_000);
        long earlier = cluster.attempts.getLast().progress().states();
        cluster.time.pass(5_000);
        if (paused) {
            cluster.nodes.getLast().pause(HOUR_MILLIS);
        } else {
            cluster.nodes.getLast().crash();
        }
        cluster.time.pass(paused ? 8_300 : 3_300);
        SimulatedAttempt resumed = cluster.attempts.getLast();
        assertThat(resumed.spec.members()).hasSize(7);
        assertThat(resumed.spec.afterFailure()).isTrue();
        assertThat(earlier).isGreaterThan(100_000_000).isLessThan(resumed.resumedStates);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aMemberWithManyStatesIsAwaitedOnlyWhileItsMachineAnswers(boolean pausedFirst, boolean cutOff) {
        Simulation cluster = Simulation.settled(8);
        SimulatedNode member = cluster.nodes.getLast();
        cluster.submit("ann", spread(8), tasks(0, 1, 1e9));
        cluster.time.pass(10_000);
        member.furtherUsedBytes = 2L << 30;
        cluster.time.pass(5_000);
        if (pausedFirst) {
            member.pause(HOUR_MILLIS);
            cluster.time.pass(4_000);
        }
        assertThat(cluster.attempts).hasSize(1);

        if (cutOff) {
            cluster.cuts.add(new Simulation.Link(member, cluster.node(cluster.catalog.leader())));
        } else {
            member.crash();
        }
        cluster.time.pass(3_300);

        assertThat(cluster.attempts.getLast().spec.members()).hasSize(7);
    }

    @Test
    void aPausedMemberIsGivenUpWithinNineSecondsWhateverItHolds() {
        Simulation cluster = Simulation.settled(8);
        SimulatedNode member = cluster.nodes.getLast();
        cluster.submit("ann", spread(8), tasks(0, 1, 1e9));
        cluster.time.pass(10_000);
        member.furtherUsedBytes = 2L << 30;
        cluster.time.pass(5_000);

        member.pause(HOUR_MILLIS);
        cluster.time.pass(9_000);

        assertThat(cluster.attempts.getLast().spec.members()).hasSize(7);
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
        Simulation.Link toLeader = new Simulation.Link(cluster.nodes.get(7), cluster.node(cluster.catalog.leader()));
        cluster.cuts.add(toLeader);
        cluster.time.after(4_000, () -> cluster.cuts.remove(toLeader));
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
        cluster.time.pass(10_000);
        long earlier = cluster.attempts.getLast().progress().states();
        cluster.time.pass(5_000);
        int before = cluster.attempts.size();
        cluster.node(cluster.catalog.leader()).crash();
        cluster.time.pass(8_000);
        assertThat(cluster.attempts.get(before).spec.members()).hasSize(7);
        assertThat(earlier).isGreaterThan(30_000_000).isLessThan(cluster.attempts.get(before).resumedStates);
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

    /** That costs only time: {@link ShownVerdictsTest} has the verdicts that clients have seen. */
    @Test
    @KnownIssue(
            because = "without reuse, only the driver and the leader hold a short task's answer",
            failsWith = "the answered task")
    void theLossOfADriverTogetherWithTheLeaderLosesNoAnswer() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.of(0, 1e3), SimulatedTask.of(1, 1e8)));
        cluster.time.pass(5_000);
        cluster.nodes.getLast().crash();
        cluster.node(cluster.catalog.leader()).crash();
        cluster.finish(HOUR_MILLIS);
        assertThat(attemptsAt(cluster, 0)).as("the answered task").hasSize(1);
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
    void aGroupWhoseLinksFailAgainAndAgainIsHalved() {
        Simulation cluster = Simulation.settled(16);
        cluster.submit("ann", NO_REUSE, tasks(0, 1, 3e8));
        cluster.time.pass(8_000);
        for (int failure = 0; failure < 2; failure++) {
            int attempts = cluster.attempts.size();
            cluster.attempts.getLast().ending().complete(new TaskEnding.Interrupted("a link broke"));
            while (cluster.attempts.size() == attempts) {
                cluster.time.pass(100);
            }
        }
        assertThat(cluster.attempts.get(1).spec.members()).hasSize(16);
        assertThat(cluster.attempts.get(2).spec.members()).hasSize(8);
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
        cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.of(0, 6e6).forecast(1)));
        cluster.time.pass(3_000);
        IntStream.range(0, 4).forEach(_ -> cluster.addNode(1));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).singleElement().matches(attempt -> attempt.group.moves == 0);
    }

    @Test
    void nodesThatJoinHelpTheRunningTask() {
        Simulation cluster = Simulation.settled(3);
        cluster.submit("ann", NO_REUSE, tasks(0, 1, 5e8));
        cluster.time.pass(20_000);
        IntStream.range(0, 9).forEach(_ -> cluster.addNode(1));
        cluster.time.pass(3_000);
        assertThat(cluster.attempts).singleElement().matches(attempt -> attempt.group.cores() == 12);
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

    private static int movesOfSixOnSevenCores(List<SimulatedTask> tasks) {
        Simulation cluster = Simulation.settled(7);
        cluster.submit("ann", NO_REUSE, tasks);
        cluster.time.pass(60_000);
        return cluster.attempts.stream()
                .mapToInt(attempt -> attempt.group.moves)
                .sum();
    }
}
