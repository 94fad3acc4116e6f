package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Witness;
import org.reachline.testing.Models;

final class VerdictsFirstTest {
    private static final long LIMIT_MILLIS = 2_000;
    private static final String LINE = """
            module Belt { output event sent = send  place p = 1  transition send : p[1, inf] -> p }
            module Press { input required event load  place idle = 1, busy
              transition start : idle -> busy on load  transition finish : busy[3, inf] -> idle }
            module Batch { place left = 3  transition make : left -> }
            configuration Setup { instance belt : Belt  instance press : Press  connect belt.sent -> press.load }
            configuration Run { instance batch : Batch }
            switch go : Setup -> Run when press.idle
            initial Setup  allow deadlock in Run
            property stroke : press.start leads to press.finish within 2
            """;

    @Test
    void furtherQuestionsDoNotWaitForTraces() {
        Result.Complete result = check(LINE);

        assertThat(result.undecided()).isEmpty();
        assertThat(result.failedProperties())
                .extracting(PropertyResult::name)
                .containsExactly("no_event_lost", "stroke");
    }

    @Test
    void theResultHasTheWholeJobsTime() {
        assertThat(check(LINE).work().seconds()).isGreaterThanOrEqualTo(0.99 * LIMIT_MILLIS / 1000);
    }

    @Test
    void theCountBehindAnExitDoesNotWaitForItsPath() {
        Result.Complete result = check("""
                module Batch { place left = 3  transition make : left -> }
                module Arm { place p = 1, q  transition out : p[1, inf] -> q  transition back : q[1, inf] -> p }
                configuration Run { instance batch : Batch }
                configuration Clean { instance arm : Arm }  configuration Park { instance arm : Arm }
                switch finish : Run -> Clean when not batch.left  switch overrun : Run -> Park when batch.left > 3
                switch park : Clean -> Park keep all
                initial Run
                """);

        assertThat(result.undecided()).isEmpty();
        assertThat(result.configurations()).allMatch(row -> row.states().signum() > 0);
    }

    private static Result.Complete check(String model) {
        ParsedModel parsed = ModelReader.parse(Models.sources(model));
        EndlessTracing runner = new EndlessTracing();
        CheckOptions limited =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, LIMIT_MILLIS, false);

        Result result = JobDriver.start(
                        JobLabel.of("line", "1", Duration.ZERO), parsed, limited, runner, runner::inNoTime)
                .result()
                .join();

        assertThat(result).isInstanceOf(Result.Complete.class);
        assertThat(runner.runs).allMatch(run -> run.answer().isDone());
        return (Result.Complete) result;
    }

    /** Its tasks have their verdicts at once, and never end. A job's clock runs only between its steps, and never leaps. */
    private static final class EndlessTracing implements TaskRunner {
        final List<TaskRun> runs = new CopyOnWriteArrayList<>();
        private long readMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        private long jobMillis;
        private volatile boolean inStep;

        @Override
        public TaskRun start(byte[] task, CheckOptions options) {
            Outcome whole = ExchangedClaimsTest.judged(CanonicalTask.decode(task));
            List<Witness> untraced = Witness.notYetTraced(
                    whole.witnesses().stream().map(Witness::goal).toList());
            Outcome soFar = new Outcome(true, whole.shares(), untraced, whole.work(), whole.verdicts(), true);
            runs.add(new TracingRun(
                    new CompletableFuture<>(), Optional.of(new Answer(soFar, Source.EXPLORED, List.of()))));
            return runs.getLast();
        }

        void inNoTime(Runnable step) {
            inStep = true;
            step.run();
            inStep = false;
        }

        @Override
        public synchronized long leaderlessMillis() {
            long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
            jobMillis += inStep ? 0 : Math.min(LIMIT_MILLIS / 20, nowMillis - readMillis);
            readMillis = nowMillis;
            return nowMillis - jobMillis;
        }
    }

    private record TracingRun(CompletableFuture<Answer> answer, Optional<Answer> interim) implements TaskRun {
        @Override
        public void cancel() {
            answer.completeExceptionally(Failures.cancelled());
        }
    }
}
