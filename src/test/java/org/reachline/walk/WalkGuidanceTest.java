package org.reachline.walk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.Move;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.testing.Models;

/** The failures here are too rare for walks that each begin anew. */
class WalkGuidanceTest {
    /** It fails only if each of its choices goes the long way. */
    private static final String MAZE = """
            constant SLOW = 0
            mode Speed = Gear[k in 1..5](SLOW = 7 * k)
            module Maze {
              place at[0] = 1, at[1..30], out
              transition deeper[k in 1..30] : at[k - 1][10, 10 + SLOW] -> at[k]
              transition leave[k in 1..30] : at[k - 1][10, 10 + SLOW] -> out
              invariant never_through : not at[30]
            }
            configuration C[Speed] { instance maze[1..2] : Maze }
            switch shift : any Speed -> any Speed
            """;

    @Test
    void aFailureThatIsKnownInOneModeIsRepeatedInTheOthersAndAtAnEqualStation() {
        Board board = boardOf(MAZE);
        List<String> names = board.questions().model().configurations().getFirst().transitions().stream()
                .map(transition -> transition.name())
                .toList();
        List<Move> through = IntStream.rangeClosed(1, 30)
                .boxed()
                .<Move>mapMulti((stage, moves) -> {
                    moves.accept(new Move.Fire(10, List.of(names.indexOf("maze[1].deeper[" + stage + "]"))));
                    if (stage == 1) {
                        moves.accept(new Move.Fire(0, List.of(names.indexOf("maze[2].leave[1]"))));
                    }
                })
                .toList();
        board.fail(new Question.InvariantHolds(0, 0), new Ruling.Failed("a test", through, -1));

        new WalkDecider(1, 100, 100_000).decide(board, Resources.of(1, 1 << 28));

        assertThat(board.open()).noneMatch(Question.InvariantHolds.class::isInstance);
    }

    @Test
    void aCounterThatTakesMoreMovesToFillThanAWalkHasIsFilled() {
        Board board = boardOf("""
                module Store {
                  place idle = 1, busy, parts
                  transition begin : idle[10, 20] -> busy
                  transition add : busy[10, 20] -> idle + parts
                  anytime transition clear : idle + 5 * parts -> idle
                  invariant fits : parts < 40000
                }
                configuration C { instance store : Store }
                """);

        new WalkDecider(1, 1_000_000, 2_000_000).decide(board, Resources.of(1, 1 << 28));

        assertThat(board.hasFinding()).isTrue();
    }

    @Test
    void walksPayForTheirMemoryAndGiveItBack() {
        Resources ample = Resources.of(1, 1 << 28);
        WalkDecider.BRIEF.decide(boardOf(MAZE), ample);
        assertThat(ample.memory().familyBytes()).isZero();

        assertThatThrownBy(() -> WalkDecider.BRIEF.decide(boardOf(MAZE), Resources.of(1, 1_000)))
                .isInstanceOf(NoVerdictException.class);
    }

    private static Board boardOf(String text) {
        return new Board(new ModelQuestions(ModelReader.parse(Models.sources(text))));
    }
}
