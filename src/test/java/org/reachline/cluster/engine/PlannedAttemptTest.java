package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.FakeExploration;
import org.reachline.check.FakeRun;
import org.reachline.check.RunRole;
import org.reachline.check.TaskStarter;
import org.reachline.check.plan.Forecast;
import org.reachline.check.plan.Planner;
import org.reachline.check.plan.RaceTerms;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** The fake run never ends by itself. */
class PlannedAttemptTest {
    private static final Assignment.Member MEMBER = new Assignment.Member(new Peer("node", "host", 1, "machine"), 1);

    private final NoVerdictException full = new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "full");
    private final FakeExploration exploration = new FakeExploration(1);
    private final FakeRun run = new FakeRun(exploration);
    private final TaskSpec task = TaskSpec.of(new byte[1], CheckOptions.DEFAULT, "", Estimate.UNKNOWN)
            .raced(new RaceTerms(true, 0, new Forecast(false, 50_000, 40)));
    private final PlannedAttempt attempt = new PlannedAttempt(
            new AttemptSpec("job", task, 1, List.of(MEMBER), List.of(), RunRole.SEARCH, false, false),
            (_, _, _, members, explorer) -> {
                assertThat(explorer.apply(members)).isSameAs(exploration);
                return run;
            },
            new ParkedRuns(new MemoryPool(1 << 20)),
            _ -> exploration);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyASearchThatFollowsAFaultExpectsMore(boolean afterFailure) {
        List<String> calls = new ArrayList<>();
        Exploration told = Reflection.newProxy(Exploration.class, (_, method, arguments) -> {
            calls.add(method.getName());
            return method.invoke(exploration, arguments);
        });
        var _ = new PlannedAttempt(
                new AttemptSpec("job", task, 2, List.of(MEMBER), List.of(), RunRole.SEARCH, afterFailure, false),
                (_, _, _, members, explorer) -> {
                    var _ = explorer.apply(members);
                    return run;
                },
                new ParkedRuns(new MemoryPool(1 << 20)),
                _ -> told);

        assertThat(calls.contains("expectFaults")).isEqualTo(afterFailure);
    }

    @Test
    void aLackOfMemoryIsReported() {
        run.answer().completeExceptionally(full);

        assertThat(attempt.ending().getNow(null))
                .isInstanceOfSatisfying(
                        TaskEnding.NoVerdict.class,
                        none -> assertThat(none.reason()).isEqualTo(full.reason()));
    }

    @Test
    void aLineThatWasSearchedAsksForItsCoresUntilItShouldHaveWidened() {
        run.shown().set(new Progress(10, 1, Progress.Phase.SEARCHING, 100, 1, 0));
        assertThat(attempt.progress().usefulCores()).isEqualTo(40);

        run.shown().set(new Progress(10, 1, Progress.Phase.SEARCHING, 30_000, 1, 0));
        assertThat(attempt.progress().usefulCores()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAnswerSaysWhetherItsAttemptWasAskedForTheGraph(boolean keepGraph) {
        CheckOptions options = new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000, false, 5_000, 0, keepGraph);
        TaskSpec asked = TaskSpec.of(new byte[1], options, "", Estimate.UNKNOWN);
        PlannedAttempt keeping = new PlannedAttempt(
                new AttemptSpec("job", asked, 1, List.of(MEMBER), List.of(), RunRole.SEARCH, false, false),
                (_, _, _, _, _) -> run,
                new ParkedRuns(new MemoryPool(1 << 20)),
                _ -> exploration);

        run.answer().complete(Answer.reusing(PlainExplorer.explore(Task.of(Models.parse(Models.PUSHER)))));

        assertThat(keeping.ending().getNow(null))
                .isInstanceOfSatisfying(
                        TaskEnding.Answered.class,
                        answered -> assertThat(answered.askedForGraph()).isEqualTo(keepGraph));
    }

    @Test
    @Timeout(120)
    void aCompositionThatIsParkedAgainAndAgainIsBegunOnceAndCountsExactly() {
        Task pusher = Task.of(Models.parse(Models.PUSHER));
        CheckOptions options = new CheckOptions(true, CheckOptions.Method.COMPOSE, 0, Long.MAX_VALUE, false, 5_000);
        TaskSpec composed = TaskSpec.of(CanonicalTask.of(pusher).bytes(), options, "", Estimate.UNKNOWN);
        MemoryPool memory = new MemoryPool(1 << 30);
        ParkedRuns parking = new ParkedRuns(memory);
        AtomicInteger starts = new AtomicInteger();
        TaskEnding ending;
        long attempts = 0;
        try (Planner planner = new Planner(Store.NONE, memory)) {
            TaskStarter counted = (bytes, wishes, role, members, explorer) -> {
                starts.incrementAndGet();
                return planner.start(bytes, wishes, role, members, explorer);
            };
            do {
                PlannedAttempt turn = new PlannedAttempt(
                        new AttemptSpec(
                                "job",
                                composed,
                                ++attempts,
                                List.of(MEMBER),
                                List.of(),
                                RunRole.COMPOSITION,
                                false,
                                false),
                        counted,
                        parking,
                        _ -> exploration);
                LockSupport.parkNanos(attempts == 1 ? 0 : 1_000_000);
                turn.yieldTurn();
                ending = turn.ending().join();
                turn.cancel();
            } while (ending instanceof TaskEnding.Interrupted);
        }

        assertThat(starts).hasValue(1);
        assertThat(((TaskEnding.Answered) ending).answer().unpack(Answer.class).states())
                .isEqualTo(Answer.reusing(PlainExplorer.explore(pusher)).states());
    }

    @Test
    void anOrdinaryExceptionIsAnInternalError() {
        run.answer().completeExceptionally(new IllegalStateException("the counts do not add up"));
        assertThat(attempt.ending().getNow(null)).isInstanceOf(TaskEnding.Crashed.class);
    }
}
