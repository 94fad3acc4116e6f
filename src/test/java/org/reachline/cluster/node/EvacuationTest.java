package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;

/** Work leaves the nodes that are slow or being stopped. */
class EvacuationTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Simulation cluster = Simulation.settled(6);

    @Test
    void aSlowMemberLeavesInPlaceAndComesBack() {
        SimulatedAttempt attempt = start(0, SimulatedTask.of(0, 1e9));
        SimulatedNode slow = memberBeside(attempt);
        setSpeed(slow, 0.2);
        cluster.time.pass(5_000);
        assertThat(attempt.group.members()).hasSize(5).doesNotContain(slow.life());

        setSpeed(slow, 1);
        cluster.time.pass(2_000);
        cluster.submit("bob", options(0), List.of(SimulatedTask.composition(1, 10)));
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(2);
        assertThat(cluster.attempts.getLast().spec.members().getFirst().peer()).isEqualTo(slow.peer);
    }

    @ParameterizedTest
    @CsvSource({"6, 0, 0.2, 6", "6, 0, 0.38, 14", "6, 4, 0.38, 14", "6, 0, 0.05, 3", "20, 0, 0.2, 4", "20, 0, 0.38, 14"
    })
    void aSearchWithManyStatesIsNotStoppedForAShortSlowSpell(int nodes, int spread, double speed, int seconds) {
        Simulation group = Simulation.settled(nodes);
        SimulatedAttempt attempt = startLarge(group, spread);
        int moves = attempt.group.moves;
        SimulatedNode slow = memberBeside(group, attempt);

        setSpeed(slow, speed);
        group.time.pass(seconds * 1_000L);
        setSpeed(slow, 1);
        group.time.pass(10_000);

        assertThat(attempt.running()).isTrue();
        assertThat(attempt.group.moves).isEqualTo(moves);
    }

    @ParameterizedTest
    @CsvSource({"6, 0.2, 1", "22, 0.2, 2", "22, 0.38, 2"})
    void aSearchWithManyStatesLeavesAMemberThatStaysSlow(int nodes, double speed, int attempts) {
        Simulation group = Simulation.settled(nodes);
        SimulatedNode slow = memberBeside(group, startLarge(group, 0));

        setSpeed(slow, speed);
        group.time.pass(45_000);

        assertThat(group.attempts).hasSize(attempts);
        assertThat(group.attempts.getLast().group.members()).doesNotContain(slow.life());
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "100, 1"})
    void aSearchWithManyStatesGivesUpOneCoreOnlyForALongTask(int cpuSeconds, int moves) {
        SimulatedAttempt search = startLarge(cluster, 0);
        int movesBefore = search.group.moves;

        cluster.submit(
                "ann",
                options(0),
                List.of(SimulatedTask.composition(1, cpuSeconds).forecast(1)));
        cluster.time.pass(3_000);
        assertThat(cluster.attempts).as("the task does not wait").hasSize(2);
        cluster.time.pass(35_000);

        assertThat(search.group.moves - movesBefore).isEqualTo(moves);
    }

    @Test
    void aSearchKeepsAMemberThatIsSlowWhileItGoesOnAfterAFault() {
        cluster.submit(
                "ann",
                new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000),
                List.of(SimulatedTask.of(0, 1e10).withBytesPerState(7)));
        cluster.time.pass(100_000);
        memberBeside(cluster.attempts.getLast()).crash();
        assertThat(cluster.time.runUntil(
                        () -> cluster.attempts.getLast().progress().phase() == Progress.Phase.RESTORING, 60_000))
                .isTrue();
        SimulatedAttempt next = cluster.attempts.getLast();
        SimulatedNode slow = memberBeside(next);

        setSpeed(slow, 0.38);
        cluster.time.pass(3_000);
        setSpeed(slow, 1);
        cluster.time.pass(20_000);

        assertThat(next.running()).isTrue();
        assertThat(next.group.members()).contains(slow.life());
    }

    /** Each member comes to hold about half a gigabyte. */
    private static SimulatedAttempt startLarge(Simulation group, int spread) {
        group.submit("ann", options(spread), List.of(SimulatedTask.of(0, 1e10).withBytesPerState(7)));
        group.time.pass(100_000);
        return group.attempts.getLast();
    }

    @Test
    void aTaskGoesToTheFreeNodeWithTheQuickestMemory() {
        SimulatedNode usual = nodeOfAComposition(0);
        usual.readNanos = 190;
        SimulatedNode next = nodeOfAComposition(1);
        assertThat(next).isNotSameAs(usual);

        usual.readNanos = 120;
        assertThat(nodeOfAComposition(2)).isSameAs(usual);
    }

    private SimulatedNode nodeOfAComposition(int id) {
        cluster.time.pass(2_000);
        cluster.submit("bob", options(0), List.of(SimulatedTask.composition(id, 10)));
        cluster.finish(HOUR_MILLIS);
        return cluster.node(cluster.attempts.getLast().spec.members().getFirst().peer());
    }

    @Test
    void aMemberThatBarelyRunsIsNotWaitedFor() {
        SimulatedAttempt attempt = start(0, SimulatedTask.of(0, 1e9));
        SimulatedNode slow = memberBeside(attempt);
        setSpeed(slow, 0.05);
        cluster.time.pass(3_000);
        assertThat(attempt.running()).isFalse();

        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(2);
        assertThat(cluster.attempts.getLast().group.members()).doesNotContain(slow.life());
    }

    @Test
    void aLargeSpreadSearchDropsASlowMemberWithoutSavingAndGoesOnWithItsTables() {
        Simulation large = Simulation.settled(22);
        large.submit("ann", options(16), List.of(SimulatedTask.of(0, 1e9)));
        large.time.pass(15_000);
        SimulatedNode slow =
                large.node(large.attempts.getLast().spec.members().getLast().peer());
        setSpeed(slow, 0.3);

        large.time.pass(3_000);

        assertThat(large.attempts).hasSize(2);
        assertThat(large.attempts.getLast().spec.afterFailure()).isTrue();
        assertThat(large.attempts.getLast().resumedStates)
                .as("what a checkpoint had")
                .isZero();
        assertThat(large.attempts.getLast().group.members()).doesNotContain(slow.life());
    }

    @Test
    void aGroupThatHasJustDroppedASlowMemberBearsTheNextForAWhile() {
        Simulation large = Simulation.settled(22);
        large.submit("ann", options(16), List.of(SimulatedTask.of(0, 1e9)));
        large.time.pass(15_000);
        for (int spell = 0; spell < 2; spell++) {
            setSpeed(
                    large.node(large.attempts.getLast().spec.members().getLast().peer()), 0.3);
            large.time.pass(4_000);
        }
        assertThat(large.attempts).hasSize(2);

        large.time.pass(6_000);
        assertThat(large.attempts).hasSize(3);
    }

    @Test
    void aGroupThatHasJustDroppedASlowMemberStillLeavesOneThatIsBeingStopped() {
        Simulation large = Simulation.settled(22);
        large.submit("ann", options(16), List.of(SimulatedTask.of(0, 1e9)));
        large.time.pass(15_000);
        setSpeed(large.node(large.attempts.getLast().spec.members().getLast().peer()), 0.3);
        large.time.pass(4_000);
        large.node(large.attempts.getLast().spec.members().getLast().peer()).announceStop();

        large.time.pass(3_000);

        assertThat(large.attempts).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"6, 1", "14, 2"})
    void aSpreadSearchBearsAMildSlowSpellUnlessItLasts(int slowSeconds, int attempts) {
        start(3, SimulatedTask.of(0, 2e8));
        SimulatedNode slow = memberBeside(cluster.attempts.getLast());

        setSpeed(slow, 0.38);
        cluster.time.pass(slowSeconds * 1_000L);
        setSpeed(slow, 1);
        cluster.time.pass(20_000);

        assertThat(cluster.attempts).hasSize(attempts);
    }

    /** No checkpoint is due, so whatever the next attempt resumes from was saved for the move. */
    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "3, true", "3, false"})
    void aSearchLosesNothingWithItsCoordinator(int spread, boolean stopped) {
        SimulatedAttempt attempt = start(spread, SimulatedTask.of(0, 2e8));
        SimulatedNode coordinator =
                cluster.node(attempt.spec.members().getFirst().peer());
        long states = attempt.progress().states();
        if (stopped) {
            coordinator.announceStop();
        } else {
            setSpeed(coordinator, 0.2);
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(cluster.attempts).hasSize(2);
        assertThat(cluster.attempts.getLast().resumedStates)
                .isGreaterThanOrEqualTo(states)
                .isPositive();
        assertThat(cluster.attempts.getLast().spec.members())
                .noneMatch(member -> member.peer().equals(coordinator.peer));
    }

    @Test
    void aCompositionStartsAgainOnlyOnceForSlowNodes() {
        start(0, SimulatedTask.composition(0, 100));
        for (int turn = 0; turn < 3; turn++) {
            SimulatedNode node = cluster.node(
                    cluster.attempts.getLast().spec.members().getFirst().peer());
            setSpeed(node, 0.2);
            cluster.time.pass(10_000);
            setSpeed(node, 1);
        }
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(2);
    }

    @Test
    void aLongCompositionIsAskedToHandOverWhenItsNodeIsStopped() {
        SimulatedAttempt attempt = start(0, SimulatedTask.composition(0, 100));

        cluster.node(attempt.spec.members().getFirst().peer()).announceStop();
        cluster.time.pass(2_000);

        assertThat(attempt.ending()).isCompletedWithValue(new TaskEnding.Interrupted("suspended"));
        assertThat(cluster.attempts).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "30, 2"})
    void aMinuteOfCompositionIsGivenUpOnlyForALongSlowSpell(int slowSeconds, int attempts) {
        SimulatedNode node = cluster.node(start(0, SimulatedTask.composition(0, 100))
                .spec
                .members()
                .getFirst()
                .peer());
        cluster.time.pass(45_000);
        setSpeed(node, 0.2);
        cluster.time.pass(slowSeconds * 1_000L);
        setSpeed(node, 1);
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.attempts).hasSize(attempts);
    }

    @ParameterizedTest
    @CsvSource({"0, 115", "6, 1"})
    void aTaskThatNeedsEveryNodeHasTheSlowOneToo(int spread, int bytesPerState) {
        cluster.nodes.getLast().measuredSpeed = 0.2;
        start(spread, SimulatedTask.of(0, 1.05e8).withBytesPerState(bytesPerState));
        assertThat(cluster.time.runUntil(
                        () -> cluster.attempts.getLast().group.members().size() == 6, HOUR_MILLIS))
                .isTrue();
        cluster.finish(HOUR_MILLIS);

        assertThat(cluster.clients.getFirst().result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).noneMatch(attempt -> attempt.spec.maySpill());
    }

    private SimulatedAttempt start(int spread, SimulatedTask task) {
        cluster.submit("ann", options(spread), List.of(task));
        cluster.time.pass(15_000);
        return cluster.attempts.getLast();
    }

    private SimulatedNode memberBeside(SimulatedAttempt attempt) {
        return memberBeside(cluster, attempt);
    }

    private static SimulatedNode memberBeside(Simulation cluster, SimulatedAttempt attempt) {
        return cluster.nodes.stream()
                .filter(node -> attempt.group.members().contains(node.life()))
                .filter(node ->
                        !node.peer.equals(attempt.spec.members().getFirst().peer()))
                .findFirst()
                .orElseThrow();
    }

    private static void setSpeed(SimulatedNode node, double speed) {
        node.processorSpeed = speed;
        node.measuredSpeed = speed;
    }

    private static CheckOptions options(int spread) {
        return new CheckOptions(false, CheckOptions.Method.AUTO, spread, Long.MAX_VALUE, false, HOUR_MILLIS);
    }
}
