package org.reachline.check.comparison;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * What a result says to some questions. The answer to any other than these is no.
 *
 * @param open those that a limit has kept from being answered
 */
record Answers<Q>(Set<Q> yes, Set<Q> open) {
    static <Q> Answers<Q> none() {
        return new Answers<>(Set.of(), Set.of());
    }

    /** An empty answer leaves its question open. */
    static <Q> Answers<Q> of(Collection<Q> questions, Function<Q, Optional<Boolean>> answer) {
        Answers<Q> answers = new Answers<>(new LinkedHashSet<>(), new LinkedHashSet<>());
        for (Q question : questions) {
            Optional<Boolean> given = answer.apply(question);
            if (given.orElse(true)) {
                (given.isPresent() ? answers.yes : answers.open).add(question);
            }
        }
        return answers;
    }

    Answers<Q> and(Answers<Q> more) {
        return new Answers<>(Sets.union(yes, more.yes), Sets.union(open, more.open));
    }

    /** Returns those whose answer is not known to be no. */
    Set<Q> possible() {
        return Sets.union(yes, open);
    }

    /**
     * Words a fact of the revision as new, unless the old model has it too. Says so if either's answer is open.
     *
     * @param counterparts the same question about the old model, for each place that the fact may come from
     */
    Optional<String> ifNew(Q question, Answers<Q> old, Collection<Q> counterparts, String statement) {
        if (counterparts.stream().anyMatch(old.yes::contains)) {
            return Optional.empty();
        }
        boolean sure = yes.contains(question) && counterparts.stream().noneMatch(old.open::contains);
        return Optional.of(sure ? statement : "it is undecided whether " + statement);
    }
}
