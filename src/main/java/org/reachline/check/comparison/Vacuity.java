package org.reachline.check.comparison;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.decide.Question;
import org.reachline.model.Property;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.semantics.warning.Warning;

/** A property holds in a configuration only because what stands before its {@code leads to} or {@code implies} never occurs there. */
record Vacuity(FurtherChecks further) implements Easing {
    @Override
    public Stream<String> details(Property property, List<Property> counterparts) {
        return property.claim().canBeVacuous() ? Stream.of("") : Stream.empty();
    }

    /** A result warns only of a property that is vacuous wherever it is judged, and not where the model allows that. */
    @Override
    public CompletableFuture<Answers<Question>> ask(CheckedModel side, List<Question> questions) {
        List<Question> suspects = questions.stream()
                .filter(question ->
                        mayBeVacuous(side.verdictOn(question.property).orElseThrow()))
                .toList();
        FindingRules rules = side.parsed.findingRules();
        boolean allowed =
                rules.allows(Allowance.VACUOUS_PROPERTY) || rules.waivedIn().containsKey(Allowance.VACUOUS_PROPERTY);
        ListMultimap<String, Property> namesakes = Multimaps.index(side.parsed.properties(), Property::name);
        Answers<Question> own = read(side.result, rules.denied().contains(Allowance.VACUOUS_PROPERTY), suspects);
        if (own.open().isEmpty()
                && suspects.stream()
                        .allMatch(one ->
                                !allowed && namesakes.get(one.property.name()).size() == 1)) {
            return CompletableFuture.completedFuture(own);
        }
        // Properties of different families are warned of one by one.
        List<Property> apart = side.decidedPart().properties().stream()
                .map(one -> new Property(
                        one.name(),
                        one.claim(),
                        one.location(),
                        one.spelling(),
                        one.configuration(),
                        one.title(),
                        one.excused()))
                .toList();
        return further.check(side.parsed.asking(rules.denying(Allowance.VACUOUS_PROPERTY), apart))
                .thenApply(result -> read(result, true, suspects));
    }

    /** A wait that takes some time has begun. */
    private static boolean mayBeVacuous(PropertyResult verdict) {
        return verdict.holds() && (verdict.value() == null || verdict.value().signum() == 0);
    }

    private static Answers<Question> read(Result result, boolean denied, List<Question> questions) {
        ListedWarnings vacuous = new ListedWarnings(result, Warning.Kind.VACUOUS_PROPERTY, denied);
        Set<String> undecided = result instanceof Result.Judged judged ? Set.copyOf(judged.undecidedNames()) : Set.of();
        return Answers.of(
                questions,
                one -> vacuous.about(one.property.name(), one.property.configuration())
                        .filter(_ -> !undecided.contains(one.property.title())));
    }

    @Override
    public String statement(Question question) {
        return "property " + question.property.name() + " is newly vacuous";
    }
}
