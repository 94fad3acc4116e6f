package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

/** What is open in one configuration, or in one source, takes no finding from the result and passes nothing. */
class OpenAnswersTest {
    private static final String PRESS = """
            module Press {
              input condition raining
              place idle = 1, busy, wet
              transition start : idle[1, 1] -> busy
              transition finish : busy[3, 3] -> idle when not raining
              transition slip : busy[3, 3] -> wet when raining
              transition dry : wet[2, 2] -> idle
              property dries : wet leads to idle within 2
            }
            module Sky(n) { place rain = n  output condition raining = rain }
            configuration Dry { instance press : Press  instance sky : Sky(0)  connect sky.raining -> press.raining }
            configuration Other extends Dry { instance sky : Sky(RAIN) }
            switch clouds : Dry -> Other when press.idle
            initial Dry
            deny vacuous_property
            """;
    private static final String NEVER_WET = PRESS.replace("RAIN", "0") + "allow vacuous_property in Other\n";

    @Test
    void aModeThatMayNotBeEnteredHidesNoDeniedWarningOfAnother() {
        Board board = boardOf(NEVER_WET);
        board.open().stream()
                .filter(question -> !(question instanceof Question.NeverEntered))
                .forEach(question -> board.pass(question, new Ruling.Passed("by hand")));

        assertThat(Findings.of(decided(board)))
                .extracting(Finding::name)
                .containsExactly("vacuous_property press.dries");
    }

    @Test
    void aDeniedWarningOfAModeThatMayNotBeEnteredIsUndecided() {
        Board board = boardOf(PRESS.replace("RAIN", "0") + "allow vacuous_property in Dry\n");
        board.open().stream()
                .filter(question -> !(question instanceof Question.NeverEntered))
                .forEach(question -> board.pass(question, new Ruling.Passed("by hand")));

        assertThat(Findings.of(decided(board))).isEmpty();
        assertThat(decided(board).undecidedNames()).contains("vacuous_property in Other");
    }

    @Test
    void aTriggerThatIsOpenWhereTheWarningIsAllowedLeavesItUndecidedElsewhere() {
        Board board = boardOf(NEVER_WET);
        board.sawEntered(1);
        board.open().stream()
                .filter(question -> !question.equals(new Question.NeverTriggered(1)))
                .forEach(question -> board.pass(question, new Ruling.Passed("by hand")));

        assertThat(decided(board).undecidedNames()).containsExactly("vacuous_property in Dry");
    }

    @Test
    void aRunThatEndsWithoutAFairPathLeavesTheOtherModesUndecided() {
        Board board = boardOf("""
                module Feeder { place ready = 1  transition slip : ready[1, 1] -> ready  rare slip }
                configuration Feed { instance feeder : Feeder }
                configuration Grip { instance gripper : Feeder }
                switch grip : Feed -> Grip
                initial Feed
                """);
        board.fail(new Question.PropertyHolds(0), new Ruling.Failed("by hand", List.of()));

        assertThat(Findings.of(decided(board))).extracting(Finding::name).containsExactly("fair_path_exists in Feed");
        assertThat(decided(board).undecidedNames())
                .contains("fair_path_exists in Grip")
                .doesNotContain("fair_path_exists in Feed");
    }

    @Test
    void aCheckOfSomeModesLeavesOutWhetherTheirPropertiesAreVacuous() {
        Sources sources = Models.sources(PRESS.replace("RAIN", "1"));
        ParsedModel parsed = ModelReader.parse(sources.asking(sources.asked().confinedTo(List.of("Dry"))));
        ScriptedRunner runner = new ScriptedRunner(0, ExchangedClaimsTest::judged);
        Job job = JobDriver.start(label(), parsed, CheckOptions.DEFAULT, runner, Runnable::run);
        runner.answerAll(_ -> true);

        assertThat(Findings.of(job.result().resultNow())).isEmpty();
        assertThat(parsed.findingRules().leftOut().requirements()).contains("vacuous_property press.dries");
    }

    @Test
    void aCountFollowsForTheTraceThatAnEarlierOneHasNotPassedOn() {
        Board board = boardOf(PRESS.replace("RAIN", "1"));
        board.counted(new Question.NoDeadlock(1), Ruling.Failed.withoutTrace(CountRulings.HOW, null));
        board.sawTrigger(1);
        board.open().forEach(question -> board.pass(question, new Ruling.Passed("by hand")));

        assertThat(decided(board).undecided()).isEmpty();
        assertThat(resultOf(board).leavesQuestionsOpen()).isTrue();
    }

    private static Board boardOf(String text) {
        return new Board(new ModelQuestions(DecidingDriverTest.parse(text)));
    }

    private static Result.Decided decided(Board board) {
        return resultOf(board).result("open", null);
    }

    private static DecidedResult resultOf(Board board) {
        return new DecidedResult(label(), board, CountEvidence.ofGoals(Map.of()), Map.of(), false, 0);
    }

    private static JobLabel label() {
        return JobLabel.of("model", "job", Duration.ZERO);
    }
}
