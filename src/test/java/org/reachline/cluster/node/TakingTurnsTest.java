package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.VerdictLog;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.decide.Decisions;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.testing.KnownIssue;

/** Work that gains nothing comes after untried work, whatever it is doing. All times are simulated. */
class TakingTurnsTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final CheckOptions VERDICTS = CheckOptions.DEFAULT.withVerdictsOnly(true);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyRevisionOfAHopelessNightIsTriedEarly(boolean hasRoomToPark) {
        assertAllAreTriedEarly(VERDICTS, hasRoomToPark);
    }

    @Test
    @KnownIssue(because = "a job with a time limit keeps its seat", failsWith = "the revisions that were tried")
    void soIsEveryOneWithALongTimeLimit() {
        assertAllAreTriedEarly(VERDICTS.within(HOUR_MILLIS), true);
    }

    private static void assertAllAreTriedEarly(CheckOptions options, boolean hasRoomToPark) {
        Simulation cluster = deciding(2, 2);
        cluster.hasRoomToPark = hasRoomToPark;
        IntStream.range(0, 150).forEach(id -> cluster.submit("ada", options, List.of(proof(id, 100_000))));
        cluster.time.pass(150 * 10_000 / 4);

        assertThat(cluster.attempts.stream().map(attempt -> attempt.task.id()).distinct())
                .as("the revisions that were tried")
                .hasSize(150);
    }

    @Test
    void proofsThatAreParkedGoOnAtTheirNodesAndLoseNothing() {
        Simulation cluster = deciding(4, 2);
        IntStream.range(0, 80).forEach(id -> cluster.submit("ada", VERDICTS, List.of(proof(id, 30))));
        cluster.finish(HOUR_MILLIS);

        assertThat(cluster.attempts).hasSizeGreaterThan(150);
        assertThat(cluster.attempts)
                .filteredOn(attempt -> !attempt.resumedInPlace)
                .hasSizeLessThan(100);
    }

    @Test
    void aFaultyRevisionKeepsItsMinute() {
        Simulation cluster = deciding(1, 1);
        cluster.submit("ada", VERDICTS, List.of(proof(0, 50)));
        cluster.time.pass(3_000);
        cluster.nodes
                .getFirst()
                .lastDriver
                .verdictLog()
                .show(
                        new VerdictsSoFar(0, 1, 9, List.of(), List.of("takt")),
                        new VerdictLog.News(
                                new Decisions(0, Map.of(), List.of(), Map.of(), Map.of(), 9, Map.of(), false, null),
                                List.of()));
        cluster.submit("ada", VERDICTS, List.of(proof(1, 50)));
        cluster.finish(HOUR_MILLIS);

        assertThat(attemptsAtFirst(cluster)).hasSize(1);
    }

    @Test
    void aDearProofEndsBesideHopelessOnesAlsoIfEachTurnIsLost() {
        Simulation cluster = deciding(1, 1);
        cluster.hasRoomToPark = false;
        IntStream.range(0, 3).forEach(id -> cluster.submit("ada", VERDICTS, List.of(proof(id, 100_000))));
        SimulatedClient dear = cluster.submit("ada", VERDICTS, List.of(proof(3, 100)));

        assertThat(cluster.time.runUntil(dear::done, HOUR_MILLIS)).isTrue();
    }

    @Test
    @KnownIssue(because = "a node keeps spare room only for owners with no model there", failsWith = "the third owner")
    void twoOwnersWithHeavyModelsKeepNoLargeModelOfAThirdOut() {
        Simulation cluster = deciding(1, 4);
        cluster.submit("cem", VERDICTS.within(HOUR_MILLIS), List.of(proof(0, 100_000)));
        for (int id = 1; id <= 2; id++) {
            cluster.nodes.getFirst().heavy.add("job-" + id);
            cluster.submit("owner-" + id, VERDICTS.within(HOUR_MILLIS), List.of(proof(id, 100_000)));
        }
        cluster.time.pass(10_000);
        // A small file would get an express seat.
        cluster.paddingBytes = 1 << 20;
        SimulatedClient third = cluster.submit("cem", VERDICTS, List.of(proof(3, 1)));

        assertThat(cluster.time.runUntil(third::done, 60_000))
                .as("the third owner is served")
                .isTrue();
    }

    @Test
    void anotherOwnersJobPassesEndlessCompositions() {
        Simulation cluster = new Simulation(1, 1, 2, LedgerLimits.DEFAULT);
        cluster.time.pass(3_000);
        IntStream.range(0, 7)
                .forEach(id ->
                        cluster.submit("ada", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(id, 100_000))));
        cluster.time.pass(HOUR_MILLIS / 2);
        SimulatedClient bob = cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.search(7, 10, 1)));

        assertThat(cluster.time.runUntil(bob::done, 60_000)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "100, 2"})
    void aProofThatRanOutOfMemoryBeginsAgainOnlyIfThatWasOthersDoingAndOnlyOnce(int divisor, int attempts) {
        Simulation cluster = deciding(1, 1);
        cluster.submit("ada", VERDICTS, List.of(proof(0, 100_000)));
        for (int round = 0; round < 6; round++) {
            cluster.time.pass(20_000);
            cluster.submit("guest-" + round, VERDICTS, List.of(SimulatedTask.composition(1 + round, 1.4)));
            List<SimulatedAttempt> proving =
                    attemptsAtFirst(cluster).filter(SimulatedAttempt::running).toList();
            proving.forEach(
                    attempt -> attempt.decidingBytes = cluster.nodes.getFirst().memoryBytes() / divisor);
            cluster.time.pass(1_200);
            proving.forEach(SimulatedAttempt::runOutOfMemory);
        }

        assertThat(attemptsAtFirst(cluster).filter(SimulatedAttempt::ranOutOfMemory))
                .hasSize(attempts);
    }

    private static Stream<SimulatedAttempt> attemptsAtFirst(Simulation cluster) {
        return cluster.attempts.stream().filter(attempt -> attempt.task.id() == 0);
    }

    private static SimulatedTask proof(int id, int seconds) {
        return SimulatedTask.composition(id, seconds).expecting(new Estimate(10_000, 8));
    }

    private static Simulation deciding(int nodes, int cores) {
        Simulation cluster = new Simulation(1, nodes, cores, LedgerLimits.DEFAULT);
        cluster.deciding = true;
        cluster.time.pass(3_000);
        return cluster;
    }
}
