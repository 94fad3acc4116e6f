package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.check.PropertyResult;
import org.reachline.check.comparison.Easing.Question;
import org.reachline.model.Property;

/**
 * Finds the properties of the old model that hold in the revision with the help of an {@link Easing} that they did not have. The old
 * model is asked only about what the revision has. Not thread-safe.
 */
final class PropertyEasings {
    private final CheckedModel old;
    private final CheckedModel revised;
    private final ListMultimap<HashCode, Property> oldByMeaning;
    private final ListMultimap<Site, Property> oldBySite = ArrayListMultimap.create();
    private final Map<String, HashCode> meanings;

    private record Site(HashCode meaning, @Nullable String configuration) {}

    PropertyEasings(CheckedModel old, CheckedModel revised) {
        this.old = old;
        this.revised = revised;
        Map<String, HashCode> oldMeanings = meaningsByTitle(old);
        Set<String> entered = old.perhapsEntered();
        oldByMeaning = Multimaps.index(
                old.parsed.properties().stream()
                        .filter(one -> oldMeanings.containsKey(one.title()))
                        .filter(one -> one.configuration() == null || entered.contains(one.configuration()))
                        .iterator(),
                one -> requireNonNull(oldMeanings.get(one.title())));
        oldByMeaning.forEach(
                (meaning, property) -> oldBySite.put(new Site(meaning, property.configuration()), property));
        meanings = meaningsByTitle(revised);
    }

    private static Map<String, HashCode> meaningsByTitle(CheckedModel side) {
        return side.obligations().all().stream()
                .filter(one -> one.kind() == Obligation.Kind.PROPERTY)
                .collect(Collectors.toMap(
                        one -> requireNonNull(one.finding()).name(), Obligation::meaning, (first, _) -> first));
    }

    /** Returns the old properties that say the same in its configuration, or in any if it is judged there for the first time. */
    private List<Property> counterparts(Property property) {
        HashCode meaning = meanings.get(property.title());
        if (meaning == null) {
            return List.of();
        }
        List<Property> here = oldBySite.get(new Site(meaning, property.configuration()));
        return here.isEmpty() ? oldByMeaning.get(meaning) : here;
    }

    /** @param told earlier losses, whose properties need not be asked about again */
    CompletableFuture<List<Loss>> losses(Easing easing, List<Loss> told) {
        Set<Loss> settled = told.stream()
                .map(loss -> new Loss("", loss.name(), loss.where()))
                .collect(Collectors.toSet());
        List<Question> questions = new ArrayList<>();
        for (Property property : revised.parsed.properties()) {
            List<Property> counterparts = counterparts(property);
            if (!counterparts.isEmpty()
                    && !settled.contains(loss("", property))
                    && revised.verdictOn(property).filter(PropertyResult::holds).isPresent()) {
                easing.details(property, counterparts).forEach(detail -> questions.add(new Question(property, detail)));
            }
        }
        return ask(easing, revised, questions).thenCompose(now -> lackingInOld(easing, now));
    }

    private CompletableFuture<List<Loss>> lackingInOld(Easing easing, Answers<Question> now) {
        Map<List<String>, Question> shared = new LinkedHashMap<>();
        Map<Question, List<Question>> counterparts = Maps.toMap(
                now.possible(),
                question -> counterparts(question.property).stream()
                        .map(one -> shared.computeIfAbsent(
                                List.of(one.title(), question.detail), _ -> new Question(one, question.detail)))
                        .toList());
        return ask(easing, old, shared.values())
                .thenApply(before -> counterparts.entrySet().stream()
                        .flatMap(entry -> now
                                .ifNew(entry.getKey(), before, entry.getValue(), easing.statement(entry.getKey()))
                                .map(statement -> loss(statement, entry.getKey().property))
                                .stream())
                        .toList());
    }

    private static Loss loss(String statement, Property property) {
        return new Loss(
                statement,
                property.name(),
                Objects.requireNonNullElse(property.configuration(), Obligation.EVERYWHERE));
    }

    /** A question about a property without a verdict stays open. */
    private static CompletableFuture<Answers<Question>> ask(
            Easing easing, CheckedModel side, Collection<Question> questions) {
        List<Question> judged = questions.stream()
                .filter(one -> side.verdictOn(one.property).isPresent())
                .toList();
        Answers<Question> unjudged =
                Answers.of(questions, one -> side.verdictOn(one.property).map(_ -> false));
        return judged.isEmpty()
                ? CompletableFuture.completedFuture(unjudged)
                : easing.ask(side, judged).thenApply(unjudged::and);
    }
}
