package org.reachline.check.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Counterexample;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Jobs whose traces may have 100 moves, so that the path to the exit to B leaves no room for that to C. */
final class CrowdedPathsTest {
    private static final String LINE = """
            module Order(n) { place todo = n, made
              transition make : todo[1, inf] -> made  transition again : n * made[1, inf] -> n * todo }
            configuration A { instance o : Order(90) }
            configuration B { instance o : Order(1) }
            configuration C { instance o : Order(2) %s }
            initial A
            switch toB : A -> B when o.made >= 80  switch toC : A -> C when not o.todo
            """;
    private static final String TOO_FAR = LINE.replace("Order(90)", "Order(150)");
    private static final String INVARIANT = "invariant some : o.todo";

    @ParameterizedTest
    @ValueSource(strings = {"", INVARIANT})
    void aQueryAsksAgainForItsRoute(String invariant) {
        assertThat(witnessOf(Models.sources(LINE.formatted(invariant)).withQuery("in C"))
                        .trace())
                .hasSize(91);
    }

    @Test
    void soDoesAFailingProperty() {
        assertThat(witnessOf(Models.sources(LINE.formatted("") + "property never : AG not in C"))
                        .trace())
                .hasSize(91);
        assertThat(witnessOf(Models.sources(LINE.formatted("property some : AG o.todo")))
                        .trace())
                .hasSize(93);
    }

    @Test
    void aCompleteJobAsksAgainForTheRouteToAFinding() {
        Result result = check(Models.sources(LINE.formatted(INVARIANT)), CheckOptions.DEFAULT);

        assertThat(((Result.Complete) result).counterexamples().getFirst().trace())
                .hasSize(93);
    }

    @Test
    void soDoesAJobThatStops() {
        CheckOptions failFast = new CheckOptions(false, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, true, 5_000);

        Result result = check(Models.sources(LINE.formatted(INVARIANT)), failFast);

        assertThat(((Result.Stopped) result).counterexample().trace())
                .as("the trace of the stopped job")
                .hasSize(93);
    }

    @Test
    void soDoesAJobThatFails() {
        String endless = """
                module Heap { place p  transition grow : -> p }
                configuration D { instance h : Heap }  switch toD : C -> D
                """;

        Result result =
                check(Models.sources(LINE.formatted(INVARIANT) + endless), CheckOptions.DEFAULT, new ScriptedRunner(0));

        assertThat(((Result.Unanswered) result).counterexamples().getFirst().trace())
                .hasSize(93);
    }

    @Test
    void aQueryNamesTheRightConfigurationWithoutItsTrace() {
        Counterexample witness = witnessOf(Models.sources(TOO_FAR.formatted("")).withQuery("in C"));

        assertThat(witness.traceLeftOut()).isNotNull();
        assertThat(witness.configuration()).isEqualTo("C");
    }

    @Test
    void soDoesAProperty() {
        Counterexample whole = witnessOf(Models.sources(TOO_FAR.formatted("") + "property never : AG not in C"));
        Counterexample local = witnessOf(Models.sources(TOO_FAR.formatted("property some : AG o.todo")));

        assertThat(List.of(whole, local))
                .allMatch(witness -> witness.traceLeftOut() != null)
                .extracting(Counterexample::configuration)
                .containsOnly("C");
        assertThat(whole.site()).isNull();
        assertThat(local.site()).isEqualTo("C");
    }

    @Test
    void soDoesAQueryWhoseTaskGivesNoPathIfOnlyOneConfigurationCanMatch() {
        assertThat(endWithoutPaths("in B and o.made")).isEqualTo("B");
        assertThat(endWithoutPaths("o.made == 2")).isNotEqualTo("A");
    }

    @Test
    @KnownIssue(
            because = "a task's verdict knows its configuration only from its trace",
            failsWith = "the configuration")
    void andIfOnlyTheStatesTellWhichDoes() {
        assertThat(endWithoutPaths("o.made == 2")).as("the configuration").isEqualTo("B");
    }

    private static String endWithoutPaths(String query) {
        Sources sources = Models.sources("""
                module Order { place todo = 2, made  transition make : todo[1, inf] -> made }
                configuration A { instance o : Order }  configuration B extends A {}  initial A
                urgent switch next : A -> B when o.made keep all
                """);
        ScriptedRunner runner = new ScriptedRunner(0, task -> {
            Outcome whole = ExchangedClaimsTest.judged(task);
            return new Outcome(
                    true,
                    whole.shares(),
                    whole.witnesses(),
                    whole.work(),
                    Lists.transform(
                            whole.verdicts(), verdict -> verdict.trace() == null ? verdict : verdict.withoutMoves()),
                    whole.knowsTimeLocks());
        });
        Result.Complete result = (Result.Complete) check(sources.withQuery(query), CheckOptions.DEFAULT, runner);
        return requireNonNull(result.properties().getLast().counterexample()).configuration();
    }

    private static Counterexample witnessOf(Sources sources) {
        Result.Complete result = (Result.Complete) check(sources, CheckOptions.DEFAULT);
        return requireNonNull(result.properties().getLast().counterexample());
    }

    private static Result check(Sources sources, CheckOptions options) {
        return check(sources, options, new ScriptedRunner(0, ExchangedClaimsTest::judged));
    }

    private static Result check(Sources sources, CheckOptions options, ScriptedRunner runner) {
        Job job = JobDriver.start(
                JobLabel.of("line", "1", Duration.ZERO),
                ModelReader.parse(sources),
                options,
                runner,
                Runnable::run,
                new TraceBudget(100));
        runner.answerAll(_ -> true);
        return job.result().resultNow();
    }
}
