package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.store.Cbor;

/** A task without reuse that has saved a checkpoint and has ended does not start over while its job lasts. */
class EndedTasksTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final CheckOptions NO_REUSE =
            new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000);

    private final Simulation cluster = Simulation.settled(8);

    @Test
    void aSmallAnswerIsKeptThoughTheMembersDisksAreFull() {
        SimulatedAttempt first = startSearches(2).getFirst();
        cluster.catalog.freeBytes = 100_000;
        end(first, answerOf(1_000));

        assertThat(hasFiles(first)).isFalse();
        cutPower();
        assertThat(successorsOf(first)).isEmpty();
    }

    @Test
    void theCheckpointStaysUntilTheJobEndsIfThereIsNoRoomForTheAnswer() {
        SimulatedAttempt first = startSearches(2).getFirst();
        cluster.catalog.freeBytes = 100_000;
        end(first, answerOf(200_000));
        cutPower();

        assertThat(successorsOf(first)).isNotEmpty().allMatch(next -> next.resumedStates > 0);

        cluster.clients.getFirst().cancelling = true;
        cluster.time.pass(20_000);
        assertThat(hasFiles(first)).isFalse();
        assertThat(cluster.catalog.durable.keySet())
                .noneMatch(key -> key.startsWith("checkpoints/") || key.startsWith("notes/"));
    }

    @Test
    void answersAreKeptBeyondWhatALeaderHoldsInMemory() {
        List<SimulatedAttempt> answered = startSearches(5).subList(0, 4);
        answered.forEach(attempt -> end(attempt, answerOf(9 << 20)));
        cutPower();

        assertThat(answered).allMatch(attempt -> successorsOf(attempt).isEmpty());
    }

    @Test
    void aSearchThatHasReachedItsLimitIsNotRepeated() {
        SimulatedAttempt first = startSearches(2).getFirst();
        var limit = new NoVerdictException(NoVerdictException.Reason.STATE_LIMIT, "too many states");
        end(first, TaskEnding.NoVerdict.of(limit, Packed::ofValue));
        cutPower();

        assertThat(successorsOf(first)).isEmpty();
    }

    @Test
    void theFilesStayWhileTheAnswerIsNotDurable() {
        SimulatedAttempt first = startSearches(2).getFirst();
        cluster.catalog.stall(HOUR_MILLIS);
        end(first, answerOf(1_000));

        assertThat(hasFiles(first)).isTrue();
        cutPower();
        assertThat(successorsOf(first)).isNotEmpty().allMatch(next -> next.resumedStates > 0);
    }

    @Test
    void aNewLeaderDropsAStaleAttemptAtAnAnsweredTask() {
        SimulatedAttempt stale = startSearches(2).getFirst();
        SimulatedNode away = cluster.node(stale.spec.members().getFirst().peer());
        cluster.nodes.stream()
                .filter(other -> !other.equals(away))
                .forEach(other -> cluster.cuts.add(new Simulation.Link(away, other)));
        cluster.time.pass(30_000);
        end(successorsOf(stale).getLast(), answerOf(1_000));
        assertThat(stale.running()).isTrue();

        cluster.node(cluster.catalog.leader()).restart();
        cluster.cuts.clear();
        cluster.time.pass(30_000);

        assertThat(stale.running()).isFalse();
    }

    /** Returns the attempts of one job's long searches, once each has a checkpoint. */
    private List<SimulatedAttempt> startSearches(int count) {
        cluster.submit(
                "ada",
                NO_REUSE,
                IntStream.range(0, count)
                        .mapToObj(id -> SimulatedTask.search(id, 1_000, 1))
                        .toList());
        cluster.time.pass(20_000);
        List<SimulatedAttempt> running =
                cluster.attempts.stream().filter(SimulatedAttempt::running).toList();
        assertThat(running).hasSize(count).allMatch(this::hasFiles);
        return running;
    }

    private void end(SimulatedAttempt attempt, TaskEnding ending) {
        attempt.ending().complete(ending);
        cluster.time.pass(10_000);
    }

    private void cutPower() {
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.time.pass(30_000);
    }

    private boolean hasFiles(SimulatedAttempt attempt) {
        return cluster.nodes.stream()
                .anyMatch(node -> node.storedRuns.contains(attempt.spec.task().run()));
    }

    private List<SimulatedAttempt> successorsOf(SimulatedAttempt attempt) {
        return cluster.attempts.stream()
                .filter(other -> other.task.equals(attempt.task) && other.spec.number() > attempt.spec.number())
                .toList();
    }

    private static TaskEnding answerOf(int bytes) {
        byte[] noise = new byte[bytes];
        new SplittableRandom(1).nextBytes(noise);
        return new TaskEnding.Answered(
                1, Packed.of(Bytes.concat(Cbor.write(new SimulatedAttempt.Count(0, 0, 0)), noise)));
    }
}
