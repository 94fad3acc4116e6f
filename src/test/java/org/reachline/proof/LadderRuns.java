package org.reachline.proof;

import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.testing.Models;

/** Runs the ladder by itself, without walks before it. Unless asked, it leaves out the bottom components, which would answer before the covers that are under test. */
final class LadderRuns {
    private LadderRuns() {}

    static Ladder onCovers() {
        return refuting(false);
    }

    static Ladder refuting(boolean seeksBottoms) {
        return new Ladder((_, _) -> {}, Ladder.REFUTING_WORK, CoverRuns.TRIFLING_WORK, seeksBottoms);
    }

    /** Its searches use symmetry, however small they are. */
    static Ladder withoutRefuting(boolean seeksBottoms) {
        return new Ladder((_, _) -> {}, 0, 0, seeksBottoms);
    }

    static Board climb(String text) {
        return climb(ModelReader.parse(Models.sources(text)));
    }

    static Board climb(ParsedModel parsed) {
        return climb(parsed, onCovers());
    }

    static Board climbWithoutRefuting(ParsedModel parsed) {
        return climb(parsed, withoutRefuting(false));
    }

    static Board climb(ParsedModel parsed, Ladder ladder) {
        Board board = new Board(new ModelQuestions(parsed));
        ladder.decide(board, Resources.of(1, 1 << 28));
        return board;
    }

    /** Takes the first property of a name. */
    static Optional<Ruling.Passed> proofOf(Board board, String property) {
        int index = IntStream.range(0, board.questions().properties().size())
                .filter(any -> board.questions().properties().get(any).name().equals(property))
                .findFirst()
                .orElseThrow();
        return board.ruling(new Question.PropertyHolds(index))
                .filter(Ruling.Passed.class::isInstance)
                .map(Ruling.Passed.class::cast);
    }
}
