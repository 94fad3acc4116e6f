package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.Expectations;
import org.reachline.check.Job;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Status;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.store.Cbor;
import org.reachline.semantics.warning.Warning;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

final class JobDriverTest {
    private static final int MODELS = Integer.getInteger("reachline.models", 300);

    /** A and B keep a counter between them. X stands apart. */
    private static final String GROUP = """
            module Counter(n) { place left = n, done  transition count : left -> done }
            module Source { place made  transition make : -> made }
            module Rest { place here = 1 }
            configuration A { instance c : Counter(%s) }
            configuration B extends A { instance r : %s }
            configuration X { instance r : Rest }
            initial A
            switch back : B -> A keep c
            switch out : A -> X when %s
            switch in : X -> B
            """;

    private final ScriptedRunner runner = new ScriptedRunner(0);

    @Test
    void randomModelsGetTheAnswerOfWholeExplorationWhateverOrderTheirTasksEndIn() {
        for (int seed = 0; seed < MODELS; seed++) {
            ParsedModel parsed = ModelReader.parse(RandomModels.draft(seed).sources());
            ScriptedRunner shuffling = new ScriptedRunner(seed);
            Job job = JobDriver.start(
                    JobLabel.of("seed " + seed, "job", Duration.ZERO),
                    parsed,
                    CheckOptions.DEFAULT,
                    shuffling,
                    Runnable::run);
            shuffling.answerAll(_ -> true);
            Expectations.assertRight(job.result().resultNow(), parsed.model());
        }
    }

    @Test
    void randomWebsOfSwitchesGetTheAnswerOfWholeExploration() {
        for (int seed = 0; seed < MODELS; seed++) {
            String text = SwitchWebs.text(seed);
            Job job = start(text, CheckOptions.DEFAULT);
            boolean speculate = seed % 2 == 0;
            runner.answerAll(run -> speculate || run.confirmed().get());
            Expectations.assertRight(job.result().resultNow(), Models.parse(text));
            assertThat(runner.ready(_ -> true)).isEmpty();
        }
    }

    @Test
    void theResultHasTheDocumentedJsonFormAndReadsBack() throws IOException {
        Result result = check(Models.PUSHER, CheckOptions.DEFAULT);
        ObjectMapper json = new ObjectMapper();

        assertThat(json.writeValueAsString(result))
                .startsWith(
                        "{\"model\":\"model\",\"job\":\"job\",\"status\":\"complete\",\"states\":8,\"edges\":9,\"deadlock\":true,")
                .contains(
                        "{\"kind\":\"deadlock\",\"configuration\":\"Slow\",\"trace\":[{\"wait\":0,\"fire\":[\"ctl.go\",\"cyl.start\"]}")
                .contains("{\"wait\":0,\"switch\":\"derate\"}", "\"work\":{\"explored_states\":8,");
        for (Result any : List.of(
                result,
                check(Models.PUSHER, failFast()),
                Result.Unanswered.cancelled("model", "job"),
                new Result.Pending("model", "job", Status.RUNNING, Progress.NONE))) {
            assertThat(json.readValue(json.writeValueAsBytes(any), Result.class))
                    .isEqualTo(any);
            assertThat(Cbor.read(Cbor.write(any), Result.class)).isEqualTo(any);
        }
    }

    @Test
    void aGroupThatIsEnteredAgainFromOutsideIsAnsweredOnce() {
        String text = GROUP.formatted(5, "Rest", "c.done >= 5");
        Expectations.assertRight(check(text, CheckOptions.DEFAULT), Models.parse(text));
        assertThat(runner.answered()).hasSize(2);
    }

    @Test
    void anEntryBeyondAnyProbeIsStillConfirmed() {
        String text = GROUP.formatted(2000, "Rest", "c.done >= 2000");
        Expectations.assertRight(check(text, CheckOptions.DEFAULT), Models.parse(text));
    }

    @Test
    void anUnboundedEntryThatIsNeverEnteredDoesNotFailItsGroup() {
        String text = GROUP.formatted(5, "Source", "c.done >= 6");
        Result.Complete result = Expectations.assertRight(check(text, CheckOptions.DEFAULT), Models.parse(text));
        assertThat(result.warnings()).extracting(Warning::kind).contains(Warning.Kind.NEVER_ENTERED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "transition ship : 1000000 * parts ->",
                "anytime transition flood : -> 2000000000 * parts  transition ship : 2147483647 * parts ->"
            })
    void aConfigurationWhoseStandstillsCannotBeJudgedMattersOnlyIfItIsEntered(String transitions) {
        String text = """
                module Run { place a = 1, b, never  transition t : a[1, inf] -> b  transition u : b[1, inf] -> a }
                module Store { place parts  anytime transition load : -> parts  %s }
                configuration Main { instance r : Run }
                configuration Manual { instance s : Store }
                initial Main
                switch go : Main -> Manual when r.%s
                """;
        assertThat(check(text.formatted(transitions, "never"), CheckOptions.DEFAULT))
                .isInstanceOfSatisfying(Result.Complete.class, result -> {
                    assertThat(result.states()).isEqualTo(2);
                    assertThat(result.failedProperties())
                            .extracting(PropertyResult::name)
                            .containsExactly("every_target_entered");
                });
        assertThat(check(text.formatted(transitions, "b"), CheckOptions.DEFAULT))
                .isInstanceOfSatisfying(
                        Result.Unanswered.class,
                        result -> assertThat(result.error()).startsWith("configuration Manual: "));
    }

    @Test
    void anUnboundedConfigurationThatIsEnteredFailsTheJobByName() {
        assertThat(check(GROUP.formatted(5, "Source", "c.done >= 5"), CheckOptions.DEFAULT))
                .isInstanceOfSatisfying(Result.Unanswered.class, result -> {
                    assertThat(result.status()).isEqualTo(Status.FAILED);
                    assertThat(result.error()).startsWith("configurations ").contains("A", "B");
                });
    }

    @Test
    void failingFastIgnoresADeadlockThatIsNeverReached() {
        assertThat(check(Models.PUSHER, failFast()).status()).isEqualTo(Status.STOPPED);
        String neverSlow = """
                module Lamp { place lit = 1  transition blink : lit[1, inf] -> lit }
                module Jam { place stuck = 1 }
                configuration Good { instance m : Lamp }
                configuration Bad { instance m : Jam }
                initial Good
                switch never : Good -> Bad when not m.lit
                """;
        Job job = start(neverSlow, failFast());
        runner.answerAll(run -> !run.confirmed().get());
        runner.answerAll(_ -> true);
        assertThat(job.result().resultNow().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aCounterexampleThatDoesNotReplayIsNeverReported() {
        Job job = start(
                "module M { place a = 1, b transition t : a -> b } configuration C { instance m : M }",
                CheckOptions.DEFAULT);
        ScriptedRunner.Run run = runner.ready(_ -> true).getFirst();
        Witness tooShort = new Witness(new Goal(Goal.Kind.DEADLOCK, 0, 0), 0, List.of());

        run.answer()
                .complete(Answer.reusing(
                        new Outcome(true, PlainExplorer.explore(run.task()).shares(), List.of(tooShort), Work.NONE)));

        assertThat(job.result().resultNow().status()).isEqualTo(Status.FAILED);
        assertThat(Defects.drain()).isNotEmpty();
    }

    @Test
    void cancellingAJobCancelsItsTasks() {
        Job job = start(Models.PUSHER, CheckOptions.DEFAULT);
        assertThat(runner.ready(_ -> true)).hasSize(2);

        job.cancel();

        assertThat(job.result().resultNow().status()).isEqualTo(Status.CANCELLED);
        assertThat(runner.ready(_ -> true)).isEmpty();
    }

    private static CheckOptions failFast() {
        return new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, true, 5_000);
    }

    private Job start(String text, CheckOptions options) {
        return JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                ModelReader.parse(Models.sources(text)),
                options,
                runner,
                Runnable::run);
    }

    private Result check(String text, CheckOptions options) {
        Job job = start(text, options);
        runner.answerAll(_ -> true);
        return job.result().resultNow();
    }
}
