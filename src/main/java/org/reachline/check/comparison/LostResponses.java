package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.PropertyResult;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;
import org.reachline.property.WaitCarrying;

/**
 * No wait of a {@code leads to} gets its response. It holds only because urgent switches, or its {@code unless}, end them all.
 *
 * <p>A property that holds, but fails once its response is taken away, gets that response. This settles most questions on the model
 * as it is, and a single run can show it. A {@link WaitObserver} settles the rest.
 */
record LostResponses(CutWaits cuts, FurtherChecks further) implements Easing {
    @Override
    public Stream<String> details(Property property, List<Property> counterparts) {
        return property.excused() != null || cuts.mayBeForcedOff(property) ? Stream.of("") : Stream.empty();
    }

    @Override
    public CompletableFuture<Answers<Question>> ask(CheckedModel side, List<Question> questions) {
        Map<Question, Property> claims = new LinkedHashMap<>();
        for (Question question : questions) {
            Property property = question.property;
            side.verdictOn(property)
                    .filter(PropertyResult::holds)
                    .ifPresent(verdict ->
                            claims.put(question, property.withClaim(withoutResponse(side.model(), property, verdict))));
        }
        return further.refute(side.parsed, claims)
                .thenCompose(answered -> observe(
                        side.model(),
                        questions.stream()
                                .filter(one -> !answered.yes().contains(one))
                                .toList()));
    }

    /** The claim goes on reading the places of the response, since those decide which switches carry a wait over. */
    private static Claim withoutResponse(Model model, Property property, PropertyResult verdict) {
        Claim.LeadsTo claim = (Claim.LeadsTo) property.claim();
        StateFormula reading = new StateFormula.Marking(IntStream.range(
                        0, model.configurations().size())
                .<Formula>mapToObj(index -> {
                    List<Formula> truths = new ArrayList<>();
                    WaitCarrying.addPlaces(
                            claim.response(),
                            model,
                            index,
                            place -> truths.add(new Transition.Test(place, 0, true).formula()));
                    return new Formula.And(truths.stream().distinct().toList());
                })
                .toList());
        BigInteger longest = verdict.value() != null ? verdict.value() : verdict.atMost();
        return new Claim.LeadsTo(
                claim.trigger(),
                StateFormula.and(List.of(WaitObserver.excuseOf(model, property), reading)),
                Claim.LeadsTo.NO_LEAST,
                longest == null
                        ? claim.limit()
                        : longest.min(BigInteger.valueOf(claim.limit())).longValueExact(),
                claim.scope());
    }

    /** Each property gets a check of its own, since several observers would multiply the states. */
    private CompletableFuture<Answers<Question>> observe(Model model, List<Question> questions) {
        CompletableFuture<Answers<Question>> all = CompletableFuture.completedFuture(Answers.none());
        for (Collection<Question> family : Multimaps.index(
                        questions, one -> List.of(one.property.name(), one.property.family()))
                .asMap()
                .values()) {
            all = all.thenCompose(earlier -> {
                WaitObserver observer =
                        new WaitObserver(model, family.iterator().next().property);
                return further.judge(
                                observer.model(),
                                Maps.toMap(family, one -> observer.neverAnswered(one.property)),
                                verdict -> Optional.of(verdict.holds()))
                        .thenApply(earlier::and);
            });
        }
        return all;
    }

    @Override
    public String statement(Question question) {
        return "the response of property " + question.property.name() + " no longer comes";
    }
}
