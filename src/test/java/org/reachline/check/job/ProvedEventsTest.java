package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.check.job.DecidingDriverTest.parse;

import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;

/** A count searches again only for the losses of events that are not proved to arrive. */
@Timeout(120)
class ProvedEventsTest {
    private static final String LINE = """
            module Feeder { output event sent = send  place ready = 1  transition send : ready[3, 3] -> ready }
            module Mill(work) { input required event put  place free = 1, busy
              transition take : free -> busy on put  transition finish : busy[work, work] -> free }
            configuration Line {
              instance feeder : Feeder  instance quick : Mill(1)  instance other : Mill(%d)
              connect feeder.sent -> quick.put, other.put
            }
            """;

    private final ScriptedRunner runner = new ScriptedRunner(1);

    @Test
    void aCountLeavesProvedEventsToTheirProofs() {
        JobDriver count = count(parse(LINE.formatted(2)), _ -> true);

        assertThat(runner.answered()).hasSize(1);
        Board board = new Board(count.whole().rulings().questions());
        count.whole().rulings().postTo(board);
        assertThat(board.open())
                .filteredOn(Question.NoLostEvent.class::isInstance)
                .hasSize(2);
    }

    @Test
    void andStillFindsTheLossOfAnother() {
        JobDriver count = count(
                parse(LINE.formatted(5)),
                question -> ((Question.NoLostEvent) question).event().receiver().equals("quick"));

        assertThat(((Result.Complete) count.result().join()).properties())
                .anyMatch(result -> result.name().equals("no_event_lost") && !result.holds());
    }

    private JobDriver count(ParsedModel model, Predicate<Question> proved) {
        JobDriver count = JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                model,
                CheckOptions.DEFAULT,
                runner,
                Runnable::run,
                null,
                false,
                proved);
        runner.answerAll(_ -> true);
        assertThat(count.result()).isDone();
        return count;
    }
}
