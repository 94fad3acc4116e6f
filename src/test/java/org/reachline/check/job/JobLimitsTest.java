package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.check.Answer;
import org.reachline.check.Counterexample;
import org.reachline.check.Expectations;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.report.Json;
import org.reachline.check.report.TextReport;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.Move;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.store.Cbor;
import org.reachline.testing.Models;

/** What a job does when its tasks fail, take long, or bring more than a result can hold. */
final class JobLimitsTest {
    private static final String COUNTER =
            "module Counter(n) { place left = n, done  transition count : left -> done }\n";

    private final ScriptedRunner runner = new ScriptedRunner(0);

    @Test
    void aFailedJobListsWhatItsTasksHadFoundHoweverDeep() {
        Job job = start(COUNTER + """
                configuration A { instance c : Counter(9)  invariant early : c.done < 9 }
                configuration B { instance c : Counter(100000)  invariant late : c.done < 100000 }
                initial A  switch on_to : A -> B
                """);
        List<Move> moves = Collections.nCopies(100_000, new Move.Fire(0, List.of(0)));
        Witness late = new Witness(new Goal(Goal.Kind.INVARIANT, 0, 0), 0, moves);
        NoVerdictException failure =
                new FailureWithWitnesses(NoVerdictException.Reason.OUT_OF_MEMORY, "full", List.of(late));
        runner.ready(run -> run.task().model().switches().isEmpty())
                .getFirst()
                .answer()
                .completeExceptionally(
                        TaskEnding.NoVerdict.of(failure, Packed::ofValue).toException());
        assertThat(job.result()).isNotDone();
        runner.answerAll(_ -> true);

        Result.Unanswered result = (Result.Unanswered) job.result().resultNow();
        assertThat(result.error()).isEqualTo("configuration B: full");
        assertThat(result.counterexamples())
                .map(found -> found.invariant() + " after " + found.trace().size())
                .containsExactly("early after 9", "late after 100001");
        assertThat(Cbor.read(Cbor.write(result), Result.class)).isEqualTo(result);
    }

    @Test
    void theTasksOfAChainAreAllNeededBeforeAnyIsAnswered() {
        Job job = start(chain(30));

        assertThat(runner.ready(run -> run.confirmed().get())).hasSize(30);
        runner.answerAll(_ -> true);
        Expectations.assertRight(job.result().resultNow(), Models.parse(chain(30)));
    }

    @Test
    void onlyTheShortestCounterexamplesOfALongChainKeepTheirTraces() {
        Job job = start(chain(1_500));
        assertThat(runner.ready(_ -> true)).hasSize(1_024);
        runner.answerAll(_ -> true);

        List<Counterexample> found = ((Result.Complete) job.result().resultNow()).counterexamples();
        assertThat(found).hasSize(1_500);
        // The trace into the configuration k has 2k + 1 entries, so the first 500 have 250,000.
        assertThat(found.subList(0, 500)).allMatch(one -> one.traceLeftOut() == null);
        assertThat(found.get(499).trace()).hasSize(999);
        assertThat(found.subList(500, 1_500)).allMatch(one -> one.trace().isEmpty() && one.traceLeftOut() != null);
    }

    @Test
    void aVerdictStandsWithoutItsTrace() {
        String text = COUNTER + "configuration A { instance c : Counter(10000000) }";
        Job job = start(text);
        Share share = new Share(BigInteger.valueOf(10_000_001), null, List.of(), false);
        List<Move> moves = Collections.nCopies(10_000_000, new Move.Fire(0, List.of(0)));
        Witness deadlock = new Witness(new Goal(Goal.Kind.DEADLOCK, 0, 0), 0, moves);
        runner.ready(_ -> true)
                .getFirst()
                .answer()
                .complete(Answer.reusing(new Outcome(true, List.of(share), List.of(deadlock), Work.NONE)));

        Result.Complete result = (Result.Complete) job.result().resultNow();
        assertThat(result.deadlock()).isTrue();
        assertThat(Json.write(result)).contains("\"trace\":[],\"trace_left_out\":\"the trace is left out");
        assertThat(TextReport.of(result, () -> Models.parse(text))).contains("Deadlock in A:", "250,000 steps");
    }

    private static String chain(int length) {
        StringBuilder text = new StringBuilder(
                "module A { place p = 1, r, x  transition t : p -> r  transition u : p -> x } initial C0\n");
        for (int index = 0; index < length; index++) {
            text.append("configuration C%s { instance a : A }\n".formatted(index));
            if (index > 0) {
                text.append("switch s%s : C%s -> C%s when a.r\n".formatted(index, index - 1, index));
            }
        }
        return text.toString();
    }

    private Job start(String text) {
        return JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                ModelReader.parse(Models.sources(text)),
                CheckOptions.DEFAULT,
                runner,
                Runnable::run);
    }
}
