package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Exploration;
import org.reachline.explore.PastFaults;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Three nodes save checkpoints and lose power, and a fourth resumes. */
class RecoveryTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);

    private final Task task = Task.of(Models.parse("""
            module Counter { place left = 11, done  transition count : left -> done }
            configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter }
            """));
    private final SearchSimulation world = new SearchSimulation(1, task, 0, 4);
    private final List<Peer> holders = world.peers.subList(0, 3);

    private void saveAndLosePower(int commits) {
        int wanted = world.catalog.commits() + commits;
        Exploration exploration = world.startCalmly(holders, List.of());
        world.timeline.runUntil(() -> world.catalog.commits() == wanted, Duration.ofHours(1));
        assertThat(exploration.outcome()).isNotDone();
        holders.forEach(peer -> world.restart(world.node(peer)));
    }

    private Exploration resumeWithout(List<Peer> absent, Duration absence) {
        saveAndLosePower(2);
        absent.forEach(peer -> world.node(peer).pause(absence.toNanos()));
        return world.startCalmly(List.of(world.peers.getLast()), holders);
    }

    private boolean searchesWithin(Exploration exploration, Duration limit) {
        BooleanSupplier searching = () -> exploration.progress().phase() == Progress.Phase.SEARCHING;
        world.timeline.runUntil(searching, limit);
        return searching.getAsBoolean();
    }

    private long resumedStates(Exploration exploration) {
        return world.awaitRightOutcome(exploration).work().resumedStates();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 28})
    void holdersThatAreLateOrBusyAreWaitedFor(int seconds) {
        assertThat(resumedStates(resumeWithout(holders, Duration.ofSeconds(seconds))))
                .isPositive();
    }

    /** The search is done again before they are back. {@link SilentHoldersTest} has longer ones. */
    @Test
    @KnownIssue(
            because = "silent holders look like destroyed ones, which must hold up no search",
            failsWith = "resumed states")
    void holdersThatAreAwayForMinutesCostAShortSearchNoWork() {
        assertThat(resumedStates(resumeWithout(holders, Duration.ofMinutes(3))))
                .as("resumed states")
                .isPositive();
    }

    @Test
    void whatIsLostForGoodIsRecomputedAfterOneWait() {
        Exploration exploration = resumeWithout(holders, FOR_EVER);
        assertThat(searchesWithin(exploration, Duration.ofSeconds(100))).isTrue();
        assertThat(resumedStates(exploration)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"25, 20", "200, 2"})
    void theTimeThatHoldersWereAwayBeforeAnAttemptCountsAsWaiting(long absentSeconds, long mostSeconds) {
        saveAndLosePower(2);
        holders.forEach(peer -> world.node(peer).pause(FOR_EVER.toNanos()));
        Map<String, Long> absentMillis =
                holders.stream().collect(Collectors.toMap(Peer::name, _ -> 1_000 * absentSeconds));

        Exploration exploration =
                world.startCalmly(List.of(world.peers.getLast()), holders, new PastFaults(true, false, absentMillis));

        assertThat(searchesWithin(exploration, Duration.ofSeconds(mostSeconds + 5)))
                .isTrue();
        assertThat(resumedStates(exploration)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aDestroyedHolderCostsNoTimeout(int destroyed) {
        Exploration exploration = resumeWithout(List.of(holders.get(destroyed)), FOR_EVER);
        assertThat(searchesWithin(exploration, Duration.ofSeconds(9))).isTrue();
        assertThat(resumedStates(exploration)).isPositive();
    }

    @Test
    void aLostCopyIsMadeAgainThoughNoCheckpointFollows() {
        saveAndLosePower(2);
        world.checkpointMillis = FOR_EVER.toMillis();
        for (Peer lost : holders) {
            world.node(lost).disk.wipe();
            int commits = world.catalog.commits();
            Exploration exploration = world.startCalmly(List.of(world.peers.getLast()), holders);
            world.timeline.runUntil(
                    () -> world.catalog.commits() > commits
                            || exploration.outcome().isDone(),
                    Duration.ofMinutes(1));
            world.restart(world.node(world.peers.getLast()));
        }

        assertThat(resumedStates(world.startCalmly(holders, List.of(world.peers.getLast()))))
                .isPositive()
                .isEqualTo(world.catalog.savedStates());
    }

    @Test
    void aLostCopyIsMadeAgainThoughNoAttemptFollows() {
        saveAndLosePower(2);
        for (Peer lost : holders) {
            world.node(lost).disk.wipe();
            world.keepCalmly(world.peers.getLast(), holders);
            world.timeline.runUntil(() -> false, Duration.ofSeconds(30));
        }
        long saved = world.catalog.savedStates();

        assertThat(resumedStates(world.startCalmly(holders, List.of(world.peers.getLast()))))
                .isPositive()
                .isEqualTo(saved);
    }

    @Test
    void theOldestCheckpointStaysWhileItIsTheOnlyWholeOne() {
        saveAndLosePower(3);
        holders.forEach(peer -> List.of("manifest-1-2", "manifest-1-3").forEach(world.node(peer).disk::delete));
        world.catalog.refusing = true;
        Exploration unsaved = world.startCalmly(holders, List.of());
        assertThat(resumedStates(unsaved)).isPositive();

        assertThat(resumedStates(world.startCalmly(holders, List.of()))).isPositive();
    }

    @Test
    void anAttemptThatWaitsForHoldersCanBeSuspended() {
        Exploration exploration = resumeWithout(holders, FOR_EVER);
        exploration.suspend();
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofSeconds(3));
        assertThat(exploration.outcome()).isCompletedExceptionally();
    }

    @Test
    void filesOfEarlierAttemptsDoNotPileUp() {
        for (int attempt = 1; attempt <= 6; attempt++) {
            // What a power cut keeps from being deleted goes with the next checkpoint, and none follows the last.
            world.delaysDeletions = attempt < 6;
            saveAndLosePower(1);
        }
        assertThat(holders.stream()
                        .flatMap(peer -> world.node(peer).disk.names().stream())
                        .map(name -> name.substring(name.indexOf('-') + 1, name.indexOf('-') + 2)))
                .containsOnly("4", "5", "6");
    }
}
