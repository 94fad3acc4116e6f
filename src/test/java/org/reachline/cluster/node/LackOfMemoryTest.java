package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.transport.Peer;

/** A lack of memory is final only for a task that has had all its nodes to itself, and no retry is made in vain. */
class LackOfMemoryTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final double STATES = 2e7;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpreadTaskTakesTheMembersAgainIfItNeedsTheirMemoryAfterAFault(boolean crash) {
        Simulation cluster = Simulation.settled(13);
        SimulatedClient client = cluster.submit("ann", spread(13), List.of(filling(cluster, 7.5)));
        cluster.time.pass(700);
        if (crash) {
            cluster.nodes.getLast().restart();
        } else {
            breakALink(cluster);
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).noneMatch(attempt -> attempt.spec.maySpill());
    }

    @Test
    void aLongChainGoesToDiskBeforeItGetsMoreNodes() {
        Simulation cluster = Simulation.settled(13);
        SimulatedTask chain = SimulatedTask.search(0, STATES / 1e6, 1)
                .withBytesPerState(filling(cluster, 20).bytesPerState());
        cluster.submit("ann", spread(0), List.of(chain));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts.getFirst().ranOutOfMemory()).isTrue();
        assertThat(cluster.attempts.getFirst().group.members()).hasSizeLessThan(13);
        assertThat(cluster.attempts.get(1).spec.maySpill()).isTrue();
        assertThat(cluster.attempts.getLast().group.members()).hasSize(13);
    }

    @ParameterizedTest
    @CsvSource({"2e7, true", "1e10, false"})
    void onlyAShortTaskGoesToDiskWithoutWaitingForAMissingNode(double states, boolean toDisk) {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", spread(0), List.of(small(0, states)));
        cluster.time.pass(toDisk ? 2_000 : 600_000);
        cluster.nodes.getLast().kill();
        for (int look = 0; look < 5 && !cluster.attempts.getLast().spec.maySpill(); look++) {
            cluster.time.pass(1_000);
            runOutOfMemory(cluster.attempts.getLast());
            cluster.time.pass(1_000);
        }

        assertThat(cluster.attempts.getLast().spec.maySpill()).isEqualTo(toDisk);
        assertThat(cluster.attempts.getLast().running()).isEqualTo(toDisk);
    }

    @ParameterizedTest
    @ValueSource(strings = {"OUT_OF_MEMORY", "OVER_BUDGET"})
    void aTaskThatFailsOnDiskStillWaitsForAMissingNode(NoVerdictException.Reason reason) {
        Simulation cluster = Simulation.settled(4);
        cluster.nodes.getLast().kill();
        SimulatedClient client = cluster.submit(
                "ann", spread(0), List.of(SimulatedTask.of(0, 8.5e7).withBytesPerState(100)));
        assertThat(cluster.time.runUntil(
                        () -> cluster.attempts.stream().anyMatch(attempt -> attempt.spec.maySpill()), 60_000))
                .isTrue();
        cluster.attempts.getLast().ending().complete(new TaskEnding.NoVerdict(reason, "too large for the disk"));
        cluster.time.pass(100_000);
        cluster.nodes.getLast().restart();
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aSpreadTaskTakesTheNodeThatCameBackWhileItRanWithout() {
        Simulation cluster = Simulation.settled(4);
        SimulatedClient client = cluster.submit("ann", spread(4), List.of(filling(cluster, 2.5)));
        for (int crashes = 0; crashes < 2; crashes++) {
            awaitGroupOf(cluster, 4);
            cluster.nodes.getLast().kill();
            cluster.time.pass(1_000);
            cluster.nodes.getLast().restart();
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).noneMatch(attempt -> attempt.spec.maySpill());
    }

    @Test
    void aSpreadTaskThatFitsNowhereEndsAfterAFaultToo() {
        Simulation cluster = Simulation.settled(13);
        SimulatedClient client = cluster.submit("ann", spread(13), List.of(filling(cluster, 20)));
        cluster.time.pass(700);
        cluster.nodes.getLast().restart();
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.FAILED);
        assertThat(cluster.attempts).hasSize(4);
        assertThat(cluster.attempts.getLast().spec.members()).hasSize(13);
    }

    @Test
    void aSpreadTaskWhoseLinksKeepBreakingGoesToDiskOnOneNodeAndEndsOnceItHasHadAllNodes() {
        Simulation cluster = Simulation.settled(2);
        SimulatedClient client = cluster.submit("ann", spread(2), List.of(filling(cluster, 20)));
        for (int look = 0; look < 20_000 && !client.done(); look++) {
            cluster.time.pass(50);
            if (!cluster.attempts.isEmpty()
                    && cluster.attempts.getLast().spec.members().size() > 1) {
                breakALink(cluster);
            }
        }

        assertThat(cluster.attempts)
                .anyMatch(attempt ->
                        attempt.spec.maySpill() && attempt.spec.members().size() == 1);
        assertThat(client.done()).as("failed by its links").isFalse();
        assertThat(cluster.time.runUntil(client::done, 300_000)).isTrue();
        assertThat(cluster.attempts.getLast().spec.members()).hasSize(2);
    }

    @Test
    void aTaskWaitsForTheNodesOfASpreadOneIfTheOthersWereTooFew() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("bob", spread(2), List.of(small(1, 2e8)));
        cluster.time.pass(2_000);
        SimulatedClient client = cluster.submit("ann", spread(0), List.of(filling(cluster, 2.5)));
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts)
                .filteredOn(SimulatedAttempt::ranOutOfMemory)
                .hasSizeBetween(1, 2);
    }

    @Test
    void overbookedSpreadTasksTakeNoCoresOfOtherNodes() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit(
                "bob",
                spread(2),
                IntStream.range(1, 5).mapToObj(id -> small(id, 1e10)).toList());
        cluster.time.pass(2_000);
        IntStream.range(0, 2).forEach(_ -> cluster.addNode(1));
        cluster.time.pass(2_000);
        SimulatedClient client = cluster.submit("ann", spread(0), List.of(filling(cluster, 1.4)));

        assertThat(cluster.time.runUntil(client::done, 60_000)).isTrue();
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @ParameterizedTest
    @CsvSource({"3, 1e3", "4, 1e3", "4, 1e10"})
    void aSpreadTaskTakesNoNodeWhoseMemoryAnotherTaskNeeds(int nodes, double states) {
        Simulation cluster = Simulation.settled(4);
        SimulatedClient client =
                cluster.submit("ann", spread(0), List.of(small(0, 2e8).withBytesPerState((int)
                        (2.5 * (double) cluster.nodes.getFirst().memoryBytes() / 2e8))));
        awaitGroupOf(cluster, 4);
        SimulatedAttempt large = cluster.attempts.getLast();
        assertThat(cluster.time.runUntil(() -> large.progress().states() > 1.6e8, HOUR_MILLIS))
                .isTrue();
        cluster.submit("bob", spread(nodes), List.of(small(1, states)));
        for (int look = 0; look < 20_000 && large.running(); look++) {
            assertThat(large.progress().phase() == Progress.Phase.TRACING
                            || large.group.members().size() == 4)
                    .as("it searches on all its nodes")
                    .isTrue();
            cluster.time.pass(10);
        }

        assertThat(cluster.time.runUntil(client::done, 10_000)).isTrue();
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSize(2).noneMatch(SimulatedAttempt::ranOutOfMemory);
    }

    @Test
    void noSpreadTaskStartsOnTheNodesOfOneThatNeedsTheirMemory() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit("ann", spread(2), List.of(small(0, 1e10)));
        awaitGroupOf(cluster, 2);
        runOutOfMemory(cluster.attempts.getLast());
        awaitGroupOf(cluster, 2);
        SimulatedAttempt needy = cluster.attempts.getLast();
        SimulatedClient other = cluster.submit("bob", spread(2), List.of(small(1, 1e6)));

        assertThat(cluster.time.runUntil(() -> !cluster.attempts.getLast().equals(needy), 90_000))
                .isTrue();
        assertThat(needy.running()).isFalse();
        assertThat(cluster.time.runUntil(other::done, 10_000)).isTrue();
    }

    @Test
    void aLackOfMemoryBesideAnotherSearchIsNotFinal() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit("ann", spread(2), List.of(small(0, 1e8)));
        awaitGroupOf(cluster, 2);
        runOutOfMemory(cluster.attempts.getLast());
        awaitGroupOf(cluster, 2);
        SimulatedAttempt last = cluster.attempts.getLast();
        assertThat(last.spec.maySpill()).isTrue();
        cluster.submit("bob", spread(0), List.of(SimulatedTask.of(1, 4e6).withBytesPerState(300)));
        cluster.time.pass(4_000);
        runOutOfMemory(last);
        cluster.finish(HOUR_MILLIS);

        assertThat(cluster.clients).allMatch(each -> each.result().status() == Status.COMPLETE);
    }

    @Test
    void aTaskOutlastsAnyNumberOfLargeNeighbours() {
        Simulation cluster = Simulation.settled(2);
        SimulatedClient client = cluster.submit("ann", spread(2), List.of(small(0, 1e8)));
        awaitGroupOf(cluster, 2);
        runOutOfMemory(cluster.attempts.getLast());
        int shortages = 0;
        for (int neighbour = 1; neighbour <= 8 && !client.done(); neighbour++) {
            awaitGroupOf(cluster, 2);
            SimulatedAttempt last = cluster.attempts.getLast();
            SimulatedClient other = cluster.submit(
                    "bob", spread(0), List.of(SimulatedTask.of(neighbour, 4e6).withBytesPerState(300)));
            cluster.time.pass(4_000);
            if (!cluster.attempts.getLast().equals(last)) {
                shortages += last.running() ? 1 : 0;
                runOutOfMemory(last);
            }
            cluster.time.runUntil(other::done, HOUR_MILLIS);
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(shortages).as("shortages beside a neighbour").isGreaterThanOrEqualTo(3);

        assertThat(client.result().status()).as("%s", client.result()).isEqualTo(Status.COMPLETE);
    }

    /** It is so long that its nodes open again after each closure. */
    @Test
    void aLongTaskOutlastsEightShortagesBesideLargeNeighbours() {
        Simulation cluster = Simulation.settled(2);
        SimulatedClient client = cluster.submit(
                "ann", spread(2), List.of(SimulatedTask.of(0, 3e9).withBytesPerState(0)));
        awaitGroupOf(cluster, 2);
        runOutOfMemory(cluster.attempts.getLast());
        for (int neighbour = 1; neighbour <= 8; neighbour++) {
            awaitGroupOf(cluster, 2);
            SimulatedAttempt needy = cluster.attempts.getLast();
            SimulatedClient other = cluster.submit(
                    "bob", spread(0), List.of(SimulatedTask.of(neighbour, 4e6).withBytesPerState(300)));
            cluster.time.runUntil(() -> !cluster.attempts.getLast().equals(needy), HOUR_MILLIS);
            cluster.time.pass(4_000);
            assertThat(needy.running())
                    .as("it runs beside neighbour %d", neighbour)
                    .isTrue();
            runOutOfMemory(needy);
            cluster.time.runUntil(other::done, HOUR_MILLIS);
        }
        cluster.finish(2 * HOUR_MILLIS);

        assertThat(client.result().status()).as("%s", client.result()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskEndsBesideAnEndlessStreamOfLargeNeighbours() {
        Simulation cluster = Simulation.settled(2);
        SimulatedTask needy = small(0, 1e8);
        CheckOptions unsaved = new CheckOptions(false, CheckOptions.Method.AUTO, 2, Long.MAX_VALUE, false, HOUR_MILLIS);
        SimulatedClient client = cluster.submit("ann", unsaved, List.of(needy));
        awaitGroupOf(cluster, 2);
        runOutOfMemory(cluster.attempts.getLast());
        awaitGroupOf(cluster, 2);
        for (int neighbour = 1; neighbour <= 200 && !client.done(); neighbour++) {
            List<SimulatedAttempt> before = List.copyOf(cluster.attempts);
            cluster.submit(
                    "bob", spread(0), List.of(SimulatedTask.of(neighbour, 4e6).withBytesPerState(300)));
            cluster.time.pass(4_000);
            List<SimulatedAttempt> running =
                    cluster.attempts.stream().filter(SimulatedAttempt::running).toList();
            if (running.size() > 1) {
                running.stream()
                        .filter(attempt -> attempt.task.equals(needy) && before.contains(attempt))
                        .forEach(LackOfMemoryTest::runOutOfMemory);
            }
            cluster.time.pass(4_000);
        }

        assertThat(client.done()).as("the task ends").isTrue();
        assertThat(client.result().status()).as("%s", client.result()).isEqualTo(Status.COMPLETE);
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.clients).allMatch(each -> each.result().status() == Status.COMPLETE);
    }

    @Test
    void aTaskThatFitsNowhereIsGivenUpBesideAStreamOfShortJobs() {
        Simulation cluster = Simulation.settled(1);
        SimulatedClient client = cluster.submit(
                "ann", spread(0), List.of(SimulatedTask.of(0, 2e9).withBytesPerState(300)));
        for (int job = 1; job <= 300 && !client.done(); job++) {
            cluster.submit(
                    "owner-" + job,
                    spread(0),
                    List.of(SimulatedTask.of(job, 4e5).withBytesPerState(1_500)));
            cluster.time.pass(3_000);
        }

        assertThat(client.done()).as("the task is given up").isTrue();
        assertThat(client.result().status()).isEqualTo(Status.FAILED);
    }

    @Test
    void aTaskThatNeedsTheNodesOfAnEndlessSpreadOneGetsATurn() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("bob", spread(2), List.of(small(1, 1e12)));
        cluster.time.pass(2_000);
        SimulatedClient client = cluster.submit("ann", spread(0), List.of(filling(cluster, 2.5)));

        assertThat(cluster.time.runUntil(client::done, 900_000))
                .as("the later task ends")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "60, false", "60, true"})
    void aSpreadTaskWaitsForALostNodeThatIsLargerThanItsStandIn(int seconds, boolean newLeader) {
        Simulation cluster = Simulation.settled(3);
        cluster.addNode(4);
        cluster.time.pass(1_000);
        SimulatedClient client = cluster.submit("ann", spread(1), List.of(filling(cluster, 3)));
        cluster.time.pass(500);
        cluster.nodes.getLast().kill();
        if (newLeader) {
            cluster.time.pass(1_000);
            cluster.node(cluster.catalog.leader()).restart();
        }
        cluster.time.pass(1_000L * seconds);
        cluster.nodes.getLast().restart();
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSizeLessThan(6).noneMatch(attempt -> attempt.spec.maySpill());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSpreadTaskGoesToDiskBesideALargerNodeThatKeepsCrashing(int nodes) {
        Simulation cluster = Simulation.settled(3);
        submitBesideCrashingNode(cluster, nodes, 20);

        assertThat(cluster.attempts)
                .filteredOn(attempt -> attempt.spec.maySpill())
                .first()
                .matches(attempt -> attempt.spec.members().size() == nodes)
                .matches(attempt ->
                        attempt.spec.members().stream().allMatch(member -> cluster.members.contains(member.peer())));
    }

    @Test
    void aSpreadTaskGoesToDiskOnTheMachineOfALargerNodeThatKeepsCrashing() {
        Simulation cluster = Simulation.settled(3);
        cluster.addNode(new Peer("steady", "host", 5, "own-machine"), 1);
        submitBesideCrashingNode(cluster, 4, 20);

        assertThat(cluster.attempts)
                .filteredOn(attempt -> attempt.spec.maySpill())
                .as("attempts that may go to disk")
                .anyMatch(attempt -> attempt.spec.members().stream()
                        .noneMatch(member -> member.peer().name().equals("large")));
    }

    /** Simulated searches gain nothing by the disk, like those with properties. */
    @Test
    void aSpreadTaskThatTheDiskDoesNotHelpStillGetsTheLargerNodeThatKeptCrashing() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = submitBesideCrashingNode(cluster, 1, 3);
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    /** The large node crashes whenever it has got the task, and otherwise every 5 s, for a minute. */
    private static SimulatedClient submitBesideCrashingNode(Simulation cluster, int nodes, double filled) {
        SimulatedNode large = cluster.addNode(new Peer("large", "host", 3, "own-machine"), 4);
        cluster.time.pass(1_000);
        SimulatedClient client = cluster.submit("ann", spread(nodes), List.of(filling(cluster, filled)));
        long untilMillis = cluster.time.nowMillis() + 60_000;
        while (cluster.time.nowMillis() < untilMillis) {
            var _ = cluster.time.runUntil(
                    () -> cluster.attempts.stream()
                            .anyMatch(attempt ->
                                    attempt.running() && attempt.group.members().contains(large.life())),
                    5_000);
            large.kill();
            cluster.time.pass(3_000);
            large.restart();
        }
        return client;
    }

    @ParameterizedTest
    @CsvSource({"4, 400", "1, 60"})
    void aSpreadTaskThatFitsNowhereWaitsOnlyForALargerNodeAndNotForEver(int lostCores, int mostSeconds) {
        Simulation cluster = Simulation.settled(3);
        cluster.addNode(lostCores);
        cluster.time.pass(1_000);
        cluster.nodes.getLast().kill();
        SimulatedClient client = cluster.submit("ann", spread(1), List.of(filling(cluster, 20)));

        assertThat(cluster.time.runUntil(client::done, 1_000L * mostSeconds)).isTrue();
        assertThat(cluster.attempts.getLast().spec.maySpill()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpreadTaskThatWaitsForTheLargestNodeLeavesTheOthersToLaterOnes(boolean behindOneThatNeedsAllNodes) {
        Simulation cluster = Simulation.settled(3);
        cluster.addNode(2);
        cluster.time.pass(1_000);
        for (int task = 0; task < 2; task++) {
            cluster.submit("ann", spread(1), List.of(small(task, 1e12)));
            cluster.time.pass(2_000);
            runOutOfMemory(cluster.attempts.getLast());
            cluster.time.pass(20_000);
        }
        if (behindOneThatNeedsAllNodes) {
            cluster.submit("ann", spread(4), List.of(small(3, 64)));
            cluster.time.pass(2_000);
        }
        assertThat(cluster.attempts).filteredOn(SimulatedAttempt::running).hasSize(1);

        SimulatedClient later = cluster.submit("ann", spread(1), List.of(small(2, 64)));

        assertThat(cluster.time.runUntil(later::done, 30_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWithAFewMorePagesKeepsNoSpreadTaskFromTheDisk(boolean lost) {
        Simulation cluster = Simulation.settled(13);
        SimulatedNode member = cluster.nodes.get(1);
        member.extraMemoryBytes = 4096;
        member.restart();
        cluster.time.pass(10_000);
        if (lost) {
            member.kill();
            cluster.time.pass(10_000);
        }
        SimulatedClient client = cluster.submit("ann", spread(1), List.of(filling(cluster, 20)));

        assertThat(cluster.time.runUntil(client::done, 60_000)).isTrue();
        assertThat(cluster.attempts.getLast().spec.maySpill()).isTrue();
    }

    /** Returns a task with as many bytes as so many nodes have. It needs more of them, since they fill unevenly. */
    private static SimulatedTask filling(Simulation cluster, double nodes) {
        return SimulatedTask.of(0, STATES).withBytesPerState((int)
                (nodes * (double) cluster.nodes.getFirst().memoryBytes() / STATES));
    }

    private static SimulatedTask small(int id, double states) {
        return SimulatedTask.of(id, states).withBytesPerState(0);
    }

    private static void awaitGroupOf(Simulation cluster, int nodes) {
        assertThat(cluster.time.runUntil(
                        () -> cluster.attempts.stream()
                                .anyMatch(attempt -> attempt.running()
                                        && attempt.group.members().size() == nodes),
                        120_000))
                .isTrue();
    }

    private static void breakALink(Simulation cluster) {
        cluster.attempts.getLast().ending().complete(new TaskEnding.Interrupted("a link broke"));
    }

    private static void runOutOfMemory(SimulatedAttempt attempt) {
        attempt.ending().complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory"));
    }

    private static CheckOptions spread(int nodes) {
        return new CheckOptions(false, CheckOptions.Method.AUTO, nodes, Long.MAX_VALUE, false, 5_000);
    }
}
