package org.reachline.check.comparison;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.check.PropertyResult;
import org.reachline.decide.Question;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Property;

/**
 * A property fails unless {@code fair} and {@code rare} lines rule some paths out. A result tells that of a {@code leads to} between
 * plain conditions or steps, since its longest time is measured over all paths. Any other is judged again without the lines.
 */
record NeedOfFairness(FurtherChecks further) implements Easing {
    @Override
    public Stream<String> details(Property property, List<Property> counterparts) {
        return property.claim().scope().hasFairness() ? Stream.of("") : Stream.empty();
    }

    @Override
    public CompletableFuture<Answers<Question>> ask(CheckedModel side, List<Question> questions) {
        Set<Question> unbounded = new LinkedHashSet<>();
        Map<Question, Property> claims = new LinkedHashMap<>();
        for (Question question : questions) {
            Property property = question.property;
            PropertyResult verdict = side.verdictOn(property).orElseThrow();
            boolean byTime = isToldByItsTime(property.claim());
            if (byTime && (verdict.value() != null || verdict.atMost() != null)) {
                continue;
            }
            if (byTime && side.hasMeasured(verdict)) {
                unbounded.add(question);
            } else {
                claims.put(question, property.withClaim(withoutFairness(property.claim())));
            }
        }
        return further.refute(side.parsed, claims).thenApply(new Answers<>(unbounded, Set.of())::and);
    }

    private static boolean isToldByItsTime(Claim claim) {
        return claim instanceof Claim.LeadsTo leads
                && Stream.of(leads.trigger(), leads.response())
                        .noneMatch(side -> leads.scope().bearingOn(side).hasFairness());
    }

    private static Claim withoutFairness(Claim claim) {
        ClaimScope scope = claim.scope().withoutFairness();
        return switch (claim) {
            case Claim.Holds holds -> new Claim.Holds(holds.formula(), holds.premise(), scope);
            case Claim.LeadsTo leads ->
                isToldByItsTime(leads)
                        ? new Claim.LeadsTo(
                                leads.trigger(),
                                leads.response(),
                                Claim.LeadsTo.NO_LEAST,
                                Claim.LeadsTo.NO_LIMIT,
                                scope)
                        : new Claim.LeadsTo(leads.trigger(), leads.response(), leads.least(), leads.limit(), scope);
            case Claim.Count _, Claim.Free _, Claim.Bound _ -> claim;
        };
    }

    @Override
    public String statement(Question question) {
        return "property " + question.property.name() + " newly needs 'fair' or 'rare'";
    }
}
