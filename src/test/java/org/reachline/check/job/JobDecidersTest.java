package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.VerdictLog;
import org.reachline.decide.Board;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.testing.Models;
import org.reachline.walk.WalkDecider;

class JobDecidersTest {
    private static final ParsedModel PUSHER = ModelReader.parse(Models.sources(Models.PUSHER));

    private final List<AskedRun> asked = new ArrayList<>();
    private final Board board = new Board(new ModelQuestions(PUSHER));

    private boolean heapIsFull;

    /** The steps that the deciders ask for run only when a test says so. */
    private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();

    private final JobDeciders deciders =
            new JobDeciders(PUSHER, CheckOptions.DEFAULT, new Runner(), () -> board, steps::add, VerdictLog.NONE);

    @Test
    void aTrialThatLeavesQuestionsOpenIsFollowedByAWholeRunOnlyOnceThatIsWanted() {
        deciders.startTrial();
        endLastRun(new Board(board.questions()));
        assertThat(asked).extracting(AskedRun::trial).containsExactly(true);
        assertThat(deciders.haveEnded()).isFalse();

        deciders.start();
        assertThat(asked).extracting(AskedRun::trial).containsExactly(true, false);
        assertThat(asked.getLast().confirmed()).isNotDone();
        endLastRun(new Board(board.questions()));
        assertThat(deciders.haveEnded()).isTrue();
    }

    @Test
    void aTrialThatBecomesNeededGoesOnAndThenHandsOverToANeededRun() {
        deciders.startTrial();
        deciders.need();
        assertThat(asked).hasSize(1);

        endLastRun(new Board(board.questions()));
        assertThat(asked).hasSize(2).allMatch(run -> run.confirmed().isDone());
    }

    @Test
    void aTrialThatDecidesAllIsTheLastRun() {
        Board whole = new Board(board.questions());
        whole.open().forEach(question -> whole.pass(question, new Ruling.Passed("by hand")));
        deciders.startTrial();
        endLastRun(whole);
        deciders.need();

        assertThat(asked).hasSize(1);
        assertThat(deciders.haveEnded()).isTrue();
    }

    @Test
    @Timeout(60)
    void aStartThatFailsIsTriedAgain() {
        heapIsFull = true;
        deciders.need();
        assertThat(deciders.haveEnded()).isTrue();

        heapIsFull = false;
        while (steps.isEmpty()) {
            LockSupport.parkNanos(10_000_000);
        }
        steps.remove().run();

        assertThat(asked).singleElement().matches(run -> run.confirmed().isDone());
        assertThat(deciders.haveEnded()).isFalse();
    }

    @Test
    void aRunThatStartsAfterTheJobsEndIsCancelled() {
        deciders.withdraw();
        deciders.start();

        assertThat(asked.getFirst().answer()).isCancelled();
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 2"})
    void theShortestFindingIsShownFirstAndUnderFailFastAlone(boolean failFast, int posted) {
        ParsedModel model = ModelReader.parse(Models.sources("""
                module M {
                  place a = 1, b, c
                  transition one : a -> b
                  transition two : b -> c
                  transition back : c[1, 1] -> a
                  invariant far : not c
                  invariant near : not b
                }
                configuration C { instance m : M }
                """));
        Board found = new Board(new ModelQuestions(model));
        WalkDecider.BRIEF.decide(found, Resources.of(1, 1 << 28));
        Board own = new Board(found.questions());
        List<VerdictsSoFar> shown = new ArrayList<>();
        CheckOptions options = new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000, failFast, 5_000);

        new JobDeciders(model, options, new Runner(), () -> own, steps::add, (known, _) -> shown.add(known))
                .post(Decisions.of(found));

        assertThat(shown.getFirst().findings()).singleElement().asString().contains("near");
        assertThat(shown.getLast().findings()).hasSize(posted);
    }

    private void endLastRun(Board found) {
        asked.getLast().answer().complete(Answer.of(Decisions.of(found), Source.PROVED));
        for (Runnable step; (step = steps.poll()) != null; ) {
            step.run();
        }
    }

    private record AskedRun(boolean trial, CompletableFuture<Answer> answer, CompletableFuture<Void> confirmed)
            implements TaskRun {
        @Override
        public void confirm() {
            confirmed.complete(null);
        }

        @Override
        public void cancel() {
            answer.cancel(false);
        }
    }

    private final class Runner implements TaskRunner {
        @Override
        public TaskRun start(byte[] task, CheckOptions options) {
            throw new UnsupportedOperationException("nothing is counted");
        }

        @Override
        public TaskRun decide(ParsedModel model, CheckOptions options) {
            return ask(false);
        }

        @Override
        public TaskRun tryDeciding(ParsedModel model, CheckOptions options) {
            return ask(true);
        }

        private TaskRun ask(boolean trial) {
            if (heapIsFull) {
                throw new OutOfMemoryError("Java heap space");
            }
            asked.add(new AskedRun(trial, new CompletableFuture<>(), new CompletableFuture<>()));
            return asked.getLast();
        }
    }
}
