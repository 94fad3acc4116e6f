package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.reachline.testing.ExtremeModels.repeat;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Status;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.JobBudget;
import org.reachline.testing.Models;

/** Each phase that grows with a model spends of its job's budget, from reading to comparing. */
class BudgetedPhasesTest {
    private static final String TEXT = "module M { place a = 54  transition t : a -> a } configuration C { %s }"
            .formatted(repeat(54, "instance m# : M"));
    private static final Sources REVISION = Models.sources(TEXT).withAgainst(Models.sources(TEXT));
    private static final Result FAILED = new Result.Unanswered("model", "job", Status.FAILED, "cause");

    static Stream<Named<Runnable>> phases() {
        byte[] task = CanonicalTask.of(Task.of(Models.parse(TEXT))).bytes();
        return Stream.of(
                Named.of(
                        "reading text",
                        () -> assertThat(ModelReader.parse(REVISION)).isNotNull()),
                Named.of(
                        "reading a net",
                        () -> assertThat(Models.parse("<pnml><net id='n'><place id='p'/></net></pnml>"))
                                .isNotNull()),
                Named.of(
                        "decoding", () -> assertThat(CanonicalTask.decode(task)).isNotNull()),
                Named.of(
                        "comparing",
                        () -> assertThat(RevisionComparer.addUnless(
                                        () -> false, "", FAILED, BudgetedPhasesTest::compare))
                                .isNotNull()));
    }

    @ParameterizedTest
    @MethodSource("phases")
    void itEndsWhenItsJobIsCancelled(Runnable phase) {
        assertThatThrownBy(() -> Interruption.run(() -> true, phase)).isInstanceOf(CancellationException.class);
    }

    @ParameterizedTest
    @MethodSource("phases")
    void itGivesWayWhenItsJobHasFilledTheHeap(Runnable phase) {
        CompletableFuture<Void> full = new CompletableFuture<>();
        JobBudget budget = new JobBudget(full::isDone);
        budget.run(() -> JobBudget.spend(1L << 50));
        full.complete(null);

        assertThatThrownBy(() -> budget.run(phase)).isInstanceOf(OutOfMemoryError.class);
    }

    @Test
    void aComparisonPastTheTimeLimitVouchesForNothing() {
        Result result = RevisionComparer.addUnless(() -> true, "too late", FAILED, BudgetedPhasesTest::compare)
                .join();
        RevisionComparison against = requireNonNull(((Result.Unanswered) result).against());

        assertThat(against.verdict(Status.COMPLETE)).isEqualTo(RevisionComparison.Verdict.UNSURE);
        assertThat(against.whyUnfinished()).get().asString().endsWith("too late");
    }

    private static CompletableFuture<Result> compare() {
        return RevisionComparer.compare(
                FAILED,
                FAILED,
                REVISION,
                new FurtherChecks((_, _) -> fail("a further check"), CheckOptions.DEFAULT, Runnable::run));
    }
}
