package org.reachline.decide;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.reachline.model.Move;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.store.Cbor;
import org.reachline.testing.Models;

class BoardTest {
    private static final String LAMP = """
            module Lamp {
              place off = 1, lit, burnt
              transition light : off[2, inf] -> lit
              transition burn : lit[3, inf] -> burnt
              invariant whole : burnt == 0
            }
            configuration Day { instance lamp : Lamp }
            configuration Night { instance lamp : Lamp }
            initial Day
            allow no_standstill in Night
            """;
    private static final Question WHOLE = new Question.InvariantHolds(0, 0);
    private static final Move LIGHT = new Move.Fire(2, List.of(0));
    private static final Move BURN = new Move.Fire(3, List.of(1));

    private final Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(LAMP))));

    @Test
    void whatTheModelAllowsIsNotAsked() {
        assertThat(board.open()).contains(new Question.NoStandstill(0)).doesNotContain(new Question.NoStandstill(1));
    }

    @Test
    void aFailureThatReplaysIsAFinding() {
        board.fail(WHOLE, new Ruling.Failed("a walk", List.of(LIGHT, BURN)));

        assertThat(board.hasFinding()).isTrue();
        assertThat(board.open()).doesNotContain(WHOLE);
    }

    @Test
    void aFailureThatDoesNotReplayLeavesItsQuestionOpen() {
        assertThatThrownBy(() -> board.fail(WHOLE, new Ruling.Failed("a walk", List.of(LIGHT))))
                .isInstanceOf(IllegalStateException.class);

        assertThat(board.isOpen(WHOLE)).isTrue();
    }

    @Test
    void aSentFailureIsReplayedOnlyIfItIsShorterThanTheKnownOne() {
        Ruling.Failed known = new Ruling.Failed("a walk", List.of(LIGHT, BURN));
        board.fail(WHOLE, known);

        sent(List.of(BURN, BURN)).postTo(board);

        assertThat(board.failure(WHOLE)).contains(known);
        assertThatThrownBy(() -> sent(List.of(BURN)).postTo(board)).isInstanceOf(IllegalStateException.class);
    }

    private Decisions sent(List<Move> failing) {
        Map<Integer, Ruling> rulings =
                Map.of(board.questions().all().indexOf(WHOLE), new Ruling.Failed("a walk", failing));
        return new Decisions(
                board.questions().digest(), rulings, List.of(), Map.of(), Map.of(), 0, Map.of(), false, null);
    }

    /** The lamp can be mended only late in the loop's second wait. */
    private static void failByBlinking(String fairness, long secondWait) {
        ModelQuestions questions = new ModelQuestions(ModelReader.parse(Models.sources("""
                module Lamp { place lit = 1, dark, mended  transition off : lit[2, inf] -> dark  transition back : dark[2, inf] -> lit
                  anytime transition mend : dark[1, inf] -> mended  %s }
                configuration Day { instance lamp : Lamp }
                property ends : lamp.lit leads to lamp.mended
                """.formatted(fairness))));
        List<Move> loop = List.of(new Move.Fire(2, List.of(0)), new Move.Fire(secondWait, List.of(1)));
        new Board(questions)
                .fail(
                        new Question.PropertyHolds(questions.properties().size() - 1),
                        new Ruling.Failed("a walk", loop, 0));
    }

    @Test
    void aLoopIsRefusedIfItsLastMoveIsEarlyOrItPassesOverAFairStep() {
        failByBlinking("", 2);

        assertThatThrownBy(() -> failByBlinking("", 1)).hasMessageContaining("not an edge");
        assertThatThrownBy(() -> failByBlinking("fair mend", 2)).hasMessageContaining("does not show");
    }

    @Test
    void nothingIsOpenInAConfigurationThatIsNeverEntered() {
        board.pass(new Question.NeverEntered(1), new Ruling.Passed("structure"));

        assertThat(board.open()).noneMatch(open -> open instanceof Question.Local local && local.configuration() == 1);
    }

    @Test
    void aRealRunOverridesAProofAndCountsAsADefect() {
        board.pass(WHOLE, new Ruling.Passed("a wrong proof"));
        board.fail(WHOLE, new Ruling.Failed("a walk", List.of(LIGHT, BURN)));

        assertThat(board.ruling(WHOLE)).containsInstanceOf(Ruling.Failed.class);
        assertThat(board.contradiction()).isPresent();
        assertThat(Defects.drain()).hasSize(1);
    }

    @Test
    void aCountsPassOutlivesTheProofsButNotARun() {
        Question alive = new Question.NoTimeLock(0);
        board.pass(new Question.NoDeadlock(0), new Ruling.Passed("a proof"));
        board.counted(alive, new Ruling.Passed("a count"));
        board.counted(WHOLE, new Ruling.Passed("a count"));
        board.distrustDeciders();

        assertThat(board.open()).contains(new Question.NoDeadlock(0)).doesNotContain(alive, WHOLE);

        board.fail(WHOLE, new Ruling.Failed("a walk", List.of(LIGHT, BURN)));

        assertThat(board.failure(WHOLE)).isPresent();
        assertThat(board.isOpen(alive)).isTrue();
        assertThat(Defects.drain()).hasSize(1);
    }

    @Test
    void aFailureWhoseTraceIsTooLongToSendKeepsItsVerdict() {
        ModelQuestions questions = new ModelQuestions(ModelReader.parse(Models.sources("""
                module Order { place todo = 200000, done  transition make : todo -> done
                  invariant few : done < 150000  invariant fewer : done < 140000 }
                configuration Day { instance order : Order }
                """)));
        List<Question> both = List.of(new Question.InvariantHolds(0, 0), new Question.InvariantHolds(0, 1));
        Board sender = new Board(questions);
        Ruling.Failed run = new Ruling.Failed("a walk", Collections.nCopies(150_000, new Move.Fire(0, List.of(0))));
        both.forEach(question -> sender.fail(question, run));
        Board receiver = new Board(questions);

        Cbor.read(Cbor.write(Decisions.of(sender)), Decisions.class).postTo(receiver);

        assertThat(both)
                .extracting(question -> receiver.failure(question).orElseThrow().traceLeftOut())
                .containsExactly(false, true);
    }
}
