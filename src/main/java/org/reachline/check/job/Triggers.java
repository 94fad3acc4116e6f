package org.reachline.check.job;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.language.text.Allowance;

/** What a board knows of the properties that may hold only because their triggers never come. */
record Triggers(Board board) {
    /** Returns for each property whether it is known to be vacuous. */
    List<Boolean> vacuous() {
        return properties()
                .mapToObj(index ->
                        isPassed(new Question.NeverTriggered(index)) && isPassed(new Question.PropertyHolds(index)))
                .toList();
    }

    /**
     * Returns the configurations that may yet get the warning. A property gets it only if it is vacuous in all configurations. So one
     * trigger or one failure settles it, and a doubt in one configuration is a doubt in all that have the property.
     */
    IntStream inDoubt() {
        Set<List<String>> meaningful = new HashSet<>();
        Set<List<String>> open = new HashSet<>();
        properties().forEach(index -> {
            Question holds = new Question.PropertyHolds(index);
            Question never = new Question.NeverTriggered(index);
            if (board.ruling(never).orElse(null) instanceof Ruling.Seen
                    || board.failure(holds).isPresent()) {
                meaningful.add(family(index));
            } else if (board.isOpen(never) || (isPassed(never) && board.isOpen(holds))) {
                open.add(family(index));
            }
        });
        open.removeAll(meaningful);
        return properties()
                .filter(index -> open.contains(family(index))
                        && board.questions()
                                .parsed()
                                .findingRules()
                                .judgesTriggerOf(family(index).getFirst()))
                .flatMap(index -> IntStream.range(
                                0, board.questions().model().configurations().size())
                        .filter(board.questions().claim(index).scope()::judges))
                .filter(where ->
                        !board.isNeverEntered(where) && !board.questions().allows(Allowance.VACUOUS_PROPERTY, where));
    }

    private List<String> family(int index) {
        return board.questions().familyOf(index);
    }

    private boolean isPassed(Question question) {
        return board.ruling(question).orElse(null) instanceof Ruling.Passed;
    }

    private IntStream properties() {
        return IntStream.range(0, board.questions().properties().size());
    }
}
