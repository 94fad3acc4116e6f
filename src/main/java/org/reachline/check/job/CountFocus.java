package org.reachline.check.job;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.model.Claim;

/**
 * The little that the deciders have left to a count. Such a count never gives a result of its own, since it has not judged the other
 * claims. It ends as a {@link PartialCount}, whose verdicts join those of the proofs. Immutable.
 *
 * @param claims one for each of the model's properties. That of a decided property is {@link Claim.Holds#ALWAYS}, which no task is asked.
 * @param configurations those whose states the open questions are about
 */
record CountFocus(List<Claim> claims, Set<Integer> configurations) {
    /**
     * Is empty if only a whole check can answer some question, or if most questions are open. A whole check then costs little more, and gives
     * exact times and all warnings.
     */
    static Optional<CountFocus> onWhatIsOpen(Board board) {
        ModelQuestions questions = board.questions();
        List<Question> open =
                board.open().stream().filter(questions::isRequired).toList();
        if (2L * open.size()
                > questions.all().stream().filter(questions::isRequired).count()) {
            return Optional.empty();
        }
        BuiltInProperties builtIn = new BuiltInProperties(questions.parsed());
        List<Claim> claims =
                new ArrayList<>(Collections.nCopies(questions.properties().size(), Claim.Holds.ALWAYS));
        Set<Integer> configurations = new HashSet<>();
        for (Question question : open) {
            switch (question) {
                case Question.PropertyHolds(int index) -> {
                    claims.set(index, questions.claim(index));
                    IntStream.range(0, questions.model().configurations().size())
                            .filter(questions.claim(index).scope()::judges)
                            .forEach(configurations::add);
                }
                case Question.NeverEntered(int configuration) -> configurations.add(configuration);
                case Question.Local local
                when builtIn.goalOf(local).isPresent() -> configurations.add(local.configuration());
                default -> {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(new CountFocus(List.copyOf(claims), Set.copyOf(configurations)));
    }
}
