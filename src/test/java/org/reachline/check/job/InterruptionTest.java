package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ForwardingList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Status;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.warning.Warning;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** A job that is told to end does not first finish the searches that follow its last task. */
final class InterruptionTest {
    private static final String LOOP_WITHOUT_DELAY = """
            module Spinner { place a = 1, b, timer = 1  transition x : a -> b  transition y : b -> a
              transition ring : timer[7, inf] -> timer }
            configuration C { instance s : Spinner }
            """;

    private static final String PLANNED_END = """
            module Batch { place todo = 1, done  transition work : todo -> done }
            configuration Run { instance b : Batch }  configuration Off extends Run { }
            initial Run  allow deadlock in Off
            switch stop : Run -> Off when b.done keep all
            """;

    @Test
    void anInterruptionOfTheReplaysCostsOnlyTheTraces() {
        ScriptedRunner runner = new ScriptedRunner(0, PlainExplorer::explore);
        Job job = JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                ModelReader.parse(Models.sources("""
                        module Spinner { place a = 1, b, timer = 1  transition x : a -> b  transition y : b -> a when timer
                          transition ring : timer[7, inf] -> timer  invariant still : a }
                        configuration C { instance s : Spinner }
                        """)),
                CheckOptions.DEFAULT,
                runner,
                Runnable::run);

        Interruption.run(InterruptionTest::isMakingTheResult, () -> runner.answerAll(_ -> true));

        assertThat(job.result().resultNow()).isInstanceOfSatisfying(Result.Complete.class, result -> {
            assertThat(result.configurations().getFirst().counterexamples())
                    .singleElement()
                    .satisfies(found -> assertThat(found.traceLeftOut()).isNotNull());
            assertThat(result.warnings()).extracting(Warning::kind).contains(Warning.Kind.ZERO_TIME_CYCLE);
        });
    }

    private static boolean isMakingTheResult() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(Conclusion.class.getName())
                        && frame.getMethodName().equals("count")));
    }

    @ParameterizedTest
    @ValueSource(strings = {LOOP_WITHOUT_DELAY, PLANNED_END})
    void aJobThatIsCancelledWhileItTakesInItsLastAnswerEndsAsCancelled(String text) {
        AtomicReference<Job> job = new AtomicReference<>();
        ScriptedRunner runner = new ScriptedRunner(0, task -> {
            Outcome outcome = PlainExplorer.explore(task);
            List<Share> cancelsWhenRead = new ForwardingList<>() {
                @Override
                protected List<Share> delegate() {
                    job.get().cancel();
                    return outcome.shares();
                }
            };
            return new Outcome(true, cancelsWhenRead, outcome.witnesses(), outcome.work());
        });
        job.set(JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                ModelReader.parse(Models.sources(text)),
                CheckOptions.DEFAULT,
                runner,
                Runnable::run));

        runner.answerAll(_ -> true);

        assertThat(job.get().result().resultNow().status()).isEqualTo(Status.CANCELLED);
    }
}
