package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.reachline.compose.Composer;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.TraceAllowance;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

class ComposingBudgetTest {
    @Test
    void aForcedCompositionEndsAfterTwoMinutesUnlessItIsAheadOfExploration() {
        assertThatCode(() -> ComposingBudget.requireHeadway(120_000, 1_000)).doesNotThrowAnyException();
        assertThatCode(() -> ComposingBudget.requireHeadway(122_000, 1_000))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("122 s");
        assertThatCode(() -> ComposingBudget.requireHeadway(3_600_000, 60_000_000_000L))
                .doesNotThrowAnyException();
    }

    /** Each look at the clock takes a minute. */
    @Test
    void aSlowCompositionIsReallyEndedIfItIsForcedAndOnlyThen() {
        Task task = Task.of(Models.parse(Models.PALLET_LOOP));
        Function<CheckOptions.Method, Outcome> compose = method -> {
            AtomicLong millis = new AtomicLong();
            ComposingBudget budget = new ComposingBudget(
                    Plans.idleRun(),
                    new CheckOptions(true, method, 0, Long.MAX_VALUE, false, 5_000),
                    new TraceAllowance(Long.MAX_VALUE),
                    () -> millis.addAndGet(60_000));
            return new Composer(Store.NONE, new MemoryPool(1 << 28))
                    .compose(task, budget)
                    .outcome();
        };

        assertThat(compose.apply(CheckOptions.Method.AUTO).shares().getFirst().states())
                .isEqualTo(334_385);
        assertThat(catchThrowable(() -> compose.apply(CheckOptions.Method.COMPOSE)))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("more slowly than exploration");
    }

    @Test
    void aCompositionBesideZonesShowsThatItsPreparationIsOverButPromisesNoLead() {
        ComposingBudget budget =
                new ComposingBudget(Plans.idleRun(), CheckOptions.DEFAULT, new TraceAllowance(Long.MAX_VALUE));
        budget.showOnlyFirstState();
        assertThat(budget.progress().states()).isZero();

        budget.poll(1_000_000_000);

        assertThat(budget.progress().states()).isOne();
    }

    @Test
    void aCompositionSeeksTracesOnlyForSoLongOnceItsVerdictsAreKnown() {
        PlannedRun run = Plans.idleRun();
        ComposingBudget budget = new ComposingBudget(run, CheckOptions.DEFAULT, new TraceAllowance(Integer.MIN_VALUE));
        List<Share> shares = PlainExplorer.explore(Models.parse(Models.PUSHER)).shares();
        Verdict untraced = new Verdict(false, null, Verdict.Trace.leftOut(Witness.Path.NOT_FOUND));

        budget.interim(new Outcome(true, shares, List.of(), Work.NONE, List.of(Verdict.UNDECIDED), true), List.of());
        budget.poll(8);
        budget.interim(new Outcome(true, shares, List.of(), Work.NONE, List.of(untraced), true), List.of());
        Throwable end = catchThrowable(() -> budget.poll(8));

        assertThat(end).hasMessageContaining("traces");
        assertThat(run.answerDespite(end).orElseThrow().outcome().verdicts()).containsExactly(untraced);
    }
}
