package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Work;
import org.reachline.testing.KnownIssue;

/** A search keeps saving checkpoints and resumes from them, whatever other jobs, one disk or one link do. */
class SavedWorkTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final List<SimulatedTask> LONG = List.of(SimulatedTask.of(0, 1e9));

    private final Simulation cluster = Simulation.settled(5);

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void aSharedSearchSavesAsOftenAsAnyOfItsJobsAsks(boolean carefulOneFirst, boolean leaderChanges) {
        cluster.submit("ada", options(0, carefulOneFirst ? 1_000 : HOUR_MILLIS), LONG);
        cluster.time.pass(5_000);
        cluster.submit("bob", options(0, carefulOneFirst ? HOUR_MILLIS : 1_000), LONG);
        if (leaderChanges) {
            cluster.catalog.elect(cluster.members.getLast());
        }

        assertResumesAfterAPowerCut();
        assertResumesAfterAPowerCut();
    }

    /** A rival composition gets time in proportion to that work, and the search waits meanwhile. */
    @Test
    void aLongIntervalDoesNotPassForWorkAfterAPowerCut() {
        SimulatedClient client = cluster.submit("ada", options(0, 100 * HOUR_MILLIS), LONG);
        SimulatedClient careful = cluster.submit("bob", options(0, 1_000), LONG);
        cluster.time.pass(20_000);
        careful.cancelling = true;
        cluster.time.pass(2_000);
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.time.pass(30_000);

        assertThat(client.mostCpuMillisShown).isBetween(1L, HOUR_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBorrowedSearchIsResumed(boolean lenderCancels) {
        cluster.borrowing = true;
        SimulatedClient lender = cluster.submit("ada", options(0, 1_000), LONG);
        cluster.time.pass(5_000);
        cluster.submit("bob", options(0, 1_000), List.of(SimulatedTask.of(1, 1e9)));
        cluster.time.pass(5_000);
        lender.cancelling = lenderCancels;

        assertResumesAfterAPowerCut();
        cluster.finish(HOUR_MILLIS);
        cluster.time.pass(5_000);

        assertThat(cluster.attempts).allMatch(attempt -> attempt.task.id() == 0);
        assertThat(cluster.catalog.durable.keySet()).noneMatch(key -> key.startsWith("checkpoint"));
    }

    @Test
    void aBorrowedSearchIsResumedThoughTheBorrowerHasBegunItsOwn() {
        cluster.borrowing = true;
        SimulatedClient lender = cluster.submit("ada", options(0, 1_000), LONG);
        cluster.time.pass(60_000);
        long states = cluster.attempts.getLast().progress().states();
        cluster.borrowersPatienceMillis = 5_000;
        cluster.submit("bob", options(0, 1_000), List.of(SimulatedTask.of(1, 1e9)));
        cluster.time.pass(2_000);
        lender.cancelling = true;
        cluster.time.pass(20_000);
        assertThat(cluster.catalog.durable.keySet())
                .filteredOn(key -> key.startsWith("checkpoints/"))
                .hasSize(2);
        cluster.attempts.clear();

        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.time.pass(30_000);

        assertThat(cluster.attempts).anyMatch(attempt -> attempt.resumedStates >= states);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "5, true", "5, false"})
    void aSearchLeavesANodeWhoseDiskIsFull(int spread, boolean coordinator) {
        cluster.submit("ada", options(spread, 1_000), LONG);
        cluster.time.pass(20_000);
        SimulatedAttempt attempt = cluster.attempts.getLast();
        cluster.nodes.stream()
                .filter(node -> attempt.group.members().contains(node.life()))
                .filter(node ->
                        node.peer.equals(attempt.spec.members().getFirst().peer()) == coordinator)
                .findFirst()
                .orElseThrow()
                .freeDiskBytes = 0;
        assertThat(cluster.time.runUntil(
                        () -> cluster.attempts.getLast().group.members().stream()
                                .allMatch(life -> life.node().freeDiskBytes > 0),
                        60_000))
                .isTrue();

        assertThat(cluster.attempts)
                .filteredOn(later -> !later.equals(attempt))
                .allMatch(later -> later.resumedStates == attempt.progress().states());

        assertResumesAfterAPowerCut();
    }

    @Test
    @KnownIssue(
            because = "a search leaves its first node only by a checkpoint, which needs two disks",
            failsWith = "resumed states")
    void aFullDiskCostsNoWorkThoughOnlyOneOtherHasRoom() {
        cluster.submit("ada", options(0, HOUR_MILLIS), LONG);
        cluster.time.pass(20_000);
        SimulatedAttempt first = cluster.attempts.getLast();
        long states = first.progress().states();
        cluster.nodes.subList(1, 5).forEach(node -> node.freeDiskBytes = 0);
        cluster.time.pass(120_000);

        assertThat(cluster.attempts.getLast().running()).isTrue();
        assertThat(cluster.attempts)
                .as("resumed states")
                .allMatch(attempt -> attempt.equals(first) || attempt.resumedStates >= states);
    }

    @Test
    void aSpreadSearchSoonDoesWithoutALinkThatIsCut() {
        cluster.cuts.add(new Simulation.Link(cluster.nodes.get(3), cluster.nodes.get(4)));
        cluster.breaksAtAnyCutLink = true;
        SimulatedClient client = cluster.submit("ada", options(5, 1_000), List.of(SimulatedTask.of(0, 1e7)));

        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSizeBetween(2, 6);
    }

    @Test
    void theCheckpointOfAWaitingTaskIsMendedToo() {
        cluster.submit("ada", options(5, 1_000), LONG);
        cluster.time.pass(20_000);
        SimulatedAttempt first = cluster.attempts.getLast();
        for (int job = 1; job <= 8; job++) {
            cluster.submit("owner-" + job, options(5, 1_000), List.of(SimulatedTask.of(job, 1e9)));
        }
        assertThat(cluster.time.runUntil(() -> !first.running(), HOUR_MILLIS)).isTrue();
        cluster.time.pass(1_000);
        String key = "checkpoints/" + first.spec.task().run();
        byte[] before = cluster.catalog.durable.get(key);

        cluster.nodes.getLast().kill();
        cluster.time.pass(15_000);

        assertThat(cluster.catalog.durable.get(key)).as("the mended checkpoint").isNotEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpreadSearchIsToldTheVerdictsOfTheAttemptBeforeIt(boolean leaderChanges) {
        cluster.submit("ada", options(5, 1_000), LONG);
        cluster.time.pass(10_000);
        SimulatedAttempt first = cluster.attempts.getLast();
        List<Verdict> verdicts = List.of(new Verdict(true, null, null), Verdict.UNDECIDED);
        first.interim = Optional.of(new Answer(
                new Outcome(true, List.of(), List.of(), new Work(0, 0, 0, 0, 0, 0), verdicts, true),
                Source.EXPLORED,
                List.of()));
        cluster.time.pass(2_000);

        first.ending().complete(new TaskEnding.Interrupted("a link broke"));
        cluster.time.pass(500);
        if (leaderChanges) {
            cluster.catalog.elect(cluster.members.getLast());
        }
        cluster.time.pass(30_000);

        assertThat(cluster.attempts.getLast().toldVerdicts).containsAll(verdicts);
    }

    private void assertResumesAfterAPowerCut() {
        cluster.time.pass(30_000);
        long states = cluster.attempts.getLast().progress().states();
        cluster.time.pass(5_000);
        int before = cluster.attempts.size();

        cluster.nodes.forEach(SimulatedNode::restart);

        assertThat(cluster.time.runUntil(() -> cluster.attempts.size() > before, HOUR_MILLIS))
                .isTrue();
        assertThat(cluster.attempts.getLast().resumedStates)
                .isGreaterThanOrEqualTo(states)
                .isPositive();
    }

    private static CheckOptions options(int spread, long checkpointMillis) {
        return new CheckOptions(true, CheckOptions.Method.AUTO, spread, Long.MAX_VALUE, false, checkpointMillis);
    }
}
