package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

class ErrandTest {
    private static Board boardOf(String text) {
        return new Board(new ModelQuestions(ModelReader.parse(Models.sources(PaintShop.model(text)))));
    }

    /** Returns what the job's own board is told. */
    private static String obstacleOf(Question question, String text) {
        Board board = boardOf(text);
        new Ladder().decide(board, Resources.of(1, 1 << 20));
        Board ofJob = boardOf(text);
        Decisions.of(board).postTo(ofJob);
        return ofJob.obstacle(question).orElseThrow();
    }

    @Test
    void anOpenVerdictNamesTheSmallestProofThatIsTooLarge() {
        String text = "module Cell { " + PaintShop.robots(14) + """
                  invariant busy : sum k in 1..14 : robot[k].out <= 14 }
                configuration Shop { instance cell : Cell  instance spare : Robot(700) }
                """;

        assertThat(obstacleOf(new Question.InvariantHolds(0, 0), text))
                .isEqualTo("the proof on cell.robot[1], cell.robot[2], cell.robot[3] and 11 more is too large");
    }

    @Test
    void anOpenWaitNamesTheStationThatKeepsItsProofFromBeingTried() {
        String text = """
                module Flicker { place dark = 1, lit  transition light : dark -> lit  transition dim : lit -> dark }
                configuration Shop { instance robot : Robot(700)  instance lamp : Flicker
                  property returns : robot.reach leads to robot.park within 9000 }
                """;

        assertThat(obstacleOf(new Question.PropertyHolds(0), text))
                .isEqualTo("no proof can be tried, since lamp may loop in no time");
    }

    @Test
    void workIsPutOffOnceItsAllowanceIsSpentOrTooSmall() {
        Board board = boardOf("configuration Shop { instance robot : Robot(700) }");
        List<Long> begun = new ArrayList<>();

        for (long budget : List.of(60L, 101L)) {
            Errand errand = new Errand(board, List.of(), Effort.LEMMAS, 100);
            assertThat(errand.run(() -> {
                        for (int search = 0; search < 3; search++) {
                            errand.putOffIfDear(new Rung("", new BitSet(), new BitSet(), 1, budget));
                            begun.add(budget);
                            errand.spend(budget);
                        }
                    }))
                    .isFalse();
        }

        assertThat(begun).containsExactly(60L, 60L);
    }
}
