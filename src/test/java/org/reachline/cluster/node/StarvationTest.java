package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.store.Cbor;

/** Every task and every owner gets a turn, whatever the others have queued. */
class StarvationTest {
    /** Too much for the extra seats of short jobs, so that the ordinary turns must serve. */
    private static final int LARGE_MODEL_BYTES = 100_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aTaskThatNeedsEveryNodeEndsBesideABacklogOfShortJobs(int spread) {
        Simulation cluster = Simulation.settled(2);
        for (int job = 0; job < 20; job++) {
            cluster.submit(
                    "bob",
                    options(0),
                    IntStream.range(0, 40)
                            .mapToObj(id -> SimulatedTask.composition(id, 0.5 + id / 100.0))
                            .toList());
        }
        SimulatedClient large = cluster.submit("ada", options(spread), List.of(SimulatedTask.of(100, 1e8)));
        assertThat(cluster.time.runUntil(() -> !attemptsAt(cluster, 100).isEmpty(), 10_000))
                .isTrue();
        attemptsAt(cluster, 100)
                .getLast()
                .ending()
                .complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory"));
        for (int step = 0; step < 250; step++) {
            cluster.time.pass(100);
            // A task that has failed on a shared node is first tried on one of its own.
            attemptsAt(cluster, 100).stream()
                    .filter(attempt ->
                            attempt.running() && attempt.spec.members().size() == 1)
                    .forEach(SimulatedAttempt::runOutOfMemory);
        }

        assertThat(large.done()).isFalse();
        assertThat(attemptsAt(cluster, 100).getLast().spec.members()).hasSize(2);
        assertThat(attemptsAt(cluster, 100)).hasSizeGreaterThan(1);
    }

    @Test
    void shortTasksStillPassWhileALargeOneWaitsForALongComposition() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit("bob", options(0), List.of(SimulatedTask.composition(0, 1_000)));
        cluster.submit("ada", options(0), List.of(SimulatedTask.of(1, 1e8)));
        cluster.time.pass(2_000);
        attemptsAt(cluster, 1)
                .getLast()
                .ending()
                .complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory"));
        cluster.time.pass(100_000);
        SimulatedClient small = cluster.submit("eve", options(0), List.of(SimulatedTask.of(2, 1e3)));

        assertThat(cluster.time.runUntil(small::done, 5_000)).isTrue();
    }

    @Test
    void spreadTasksThatAreNeverEnteredTakeNoSlots() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit(
                "ann",
                options(2),
                Stream.concat(
                                Stream.of(SimulatedTask.of(9, 1e7)),
                                IntStream.range(0, 8).mapToObj(id -> endless(id).neverEntered()))
                        .toList());
        cluster.finish(60_000);

        assertThat(cluster.attempts).singleElement().matches(attempt -> attempt.task.entered());
    }

    @Test
    void aSpreadTaskGetsATurnBesideAnownerOfJobsEndlessOnes() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit(
                "bob",
                options(2),
                IntStream.range(0, 4).mapToObj(StarvationTest::endless).toList());
        cluster.time.pass(1_000);
        SimulatedClient small = cluster.submit("ada", options(2), List.of(SimulatedTask.of(9, 1e3)));

        assertThat(cluster.time.runUntil(small::done, 300_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 24, 64})
    void aSpreadTaskStartsOnWideNodesBesideABacklogOfShortTasks(int threads) {
        Simulation cluster = new Simulation(1, 3, threads, LedgerLimits.DEFAULT);
        cluster.time.pass(3_000);
        for (int job = 0; job < threads; job++) {
            cluster.submit(
                    "bob",
                    options(0),
                    IntStream.range(0, 40)
                            .mapToObj(id -> SimulatedTask.composition(id, 1.5 + id / 100.0))
                            .toList());
        }
        cluster.time.pass(4_000);
        SimulatedClient small = cluster.submit("ada", options(3), List.of(SimulatedTask.of(100, 1e3)));

        assertThat(cluster.time.runUntil(small::done, 10_000)).isTrue();
    }

    @Test
    void aSpreadTaskThatNeedsTheWholeMemoryGetsItsTurnBesideEndlessOnes() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit("bob", options(2), List.of(endless(0), endless(1)));
        SimulatedClient large = cluster.submit("ada", options(2), List.of(SimulatedTask.of(9, 1e7)));
        cluster.time.pass(2_000);
        attemptsAt(cluster, 9)
                .getLast()
                .ending()
                .complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory"));

        assertThat(cluster.time.runUntil(large::done, 120_000)).isTrue();
        assertThat(large.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aSpreadTaskThatWaitsForItsOwnersOtherOneHoldsUpNoOtherOwnerAndStillGetsItsTurn() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit("ann", options(2), List.of(endless(0)));
        SimulatedClient large = cluster.submit("ann", options(2), List.of(SimulatedTask.of(1, 1e7)));
        cluster.time.pass(2_000);
        attemptsAt(cluster, 1)
                .getLast()
                .ending()
                .complete(new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory"));
        cluster.time.pass(20_000);
        SimulatedClient small = cluster.submit("bob", options(2), List.of(SimulatedTask.of(2, 1e3)));

        assertThat(cluster.time.runUntil(small::done, 5_000)).isTrue();
        cluster.submit("bob", options(2), List.of(endless(3), endless(4)));
        assertThat(cluster.time.runUntil(large::done, 800_000)).isTrue();
        assertThat(large.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void spreadTasksOfOneOwnerTakeTurnsOnExactlyTheirNodesAndLoseNoWork() {
        Simulation cluster = Simulation.settled(2);
        cluster.submit(
                "bob",
                options(2),
                IntStream.range(0, 4).mapToObj(StarvationTest::endless).toList());
        cluster.time.pass(1_000);
        SimulatedClient small = cluster.submit("bob", options(2), List.of(SimulatedTask.of(9, 1e3)));

        assertThat(cluster.time.runUntil(small::done, 20_000)).isTrue();
        cluster.time.runUntil(() -> cluster.attempts.size() > 5, 20_000);
        assertThat(cluster.attempts)
                .hasSize(6)
                .allMatch(attempt -> attempt.spec.members().size() == 2);
        SimulatedAttempt resumed = cluster.attempts.getLast();
        assertThat(resumed.resumedStates)
                .isEqualTo(attemptsAt(cluster, resumed.task.id())
                        .getFirst()
                        .progress()
                        .states());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, LARGE_MODEL_BYTES})
    void anOwnersSecondJobGetsADriverFromAnothersBacklogWhichStillEnds(int modelBytes) {
        Simulation cluster = Simulation.settled(1);
        IntStream.range(0, 40)
                .forEach(id -> cluster.submit("bob", options(0), List.of(SimulatedTask.search(id, 100, 1))));
        cluster.submit("ada", options(0), List.of(SimulatedTask.search(50, 100, 1)));
        cluster.time.pass(1_000);
        cluster.paddingBytes = modelBytes;
        SimulatedClient tiny = cluster.submit("ada", options(0), List.of(SimulatedTask.of(51, 1)));

        assertThat(cluster.time.runUntil(tiny::done, 15_000)).isTrue();
        cluster.finish(7_200_000);
        assertThat(cluster.clients).allMatch(client -> client.result().status() == Status.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, LARGE_MODEL_BYTES})
    void anOwnersFirstJobGetsADriverHoweverManyOwnersWait(int modelBytes) {
        Simulation cluster = Simulation.settled(1);
        IntStream.range(0, 50)
                .forEach(id -> cluster.submit(
                        "owner-" + id,
                        options(0),
                        List.of(SimulatedTask.search(id, 1e4, 1).forecast(1))));
        cluster.time.pass(1_000);
        cluster.paddingBytes = modelBytes;
        SimulatedClient tiny = cluster.submit("ada", options(0), List.of(SimulatedTask.of(51, 1)));

        assertThat(cluster.time.runUntil(tiny::done, 20_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, LARGE_MODEL_BYTES})
    void largeAnswersThatTheLeaderKeepsDoNotKeepANewOwnerOut(int modelBytes) {
        assertThat(aNewOwnerIsServedBesideLargeAnswers(CheckOptions.DEFAULT, modelBytes))
                .isTrue();
    }

    @Test
    void anOwnersOnlyJobNeedNotWaitForASeatHoweverLargeItsModel() {
        Simulation cluster = Simulation.settled(1);
        IntStream.range(0, 40).forEach(id -> cluster.submit("owner-" + id, options(0), List.of(endless(id))));
        cluster.time.pass(1_000);
        cluster.paddingBytes = LARGE_MODEL_BYTES;

        assertThat(cluster.time.runUntil(cluster.submit("ada", options(0), List.of())::done, 1_000))
                .isTrue();
    }

    @Test
    void largeAnswersKeepNoSmallModelOutAmongJobsWithoutReuse() {
        assertThat(aNewOwnerIsServedBesideLargeAnswers(options(0), 0)).isTrue();
    }

    @Test
    void largeAnswersKeepNoNewOwnerOutAmongJobsWithoutReuseEither() {
        assertThat(aNewOwnerIsServedBesideLargeAnswers(options(0), LARGE_MODEL_BYTES))
                .as("the new owner is served")
                .isTrue();
    }

    private static boolean aNewOwnerIsServedBesideLargeAnswers(CheckOptions others, int modelBytes) {
        Simulation cluster = Simulation.settled(1);
        byte[] noise = new byte[6 << 20];
        new SplittableRandom(1).nextBytes(noise);
        for (int id = 100; id < 103; id++) {
            cluster.submit(
                    "bob",
                    others,
                    List.of(endless(id), SimulatedTask.search(id + 100, 1e4, 1).forecast(1)));
            int large = id;
            cluster.time.runUntil(
                    () -> attemptsAt(cluster, large).stream().anyMatch(SimulatedAttempt::running), 600_000);
            SimulatedAttempt attempt = attemptsAt(cluster, large).getLast();
            byte[] count = Cbor.write(new SimulatedAttempt.Count(attempt.spec.number(), 1, 0));
            attempt.ending().complete(new TaskEnding.Answered(1, Packed.of(Bytes.concat(count, noise))));
        }
        IntStream.range(0, 50)
                .forEach(id -> cluster.submit(
                        "owner-" + id,
                        others,
                        List.of(SimulatedTask.search(id, 1e4, 1).forecast(1))));
        cluster.time.pass(1_000);
        cluster.paddingBytes = modelBytes;
        SimulatedClient tiny = cluster.submit("ada", others, List.of(SimulatedTask.of(51, 1)));
        return cluster.time.runUntil(tiny::done, 60_000);
    }

    @Test
    void jobsThatWaitForOneTaskLeaveTheIdleCoresToOthers() {
        Simulation cluster = Simulation.settled(2);
        IntStream.range(0, 50)
                .forEach(_ -> cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 300, 1))));
        cluster.time.pass(1_000);
        SimulatedClient other = cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.of(1, 1e6)));

        assertThat(cluster.time.runUntil(other::done, 20_000)).isTrue();
        cluster.finish(400_000);
        assertThat(cluster.clients).allMatch(client -> client.result().status() == Status.COMPLETE);
        assertThat(attemptsAt(cluster, 0)).hasSize(1);
    }

    @Test
    void workThatIsNoSearchYieldsToAnotherOwner() {
        Simulation cluster = Simulation.settled(2);
        IntStream.range(0, 7)
                .forEach(id -> cluster.submit("ada", options(0), List.of(SimulatedTask.composition(id, 3_600))));
        cluster.time.pass(30_000);
        SimulatedClient other = cluster.submit("bob", options(0), List.of(SimulatedTask.search(9, 10, 1)));

        assertThat(cluster.time.runUntil(other::done, 60_000))
                .as("the other owner's search")
                .isTrue();
    }

    @Test
    void aNightOfModelsThatFitOnlyOneByOneIsNotReadAllAtOnceAgainAndAgain() {
        Simulation cluster = Simulation.settled(1);
        for (int id = 0; id < 16; id++) {
            cluster.nodes.getFirst().fitsOnlyAlone.add("job-" + id);
            cluster.submit("ada", options(0), List.of(SimulatedTask.search(id, 60, 1)));
        }
        cluster.finish(7_200_000);

        assertThat(cluster.nodes.getFirst().drives)
                .as("the readings of sixteen models")
                .isLessThan(24);
    }

    private static SimulatedTask endless(int id) {
        return new SimulatedTask(id, SimulatedTask.UNBOUNDED, 0, 1, 0, Estimate.UNKNOWN, true);
    }

    private static CheckOptions options(int spread) {
        return new CheckOptions(false, CheckOptions.Method.AUTO, spread, Long.MAX_VALUE, false, 5_000);
    }

    private static List<SimulatedAttempt> attemptsAt(Simulation cluster, int task) {
        return cluster.attempts.stream()
                .filter(attempt -> attempt.task.id() == task)
                .toList();
    }
}
