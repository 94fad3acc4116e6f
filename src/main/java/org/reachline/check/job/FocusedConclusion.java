package org.reachline.check.job;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Witness;

/**
 * Stands in for the {@link Conclusion} of a count with a {@link CountFocus}. It asks further questions only for the open claims about
 * the whole graph. Not thread-safe.
 */
final class FocusedConclusion {
    private final BuiltInProperties properties;
    private final TaskPlan agenda;
    private final List<PartAnswer> answers;
    private final Set<Integer> neverEntered;
    private final ExchangedClaims exchanged;

    /** The answers cover all states of the focus's configurations. */
    FocusedConclusion(
            ParsedModel parsed,
            BuiltInProperties properties,
            CountFocus focus,
            TaskPlan agenda,
            List<PartAnswer> answers) {
        this.properties = properties;
        this.agenda = agenda;
        this.answers = answers;
        neverEntered = Sets.difference(
                focus.configurations(),
                answers.stream()
                        .flatMap(answer -> answer.part().configurations().stream())
                        .collect(Collectors.toSet()));
        exchanged = new ExchangedClaims(parsed.properties(), agenda, answers);
    }

    List<FollowUps.Question> nextQuestions() {
        return exchanged.nextRound();
    }

    /** Returns the limit that has cost some claim its verdict. */
    Optional<String> limit() {
        return agenda.whyClaimsAreUndecided().or(exchanged::whyUnanswered);
    }

    /** There are no {@link #nextQuestions}. */
    PartialCount result() {
        List<Witness> found = Stream.concat(
                        properties.findingsAmong(agenda.findings()).stream(),
                        TimeLocks.witnessesIn(properties, answers).stream())
                .toList();
        return new PartialCount(
                agenda,
                properties,
                agenda.counterexamples(found),
                found,
                answers,
                exchanged.verdicts(),
                neverEntered,
                limit().isEmpty());
    }
}
