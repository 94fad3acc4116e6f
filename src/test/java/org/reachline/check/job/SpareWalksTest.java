package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.decide.Board;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

class SpareWalksTest {
    private static final ParsedModel PUSHER = ModelReader.parse(Models.sources(Models.PUSHER));

    private final Board board = new Board(new ModelQuestions(PUSHER));
    private final List<Integer> numbers = new ArrayList<>();
    private final Queue<Slice> waiting = new ArrayDeque<>();
    private final CompletableFuture<Void> withdrawn = new CompletableFuture<>();
    private final SpareWalks walks =
            new SpareWalks(PUSHER, new Runner(), () -> board, Runnable::run, found -> found.postTo(board), withdrawn);

    @Test
    void theyBeginOnlyOnceVerdictsStopComingAndOnlyOneWaitsOnABusyCluster() {
        walks.look();
        board.pass(new Question.NoDeadlock(0), new Ruling.Passed("by hand"));
        walks.look();
        assertThat(waiting).isEmpty();

        walks.look();
        walks.look();
        assertThat(waiting).hasSize(1);
    }

    @Test
    void theyWidenWithEachAnswerAndGiveUpIfNoneBringsAVerdict() {
        walks.look();
        walks.look();
        answerOne();
        answerOne();
        assertThat(waiting).hasSize(3);

        while (!waiting.isEmpty()) {
            answerOne();
        }
        assertThat(numbers).hasSize(SpareWalks.MOST_IN_VAIN).doesNotHaveDuplicates();
    }

    @Test
    void theJobsEndCancelsThem() {
        walks.look();
        walks.look();
        withdrawn.complete(null);

        assertThat(waiting)
                .singleElement()
                .satisfies(slice -> assertThat(slice.answer()).isCancelled());
    }

    private void answerOne() {
        waiting.remove().answer().complete(Answer.of(Decisions.of(board), Source.PROVED));
    }

    private record Slice(CompletableFuture<Answer> answer) implements TaskRun {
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
        public Optional<TaskRun> walkFurther(ParsedModel model, int number, Decisions known) {
            Slice slice = new Slice(new CompletableFuture<>());
            numbers.add(number);
            waiting.add(slice);
            return Optional.of(slice);
        }
    }
}
