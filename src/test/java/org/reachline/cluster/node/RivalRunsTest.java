package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.failure.NoVerdictException;

/** Tasks that either method may answer. Each has three properties, and a composition counts it in a tenth of its time. */
class RivalRunsTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final double NEVER = 1e7;
    private static final CheckOptions OPTIONS =
            new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000);

    @Test
    void aQuickCompositionIsAllThatRuns() {
        Simulation cluster = racing(20);
        submit(cluster, SimulatedTask.search(0, 10, 8).composedIn(0.3));
        cluster.finish(HOUR_MILLIS);

        assertThat(lanes(cluster.attempts)).containsExactly(1);
    }

    @Test
    void aHopelessCompositionLeavesTheOnlyCoreToTheSearch() {
        Simulation cluster = racing(1);
        SimulatedClient client = submit(cluster, SimulatedTask.search(0, 200, 1).composedIn(NEVER));
        cluster.finish(HOUR_MILLIS);

        assertThat(client.tookMillis()).isBetween(200_000L, 260_000L);
        assertThat(lanes(cluster.attempts)).startsWith(1, 0, 1).containsOnlyOnce(0);
    }

    @Test
    void aSearchTakesOverTheCoreOfItsCompositionWithoutQueueingAgain() {
        Simulation cluster = racing(1);
        cluster.submit(
                "ann",
                OPTIONS,
                IntStream.range(0, 10)
                        .mapToObj(id -> SimulatedTask.search(id, 8, 1).composedIn(NEVER))
                        .toList());
        cluster.time.pass(30_000);

        SimulatedAttempt first = cluster.attempts.getFirst();
        assertThat(cluster.attempts)
                .filteredOn(next -> next.task.equals(first.task) && next.startedMillis < first.startedMillis + 6_000)
                .extracting(next -> next.spec.role().lane())
                .containsExactly(1, 0);
        cluster.finish(HOUR_MILLIS);
    }

    @Test
    void idleNodesOutrunACompositionThatJudgesForLong() {
        Simulation cluster = racing(400);
        SimulatedClient client =
                submit(cluster, SimulatedTask.search(0, 1_000, 400).composedIn(300));
        cluster.finish(HOUR_MILLIS);

        assertThat(client.tookMillis()).isLessThan(40_000);
    }

    @Test
    void idleNodesHelpALongCompositionAndAreGivenBackAsSoonAsTheyAreWanted() {
        Simulation cluster = racing(100);
        submit(cluster, SimulatedTask.search(0, 1e6, 100).composedIn(200));
        cluster.time.pass(40_000);
        assertThat(lanes(running(cluster, 0))).containsExactlyInAnyOrder(0, 1, 2, 3, 4);

        cluster.submit(
                "bob",
                OPTIONS,
                IntStream.rangeClosed(1, 98)
                        .mapToObj(id -> SimulatedTask.search(id, 1_000, 1))
                        .toList());
        cluster.time.pass(5_000);

        assertThat(running(cluster, 0)).containsExactly(cluster.attempts.getFirst());
        assertThat(cluster.attempts).filteredOn(SimulatedAttempt::running).hasSize(99);
    }

    @Test
    void theLossOfOneFurtherCompositionLeavesTheOthersTheirWork() {
        Simulation cluster = racing(100);
        submit(cluster, SimulatedTask.search(0, 1e6, 100).composedIn(200));
        cluster.time.pass(20_000);
        List<SimulatedAttempt> further = running(cluster, 0).stream()
                .filter(attempt -> attempt.spec.role().lane() > 1)
                .toList();

        cluster.node(further.getFirst().spec.members().getFirst().peer()).kill();
        cluster.time.pass(15_000);

        assertThat(further.subList(1, further.size())).hasSize(2).allMatch(SimulatedAttempt::running);
    }

    @Test
    void aSearchOnIdleNodesGoesOnAfterTheLossOfOne() {
        Simulation cluster = searchingOnIdleNodes();
        SimulatedAttempt search = searches(cluster).getFirst();

        cluster.node(search.spec.members().getFirst().peer()).kill();
        cluster.time.pass(15_000);

        assertThat(searches(cluster)).hasSize(1).doesNotContain(search);
    }

    @Test
    void aSearchThatLosesANodeAtEveryStartGetsNoMoreIdleNodes() {
        Simulation cluster = searchingOnIdleNodes();

        for (int loss = 0; loss < 5; loss++) {
            cluster.node(searches(cluster).getFirst().spec.members().getFirst().peer())
                    .kill();
            cluster.time.pass(2_000);
        }
        cluster.time.pass(15_000);

        assertThat(searches(cluster)).isEmpty();
        assertThat(lanes(running(cluster, 0))).contains(1);
    }

    @Test
    void aNewLeaderLeavesBothRunsAsTheyAre() {
        Simulation cluster = racing(20);
        submit(cluster, SimulatedTask.search(0, 3_000, 10).composedIn(300));
        submit(cluster, SimulatedTask.search(1, 3_000, 4).composedIn(NEVER));
        cluster.time.pass(100_000);
        SimulatedAttempt composition = running(cluster, 0).getFirst();
        SimulatedAttempt search = running(cluster, 1).getFirst();

        cluster.catalog.elect(cluster.catalog.leader());
        cluster.time.pass(30_000);

        assertThat(lanes(List.of(composition, search))).containsExactly(1, 0);
        assertThat(List.of(composition, search)).allMatch(SimulatedAttempt::running);
    }

    @Test
    void aCompositionThatBreaksLeavesTheAnswerToTheSearch() {
        Simulation cluster = racing(3);
        cluster.compositionsEnd = new TaskEnding.Crashed("a defect");
        SimulatedClient client = submit(cluster, SimulatedTask.search(0, 100, 1).composedIn(1));
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result()).isInstanceOf(Result.Complete.class);
        assertThat(lanes(cluster.attempts)).containsExactly(1, 0);
    }

    @ParameterizedTest
    @CsvSource({
        "STATE_LIMIT, COMPLETE",
        "OUT_OF_MEMORY, COMPLETE",
        "OVER_BUDGET, COMPLETE",
        "DISK_FULL, COMPLETE",
        "UNBOUNDED, FAILED"
    })
    void compositionMayStillAnswerWhatASearchHasNoRoomFor(NoVerdictException.Reason reason, Status status) {
        Simulation cluster = racing(1);
        SimulatedClient client = submit(cluster, SimulatedTask.search(0, 1e4, 1).composedIn(100));
        failSearches(cluster, new TaskEnding.NoVerdict(reason, "no room"));
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(status);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCompositionThatLacksMemoryForItsPathsAnswersOnlyIfTheSearchFails(boolean fails) {
        Simulation cluster = racing(1);
        SimulatedTask task = SimulatedTask.search(0, 100, 1).composedIn(1);
        SimulatedClient client = submit(cluster, task);
        cluster.time.runUntil(() -> !cluster.attempts.isEmpty(), 5_000);
        SimulatedAttempt composition = cluster.attempts.getFirst();
        // Its odd count tells whose answer the job got.
        Packed count = Packed.ofValue(new SimulatedAttempt.Count(composition.spec.number(), 7, 0));
        composition.ending().complete(new TaskEnding.Answered(7, count, false, true, null));
        if (fails) {
            failSearches(cluster, new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "full"));
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(((Result.Complete) client.result()).states()).isEqualTo(fails ? 7 : task.states());
    }

    @Test
    void aSearchThatHitsALimitAlsoSaysWhyCompositionGaveUp() {
        Simulation cluster = racing(1);
        cluster.compositionsEnd = new TaskEnding.NoVerdict(NoVerdictException.Reason.OVER_BUDGET, "a place grows");
        SimulatedClient client = submit(cluster, SimulatedTask.search(0, 100, 1).composedIn(1));
        failSearches(cluster, new TaskEnding.NoVerdict(NoVerdictException.Reason.STATE_LIMIT, "too many"));
        cluster.finish(HOUR_MILLIS);

        assertThat(((Result.Unanswered) client.result()).error()).contains("too many; a place grows");
    }

    @Test
    void aTaskFailsOnceItsCompositionHasHadItsLastChance() {
        Simulation cluster = racing(1);
        SimulatedClient client = submit(cluster, SimulatedTask.search(0, 100, 1).composedIn(NEVER));
        failSearches(cluster, new TaskEnding.NoVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "full"));
        cluster.finish(60_000);

        assertThat(((Result.Unanswered) client.result()).error()).contains("full");
    }

    private static Simulation racing(int nodes) {
        Simulation cluster = Simulation.settled(nodes);
        cluster.racing = true;
        return cluster;
    }

    /** Its composition leads, so the search has only nodes that would be idle. */
    private static Simulation searchingOnIdleNodes() {
        Simulation cluster = racing(100);
        submit(cluster, SimulatedTask.search(0, 10_000, 100).composedIn(3_000));
        cluster.time.pass(40_000);
        assertThat(searches(cluster).getFirst().group.members()).hasSizeGreaterThan(10);
        return cluster;
    }

    private static SimulatedClient submit(Simulation cluster, SimulatedTask task) {
        return cluster.submit("ann", OPTIONS, List.of(task));
    }

    private static void failSearches(Simulation cluster, TaskEnding failure) {
        cluster.attempts.stream()
                .filter(attempt -> !attempt.spec.role().composes())
                .forEach(search -> search.ending().complete(failure));
        cluster.time.after(10, () -> failSearches(cluster, failure));
    }

    private static List<SimulatedAttempt> running(Simulation cluster, int task) {
        return cluster.attempts.stream()
                .filter(attempt -> attempt.running() && attempt.task.id() == task)
                .toList();
    }

    private static List<SimulatedAttempt> searches(Simulation cluster) {
        return running(cluster, 0).stream()
                .filter(attempt -> !attempt.spec.role().composes())
                .toList();
    }

    private static List<Integer> lanes(List<SimulatedAttempt> attempts) {
        return attempts.stream().map(attempt -> attempt.spec.role().lane()).toList();
    }
}
