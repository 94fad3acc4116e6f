package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.reachline.check.Answer;
import org.reachline.check.Job;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Source;
import org.reachline.check.Status;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.model.Claim;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.NoVerdictException.Reason;
import org.reachline.property.ClaimJudge;
import org.reachline.property.InterpretedSets;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** A job meets a limit when its states are counted, but only some of its properties are judged. */
final class PartlyJudgedTest {
    private static final CheckOptions LIMITED =
            new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 1, false);
    private static final String LINE = """
            module Order { place todo = 3, made  transition make : todo[1, inf] -> made }
            configuration A { instance o : Order }
            property ends : AF o.made == 3
            property slow : o.todo leads to o.made
            property goes_on : live o.make
            """;

    private record Run(CompletableFuture<Answer> answer, Optional<Answer> interim, Progress progress)
            implements TaskRun {
        @Override
        public void cancel() {}
    }

    @Test
    void theTimeLimitLeavesTheCountsAndEachVerdictSoFar() {
        assertPartlyJudged(
                start(LINE, LIMITED, PartlyJudgedTest::stuck).result().join(), "time limit");
    }

    @Test
    void anotherLimitLeavesThemToo() {
        Job job = start(LINE, CheckOptions.DEFAULT, task -> failed(task, Reason.OVER_BUDGET));

        assertPartlyJudged(job.result().join(), "OVER_BUDGET");
    }

    @Test
    void soDoesALackOfMemory() {
        Job job = start(LINE, CheckOptions.DEFAULT, task -> failed(task, Reason.OUT_OF_MEMORY));

        assertPartlyJudged(job.result().join(), "OUT_OF_MEMORY");
    }

    @Test
    void theCountsAreNoAnswerToAQuery() {
        ParsedModel query = ModelReader.parse(Models.sources(LINE).withQuery("o.made"));
        Job job = start(
                query,
                LIMITED,
                task -> new Run(
                        new CompletableFuture<>(),
                        Optional.of(answerOf(task, List.of(Verdict.UNDECIDED))),
                        Progress.NONE));

        assertThat(job.result().join().status()).isEqualTo(Status.FAILED);
    }

    @Test
    void aTaskIsAskedForWithTheNamesOfItsPropertiesForItsProgress() {
        List<String> activities = new ArrayList<>();
        TaskRunner scheduler = new TaskRunner() {
            @Override
            public TaskRun start(byte[] task, CheckOptions options) {
                return stuck(CanonicalTask.decode(task));
            }

            @Override
            public TaskRun start(byte[] task, CheckOptions options, String subject, List<String> claimNames) {
                TaskRun run = start(task, options);
                activities.add(run.progress().withClaimNames(claimNames).activity());
                return run;
            }
        };

        JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                ModelReader.parse(Models.sources(LINE)),
                CheckOptions.DEFAULT,
                scheduler,
                MoreExecutors.newSequentialExecutor(Runnable::run));

        assertThat(activities).singleElement().asString().matches("judging slow .[123] of 3.");
    }

    private static void assertPartlyJudged(Result result, String cause) {
        Result.Complete complete = (Result.Complete) result;
        assertThat(complete.states()).isEqualTo(4);
        assertThat(complete.deadlock()).isTrue();
        assertThat(complete.properties())
                .extracting(PropertyResult::name, PropertyResult::holds)
                .contains(tuple("ends", true), tuple("goes_on", false));
        assertThat(complete.undecidedNames()).containsExactly("slow");
        assertThat(complete.undecided().getFirst().message()).contains(cause);
    }

    private static Run failed(Task task, Reason limit) {
        return new Run(
                CompletableFuture.failedFuture(new NoVerdictException(limit, limit.name())),
                stuck(task).interim(),
                Progress.NONE);
    }

    /** Returns a run that has judged all but the response. */
    private static Run stuck(Task task) {
        Interpreter interpreter = new Interpreter(task.model());
        List<Verdict> verdicts =
                new ArrayList<>(ClaimJudge.judge(task, new InterpretedSets(interpreter, interpreter.initial())));
        int slow = Iterables.indexOf(task.claims(), Claim.LeadsTo.class::isInstance);
        verdicts.set(slow, Verdict.UNDECIDED);
        return new Run(
                new CompletableFuture<>(),
                Optional.of(answerOf(task, verdicts)),
                Progress.NONE.withJudging(new ClaimAtHand(slow + 1, 3, null)));
    }

    private static Answer answerOf(Task task, List<Verdict> verdicts) {
        Outcome counted = PlainExplorer.explore(task);
        return new Answer(
                new Outcome(true, counted.shares(), counted.witnesses(), counted.work(), verdicts, true),
                Source.EXPLORED,
                List.of());
    }

    private static Job start(String model, CheckOptions options, Function<Task, TaskRun> runs) {
        return start(ModelReader.parse(Models.sources(model)), options, runs);
    }

    private static Job start(ParsedModel model, CheckOptions options, Function<Task, TaskRun> runs) {
        return JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                model,
                options,
                (task, _) -> runs.apply(CanonicalTask.decode(task)),
                Runnable::run);
    }
}
